package io.seqstore.search.index;

import io.seqstore.common.Checksums;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.SegmentInfo;
import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The file that makes a snapshot durable.
 *
 * <pre>
 * commit = formatVersion:i32 maxSeqNo:i64 (SegmentInfo hasDeletions:u8 [liveBits:i64*])* crc32c:i32
 * </pre>
 *
 * <p>Release 0.1.0 wrote version 2, in which the dynamic fields of the shard follow {@code maxSeqNo}. Its segments depend
 * on those, so they are rebuilt.
 */
final class CommitFile {
    static final String NAME = "commit";

    private static final int FORMAT_VERSION = 3;
    static final int SHARD_FIELDS_FORMAT_VERSION = 2;

    private CommitFile() {}

    static void writeSnapshot(IndexDirectory directory, IndexSnapshot snapshot) throws IOException {
        WireWriter writer = new WireWriter().writeInt(FORMAT_VERSION).writeLong(snapshot.maxSeqNo);
        for (SegmentLeaf segment : snapshot.segments) {
            segment.getInfo().writeTo(writer);
            writer.writeBoolean(segment.hasDeletions());
            if (segment.hasDeletions()) {
                Arrays.stream(segment.copyLiveDocuments().getBits()).forEach(writer::writeLong);
            }
        }
        writer.writeInt(Checksums.computeCrc32c(writer.getBuffer(), 0, writer.getLength()));
        directory.replaceFile(NAME, writer.toByteArray());
    }

    /** Returns what precedes the checksum, or null if there is no commit. */
    static @Nullable WireReader readVerifiedContent(IndexDirectory directory) throws IOException {
        byte[] bytes = directory.readFile(NAME);
        if (bytes == null) {
            return null;
        }
        int length = bytes.length - Integer.BYTES;
        if (length < Integer.BYTES
                || (LittleEndian.getInt(bytes, 0) != FORMAT_VERSION
                        && LittleEndian.getInt(bytes, 0) != SHARD_FIELDS_FORMAT_VERSION)
                || LittleEndian.getInt(bytes, length) != Checksums.computeCrc32c(bytes, 0, length)) {
            throw directory.reportCorruption(NAME, "no valid checksum of formatVersion=" + FORMAT_VERSION);
        }
        return new WireReader(bytes, 0, length);
    }

    /** Opens the committed snapshot, which is empty if there is no commit. */
    static IndexSnapshot readSnapshot(IndexDirectory directory, OperationSource source) throws IOException {
        WireReader reader = readVerifiedContent(directory);
        if (reader == null || reader.readInt() != FORMAT_VERSION) {
            return new IndexSnapshot(List.of(), -1, source);
        }
        long maxSeqNo = reader.readLong();
        try (SegmentReferences references = new SegmentReferences()) {
            List<SegmentLeaf> segments = new ArrayList<>();
            while (reader.hasRemaining()) {
                SegmentInfo info = SegmentInfo.readFrom(reader);
                FixedBitSet liveDocuments = reader.readBoolean() ? new FixedBitSet(info.documentCount()) : null;
                if (liveDocuments != null) {
                    Arrays.setAll(liveDocuments.getBits(), _ -> reader.readLong());
                }
                segments.add(references.addReference(directory.openSegment(info, liveDocuments)));
            }
            return new IndexSnapshot(segments, maxSeqNo, source);
        }
    }
}
