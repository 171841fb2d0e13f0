package io.seqstore.storage.idindex;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;

/** A document id or a request id, encoded, with its hash. */
public record IdKey(byte[] bytes, long hash) {
    /** UTF-8 never contains this byte, so a request key equals no document key. */
    private static final byte REQUEST_PREFIX = (byte) 0xFF;

    private static final Hasher64 HASHER = Hashing.xxh3_64();

    public static IdKey ofDocument(String id) {
        return ofBytes(id.getBytes(UTF_8));
    }

    public static IdKey ofRequest(RequestId requestId) {
        return ofBytes(encodeRequest(requestId));
    }

    public static byte[] encodeRequest(RequestId requestId) {
        byte[] bytes = new byte[1 + 2 * Long.BYTES];
        bytes[0] = REQUEST_PREFIX;
        LittleEndian.putLong(bytes, 1, requestId.high());
        LittleEndian.putLong(bytes, 1 + Long.BYTES, requestId.low());
        return bytes;
    }

    /** Returns the key of an operation that names its id explicitly. */
    public static IdKey ofOperation(Batch batch, int operationIndex) {
        return ofBytes(batch.getExplicitIdBytes(operationIndex));
    }

    private static IdKey ofBytes(byte[] bytes) {
        return new IdKey(bytes, computeHash(bytes, 0, bytes.length));
    }

    static long computeHash(byte[] buffer, int keyOffset, int keyLength) {
        return HASHER.hashBytesToLong(buffer, keyOffset, keyLength);
    }

    /** Returns the timestamp of a request key, or -1 for a document key. */
    static long decodeRequestMillis(byte[] buffer, int keyOffset) {
        return keyOffset < buffer.length && buffer[keyOffset] == REQUEST_PREFIX
                ? RequestId.readFrom(new WireReader(buffer, keyOffset + 1, 2 * Long.BYTES))
                        .getTimestampMillis()
                : -1;
    }

    /** Returns the upper 31 bits of {@code hash}, by which runs are ordered. */
    static int getSortKey(long hash) {
        return (int) (hash >>> 33);
    }
}
