package io.seqstore.search.mapping;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.seqstore.common.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells, without indexing them, which documents must keep the time of their write through an update or a restore. Immutable. */
public final class SourceTimestamps {
    /** The first second that {@code date_nanos} does not hold. */
    private static final long DATE_NANOS_END_SECOND = Long.MAX_VALUE / 1_000_000_000;

    /** Stands for the timestamp of a source that exceeds a limit of the parser. */
    private static final String UNKNOWN_VALUE = "";

    /** Bounds the work for each member of a source, and the depth of the recursion. */
    private static final int MAX_COPIED_PATH_LENGTH = 512;

    private final List<Mapping> copyingMappings;

    /** @param mappings the mapping versions of an index; those without {@code copy_to} may be omitted */
    public SourceTimestamps(List<Mapping> mappings) {
        copyingMappings = mappings.stream()
                .filter(mapping -> mapping.getDynamicRules().hasCopyTarget(FieldMapping.TIMESTAMP_NAME)
                        || mapping.getFields().stream().anyMatch(SourceTimestamps::copiesToTimestamp))
                .toList();
    }

    /** Returns a text that stands for the values of {@code source} whose indexed {@code @timestamp} can depend on the time of the write, or null. */
    public @Nullable String findEstimableValue(byte[] source) {
        String value = findOwnValue(source);
        if (copyingMappings.isEmpty()) {
            return value;
        }
        try (JsonParser parser = Json.MAPPER.createParser(source)) {
            parser.nextToken();
            long hash = hashCopiedValues(parser, "");
            return hash == 0 ? value : "copied " + hash + " " + value;
        } catch (IOException _) {
            return UNKNOWN_VALUE;
        }
    }

    /** Returns the sum of positive hashes of the estimable scalars in the current value that {@code copy_to} can pass to the timestamp. */
    private long hashCopiedValues(JsonParser parser, String path) throws IOException {
        long hash = 0;
        int arrayDepth = 0;
        Boolean isCopied = null;
        do {
            JsonToken token = arrayDepth == 0 ? parser.currentToken() : parser.nextToken();
            if (token == JsonToken.START_OBJECT) {
                for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                    parser.nextToken();
                    if (!name.isEmpty() && path.length() + name.length() < MAX_COPIED_PATH_LENGTH) {
                        hash += hashCopiedValues(parser, path.isEmpty() ? name : path + "." + name);
                    } else {
                        parser.skipChildren();
                    }
                }
            } else if (!token.isScalarValue()) {
                arrayDepth += token.isStructStart() ? 1 : -1;
            } else if (token != JsonToken.VALUE_NULL) {
                isCopied = isCopied != null ? isCopied : isCopiedPath(path);
                if (isCopied && !hasFixedTime(parser.getText())) {
                    hash += 1
                            + Integer.toUnsignedLong(
                                    31 * path.hashCode() + parser.getText().hashCode());
                }
            }
        } while (arrayDepth > 0);
        return hash;
    }

    private boolean isCopiedPath(String path) {
        for (Mapping mapping : copyingMappings) {
            FieldMapping field = mapping.getField(path);
            if (field != null
                    ? copiesToTimestamp(field)
                    : mapping.getDynamicRules().canCopyValues(path, FieldMapping.TIMESTAMP_NAME)) {
                return true;
            }
        }
        return false;
    }

    private static boolean copiesToTimestamp(FieldMapping field) {
        return field.getCopyTargets().contains(FieldMapping.TIMESTAMP_NAME);
    }

    private static @Nullable String findOwnValue(byte[] source) {
        try (JsonParser parser = Json.MAPPER.createParser(source)) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                JsonToken token = parser.nextToken();
                if (name.equals(FieldMapping.TIMESTAMP_NAME) && token != JsonToken.VALUE_NULL) {
                    if (token.isStructStart()) {
                        return hashStructure(parser);
                    }
                    if (!hasFixedTime(parser.getText())) {
                        return parser.getText();
                    }
                }
                parser.skipChildren();
            }
            return null;
        } catch (IOException _) {
            return UNKNOWN_VALUE;
        }
    }

    /** A tree could take 50 times the size of the source. A collision only keeps an earlier write time. */
    private static String hashStructure(JsonParser parser) throws IOException {
        long hash = 0;
        for (int depth = 1; depth > 0; ) {
            JsonToken token = parser.nextToken();
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            hash = 1_000_003 * (31 * hash + token.id()) + parser.getText().hashCode();
        }
        return "structure " + hash;
    }

    /** A mapping that refuses such a text still estimates it as this reading, which both date types hold. */
    private static boolean hasFixedTime(String text) {
        Instant time = LogTimestamps.findSingleReading(text);
        return time != null && !time.isBefore(Instant.EPOCH) && time.getEpochSecond() < DATE_NANOS_END_SECOND;
    }
}
