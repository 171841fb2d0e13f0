package io.seqstore.rest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The parts of {@code logs-DATASET.otel-NAMESPACE} that some attributes name. */
record DataStreamName(@Nullable String dataset, @Nullable String namespace) {
    static final DataStreamName UNSPECIFIED = new DataStreamName(null, null);

    private static final String DATASET_SUFFIX = ".otel";
    private static final int MAX_PART_BYTES = 100;
    private static final Pattern INVALID_CHARACTER = Pattern.compile("[\\\\/*?\"<>| ,#:\\p{Cc}\\p{Cs}]");

    /** An empty value names nothing. */
    DataStreamName withDataset(String value) {
        return value.isEmpty()
                ? this
                : new DataStreamName(
                        sanitizePart(value.replace('-', '_'), MAX_PART_BYTES - DATASET_SUFFIX.length()), namespace);
    }

    DataStreamName withNamespace(String value) {
        return value.isEmpty() ? this : new DataStreamName(dataset, sanitizePart(value, MAX_PART_BYTES));
    }

    DataStreamName withDefaults(DataStreamName defaults) {
        return equals(UNSPECIFIED)
                ? defaults
                : new DataStreamName(
                        dataset != null ? dataset : defaults.dataset,
                        namespace != null ? namespace : defaults.namespace);
    }

    private static String sanitizePart(String value, int maxBytes) {
        String part = INVALID_CHARACTER
                .matcher(value.substring(0, Math.min(value.length(), maxBytes)).toLowerCase(Locale.ROOT))
                .replaceAll("_");
        while (part.getBytes(UTF_8).length > maxBytes) {
            part = part.substring(0, part.offsetByCodePoints(part.length(), -1));
        }
        return part;
    }

    String formatName() {
        return "logs-" + getFullDataset() + "-" + getFullNamespace();
    }

    /** Returns the member {@code data_stream} of a document, after a comma. A sanitized part needs no escapes. */
    byte[] formatMember() {
        return (",\"data_stream\":{\"type\":\"logs\",\"dataset\":\"" + getFullDataset() + "\",\"namespace\":\""
                        + getFullNamespace() + "\"}")
                .getBytes(UTF_8);
    }

    private String getFullDataset() {
        return requireNonNullElse(dataset, "generic") + DATASET_SUFFIX;
    }

    private String getFullNamespace() {
        return requireNonNullElse(namespace, "default");
    }
}
