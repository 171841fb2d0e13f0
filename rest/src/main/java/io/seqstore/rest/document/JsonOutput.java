package io.seqstore.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.seqstore.common.batch.GeneratedIds;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.column.bytes.Digits;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.rest.http.CompressedBody;
import io.seqstore.rest.http.RestResponse;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Assembles a response from pre-encoded JSON fragments, for the paths where a generator costs too much. */
final class JsonOutput {
    private final WireWriter buffer;
    private @Nullable RequestId lastRequestId;
    /** Of a generated id of {@link #lastRequestId}. */
    private int lastIdOffset;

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
        if (value < 0 || value >= Digits.getPowerOfTen(Digits.MAX_DECIMAL_DIGITS)) {
            return appendRaw(Long.toString(value));
        }
        if (value < 10) {
            buffer.writeByte('0' + (int) value);
            return this;
        }
        int digitCount = Digits.countDecimalDigits(value);
        int start = buffer.reserveBytes(digitCount + Long.BYTES);
        buffer.truncate(Digits.writeDecimal(value, digitCount, buffer.getBuffer(), start));
        return this;
    }

    void appendGeneratedId(RequestId requestId, int itemIndex) {
        int start = buffer.reserveBytes(GeneratedIds.ID_LENGTH);
        byte[] target = buffer.getBuffer();
        if (requestId.equals(lastRequestId)) {
            System.arraycopy(target, lastIdOffset, target, start, GeneratedIds.PREFIX_LENGTH);
            GeneratedIds.writeSuffix(itemIndex, target, start);
        } else {
            GeneratedIds.writeId(requestId, itemIndex, target, start);
            lastRequestId = requestId;
            lastIdOffset = start;
        }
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
