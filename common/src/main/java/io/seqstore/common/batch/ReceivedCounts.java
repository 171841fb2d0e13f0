package io.seqstore.common.batch;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.column.SourceAssembler;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.BitSet;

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
        if (batch.getPlainSourceBytes() >= 0) {
            return new ReceivedCounts(batch.getOperationCount(), batch.getPlainSourceBytes());
        }
        SourceBlocks sources = batch.getSources();
        // Each operation has a source of its own, which is empty for a delete. Further ones belong to refused items or
        // other slices.
        boolean ownsAllSources = sources.getSourceCount() == batch.getOperationCount();
        BitSet excludedSources = new BitSet();
        excludedSources.set(0, ownsAllSources ? 0 : sources.getSourceCount());
        long documentCount = 0;
        for (int index = 0; index < batch.getOperationCount(); index++) {
            if (batch.getType(index) == OperationType.INDEX) {
                documentCount++;
                if (!ownsAllSources) {
                    excludedSources.clear(batch.getSourceIndex(index));
                }
            }
        }
        return new ReceivedCounts(documentCount, sumSourceBytes(sources, excludedSources));
    }

    /** The stated length of a row block includes the lengths of its sources, so it must be read. */
    private static long sumSourceBytes(SourceBlocks sources, BitSet excludedSources) {
        SourceReader reader = new SourceReader();
        long sourceBytes = 0;
        for (int blockIndex = 0, startIndex = 0; startIndex < sources.getSourceCount(); blockIndex++) {
            Block block = sources.getBlock(blockIndex);
            int endIndex = startIndex + block.sourceCount();
            if (block.columns() != null) {
                sourceBytes += block.rawLength() - sumRowBytes(block, excludedSources.get(startIndex, endIndex));
            } else {
                for (int index = startIndex; index < endIndex; index++) {
                    sourceBytes += excludedSources.get(index)
                            ? 0
                            : reader.seek(sources, index).getLength();
                }
            }
            startIndex = endIndex;
        }
        return sourceBytes;
    }

    /** It runs on the shard's thread. The excluded rows are usually deletes, which are empty and need no page. */
    private static long sumRowBytes(Block columnBlock, BitSet rows) {
        if (rows.isEmpty()) {
            return 0;
        }
        SourceAssembler assembler = new SourceAssembler(columnBlock.openColumns(/* isCached= */ false));
        long rowBytes = 0;
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
            rowBytes += assembler.assembleSource(row);
        }
        return rowBytes;
    }
}
