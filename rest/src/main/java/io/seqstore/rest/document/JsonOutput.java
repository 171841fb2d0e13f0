package io.seqstore.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.seqstore.common.batch.GeneratedIds;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.write.BulkResults;
import io.seqstore.rest.http.CompressedBody;
import io.seqstore.rest.http.RestResponse;
import java.util.Map;

/** Assembles a response from pre-encoded JSON fragments, for the paths where a generator costs too much. */
final class JsonOutput {
    private final WireWriter buffer;

    JsonOutput(int expectedBytes) {
        buffer = new WireWriter(expectedBytes);
    }

    JsonOutput appendRaw(byte[] json) {
        buffer.writeRawBytes(json, 0, json.length);
        return this;
    }

    JsonOutput appendRaw(String json) {
        return appendRaw(json.getBytes(UTF_8));
    }

    /** Appends the characters of a JSON string, without its quotes. */
    JsonOutput appendEscaped(String text) {
        for (int i = 0; i < text.length(); i++) {
            char character = text.charAt(i);
            if (character < ' ' || character == '"' || character == '\\') {
                return appendRaw(JsonStringEncoder.getInstance().quoteAsUTF8(text));
            }
        }
        return appendRaw(text);
    }

    JsonOutput appendNumber(long value) {
        if (value < 0 || value > Integer.MAX_VALUE) {
            return appendRaw(Long.toString(value));
        }
        if (value < 10) {
            buffer.writeByte('0' + (int) value);
            return this;
        }
        int digitCount = 1;
        for (long limit = 10; value >= limit; limit *= 10) {
            digitCount++;
        }
        int start = buffer.reserveBytes(digitCount);
        byte[] target = buffer.getBuffer();
        int remaining = (int) value;
        for (int position = start + digitCount - 1; position >= start; position--) {
            target[position] = (byte) ('0' + remaining % 10);
            remaining /= 10;
        }
        return this;
    }

    void appendGeneratedId(BulkResults results, int itemIndex) {
        int start = buffer.reserveBytes(GeneratedIds.ID_LENGTH);
        results.writeGeneratedId(itemIndex, buffer.getBuffer(), start);
    }

    int getLength() {
        return buffer.getLength();
    }

    void copyTo(CompressedBody target) {
        target.appendBytes(buffer.getBuffer(), buffer.getLength());
    }

    RestResponse toResponse(int status, boolean isFiltered) {
        return new RestResponse(
                status, RestResponse.JSON_TYPE, buffer.getBuffer(), buffer.getLength(), Map.of(), isFiltered, null);
    }
}
