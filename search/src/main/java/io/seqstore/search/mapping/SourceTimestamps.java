package io.seqstore.search.mapping;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.seqstore.common.Json;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Tells, without a mapping, which documents must keep the time of their write through an update or a restore. */
public final class SourceTimestamps {
    private static final Instant MAX_DATE_NANOS = Instant.ofEpochSecond(0, Long.MAX_VALUE);

    /** Stands for the timestamp of a source that exceeds a limit of the parser. */
    private static final String UNKNOWN_VALUE = "";

    private SourceTimestamps() {}

    /** Returns a text that stands for the {@code @timestamp} of {@code source} if its indexed time can depend on the time of the write, and otherwise null. */
    public static @Nullable String findEstimableValue(byte[] source) {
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
        return time != null && !time.isBefore(Instant.EPOCH) && !time.isAfter(MAX_DATE_NANOS);
    }
}
