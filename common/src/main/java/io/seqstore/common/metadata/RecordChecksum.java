package io.seqstore.common.metadata;

import io.seqstore.common.Checksums;
import io.seqstore.common.wire.WireWriter;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The checksum of a set of keyed records: the sum of the CRCs of their encodings. It does not depend on the order of the
 * changes, and updating it costs only the changed records. Not thread-safe.
 */
public final class RecordChecksum {
    private final WireWriter buffer = new WireWriter();
    private long sum;
    private long addedBytes;

    public RecordChecksum(long initialValue) {
        sum = initialValue;
    }

    /** Either record is null if it does not exist. */
    public <V> void replaceRecord(@Nullable V previous, @Nullable V updated, BiConsumer<V, WireWriter> encoder) {
        sum += computeCrc(updated, encoder);
        addedBytes += buffer.getLength();
        sum -= computeCrc(previous, encoder);
        addedBytes -= buffer.getLength();
    }

    /** Returns by how much the replacements have changed the encoded size of the records. */
    long getAddedBytes() {
        return addedBytes;
    }

    public long getValue() {
        return sum;
    }

    private <V> long computeCrc(@Nullable V record, BiConsumer<V, WireWriter> encoder) {
        buffer.clear();
        if (record == null) {
            return 0;
        }
        encoder.accept(record, buffer);
        return Integer.toUnsignedLong(Checksums.computeCrc32c(buffer.getBuffer(), 0, buffer.getLength()));
    }
}
