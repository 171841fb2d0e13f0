package io.seqstore.search.aggregation;

import com.carrotsearch.hppc.LongHashSet;
import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Counts distinct 64-bit hashes: in a set up to a threshold, then in a sketch. Not thread-safe. */
public class DistinctCounter {
    public static final int DEFAULT_THRESHOLD = 3000;
    private static final int MAX_THRESHOLD = 40_000;

    /** 16 KiB and a standard error of 0.6%. */
    private static final int SKETCH_PRECISION = 14;

    private final int threshold;
    private final LongHashSet hashes = new LongHashSet();
    private @Nullable UltraLogLog sketch;

    public DistinctCounter(int threshold) {
        this.threshold = Math.min(MAX_THRESHOLD, threshold);
    }

    public void addHash(long hash) {
        if (sketch != null) {
            sketch.add(hash);
        } else if (hashes.add(hash) && hashes.size() > threshold) {
            mergeSketch(UltraLogLog.create(SKETCH_PRECISION));
        }
    }

    private void mergeSketch(UltraLogLog other) {
        for (long hash : hashes.toArray()) {
            other.add(hash);
        }
        hashes.release();
        sketch = sketch == null ? other : sketch.add(other);
    }

    public long getHeapBytes() {
        return sketch == null ? 24L * hashes.size() : 2L << SKETCH_PRECISION;
    }

    public long getCardinality() {
        return sketch == null ? hashes.size() : Math.round(sketch.getDistinctCountEstimate());
    }

    public void writeTo(WireWriter writer) {
        writer.writeByteArray(sketch == null ? new byte[0] : sketch.getState()).writeVarInt(hashes.size());
        for (long hash : hashes.toArray()) {
            writer.writeLong(hash);
        }
    }

    public void mergeFrom(WireReader reader) {
        byte[] sketchState = reader.readByteArray();
        if (sketchState.length > 0) {
            mergeSketch(UltraLogLog.wrap(sketchState));
        }
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            addHash(reader.readLong());
        }
    }
}
