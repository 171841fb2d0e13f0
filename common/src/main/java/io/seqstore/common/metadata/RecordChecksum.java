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

    public RecordChecksum(long initialValue) {
        sum = initialValue;
    }

    /** Either record is null if it does not exist. */
    public <V> void replaceRecord(@Nullable V previous, @Nullable V updated, BiConsumer<V, WireWriter> encoder) {
        sum += computeCrc(updated, encoder) - computeCrc(previous, encoder);
    }

    public long getValue() {
        return sum;
    }

    private <V> long computeCrc(@Nullable V record, BiConsumer<V, WireWriter> encoder) {
        if (record == null) {
            return 0;
        }
        buffer.clear();
        encoder.accept(record, buffer);
        return Integer.toUnsignedLong(Checksums.computeCrc32c(buffer.getBuffer(), 0, buffer.getLength()));
    }
}
