package io.seqstore.tests.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.history.Version;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The workload's documents. A source is a function of its values, so every response can be checked for corruption. */
final class Documents {
    private Documents() {}

    static String formatKey(int keyIndex) {
        return "key-" + keyIndex;
    }

    static String formatSource(long value, long bulk) {
        return "{\"value\":" + value + ",\"base\":" + value + ",\"bulk\":" + bulk + ",\"message\":\""
                + formatMessage(value) + "\"}";
    }

    /** Parses a search hit, a found document or a change feed operation. */
    static Version parseVersion(JsonNode document) {
        if (document.path("op").asText().equals("delete")) {
            return parseVersion(document, Version.TOMBSTONE, Version.TOMBSTONE);
        }
        JsonNode source = document.path("_source");
        long baseValue = source.path("base").asLong(Version.CORRUPT);
        boolean intact = source.path("message").asText().equals(formatMessage(baseValue));
        return parseVersion(
                document, intact ? source.path("value").asLong(Version.CORRUPT) : Version.CORRUPT, baseValue);
    }

    static @Nullable Version parseGetResult(JsonNode document) {
        return document.required("found").asBoolean() ? parseVersion(document) : null;
    }

    static Version parseVersion(JsonNode metadata, long value, long baseValue) {
        return new Version(
                metadata.required("_id").asText(),
                metadata.required("_seq_no").asLong(),
                metadata.required("_primary_term").asLong(),
                metadata.required("_version").asLong(),
                value,
                baseValue);
    }

    private static String formatMessage(long baseValue) {
        SplittableRandom random = new SplittableRandom(baseValue);
        return "request " + Long.toHexString(random.nextLong()) + " from client " + random.nextInt(1_000)
                + " completed with status " + (200 + random.nextInt(5)) + " after " + random.nextInt(10_000) + " µs";
    }
}
