package io.seqstore.search.index;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The segments of one copy that another copy of the same history lacks. Together with those that the other copy has, they
 * hold the documents that are live at {@code maxSeqNo}.
 *
 * @param version changes with the segments of the listing copy
 * @param lastSupersedingSeqNo no later operation up to {@code maxSeqNo} supersedes a version
 * @param mergePending whether a merge will change the segments without further operations
 * @param batchOperationCount see {@link ShardIndex#getBatchOperationCount}
 */
public record SegmentListing(
        long version,
        long maxSeqNo,
        long lastSupersedingSeqNo,
        boolean mergePending,
        int batchOperationCount,
        List<Entry> entries) {
    /** @param liveDocuments null if all are live */
    public record Entry(SegmentFile file, @Nullable FixedBitSet liveDocuments) {
        private static Entry readFrom(WireReader reader) {
            SegmentFile file = SegmentFile.readFrom(reader);
            return new Entry(file, CommitFile.readLiveDocuments(reader, file.info()));
        }

        private void writeTo(WireWriter writer) {
            file.writeTo(writer);
            CommitFile.writeLiveDocuments(writer, liveDocuments);
        }
    }

    public static SegmentListing readFrom(WireReader reader) {
        return new SegmentListing(
                reader.readLong(),
                reader.readSignedVarLong(),
                reader.readSignedVarLong(),
                reader.readBoolean(),
                reader.readVarInt(),
                reader.readList(Entry::readFrom));
    }

    public WireWriter writeTo(WireWriter writer) {
        return writer.writeLong(version)
                .writeSignedVarLong(maxSeqNo)
                .writeSignedVarLong(lastSupersedingSeqNo)
                .writeBoolean(mergePending)
                .writeVarInt(batchOperationCount)
                .writeCollection(entries, Entry::writeTo);
    }
}
