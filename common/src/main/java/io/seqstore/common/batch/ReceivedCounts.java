package io.seqstore.common.batch;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * The index operations in the stable history of a shard, including those that compaction has dropped. Every copy derives them
 * from the same operations, so they are exact or {@link #UNKNOWN}, and never an estimate. See journal/689-usage.md.
 *
 * @param sourceBytes the uncompressed bytes of the sources of those operations
 */
public record ReceivedCounts(long documentCount, long sourceBytes) {
    public static final ReceivedCounts ZERO = new ReceivedCounts(0, 0);

    /** Of a history that began without these counts. */
    public static final ReceivedCounts UNKNOWN = new ReceivedCounts(-1, -1);

    /** Reads a trailing field, which may be absent. */
    public static ReceivedCounts readFrom(WireReader reader) {
        return reader.hasRemaining() ? new ReceivedCounts(reader.readLong(), reader.readLong()) : UNKNOWN;
    }

    public void writeTo(WireWriter writer) {
        writer.writeLong(documentCount).writeLong(sourceBytes);
    }

    public boolean isKnown() {
        return documentCount >= 0;
    }

    public ReceivedCounts addCounts(ReceivedCounts other) {
        return isKnown() && other.isKnown()
                ? new ReceivedCounts(documentCount + other.documentCount, sourceBytes + other.sourceBytes)
                : UNKNOWN;
    }

    /** The result does not depend on how operations are divided into batches, or on how their sources are encoded. */
    public ReceivedCounts addBatch(Batch batch) {
        try {
            return isKnown() ? addCounts(countBatch(batch)) : UNKNOWN;
        } catch (CorruptDataException _) {
            // A reader of the source reports the damage. The other copies still have the counts.
            return UNKNOWN;
        }
    }

    private static ReceivedCounts countBatch(Batch batch) {
        SourceBlocks sources = batch.getSources();
        int operationCount = batch.getOperationCount();
        SourceReader reader = new SourceReader();
        long documentCount = 0;
        long sourceBytes = 0;
        // Each operation has a source of its own, which is empty for a delete. Further ones belong to refused items or
        // other slices.
        boolean ownsAllSources = sources.getSourceCount() == operationCount;
        for (int index = 0; index < operationCount; index++) {
            if (batch.getType(index) == OperationType.INDEX) {
                documentCount++;
                sourceBytes += ownsAllSources ? 0 : reader.seek(batch, index).getLength();
            }
        }
        return new ReceivedCounts(documentCount, ownsAllSources ? sumSourceBytes(sources, reader) : sourceBytes);
    }

    /** A column block states the bytes of its sources. The stated length of a row block includes their lengths. */
    private static long sumSourceBytes(SourceBlocks sources, SourceReader reader) {
        long sourceBytes = 0;
        for (int blockIndex = 0, sourceIndex = 0; sourceIndex < sources.getSourceCount(); blockIndex++) {
            Block block = sources.getBlock(blockIndex);
            int endIndex = sourceIndex + block.sourceCount();
            if (block.columns() != null) {
                sourceBytes += block.rawLength();
                sourceIndex = endIndex;
            }
            for (; sourceIndex < endIndex; sourceIndex++) {
                sourceBytes += reader.seek(sources, sourceIndex).getLength();
            }
        }
        return sourceBytes;
    }
}
