package io.seqstore.search.index;

import io.seqstore.common.Checksums;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.SegmentInfo;
import io.seqstore.search.index.segment.SegmentLeaf;
import io.seqstore.search.mapping.MappedFields;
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
 * commit = formatVersion:i32 maxSeqNo:i64 fieldsHash:i64 (SegmentInfo typed:u8 hasDeletions:u8 [liveBits:i64*])* crc32c:i32
 * </pre>
 *
 * <p>{@code fieldsHash} and {@code typed} are the results of the {@link TypeVerifier}.
 *
 * <p>Release 0.1.0 wrote version 2, in which the dynamic fields of the shard follow {@code maxSeqNo}. Its segments depend
 * on those, so they are rebuilt. So are those of version 3, because release 0.2.0 indexed some values differently.
 */
final class CommitFile {
    static final String NAME = "commit";

    private static final int FORMAT_VERSION = 4;
    static final int SHARD_FIELDS_FORMAT_VERSION = 2;

    private CommitFile() {}

    static void writeSnapshot(
            IndexDirectory directory, ShardIndexState snapshot, MappedFields catalog, TypeVerifier verifier)
            throws IOException {
        var _ = verifier.verifySealedSegments(snapshot, catalog);
        WireWriter writer = new WireWriter()
                .writeInt(FORMAT_VERSION)
                .writeLong(snapshot.maxSeqNo)
                .writeLong(catalog.getDynamicFields().computeHash());
        for (SegmentLeaf segment : snapshot.segments) {
            segment.getInfo().writeTo(writer);
            writer.writeBoolean(verifier.isTyped(segment));
            writeLiveDocuments(writer, segment.hasDeletions() ? segment.copyLiveDocuments() : null);
        }
        writer.writeInt(Checksums.computeCrc32c(writer.getBuffer(), 0, writer.getLength()));
        directory.replaceFile(NAME, writer.toByteArray());
    }

    static void writeLiveDocuments(WireWriter writer, @Nullable FixedBitSet liveDocuments) {
        writer.writeBoolean(liveDocuments != null);
        if (liveDocuments != null) {
            Arrays.stream(liveDocuments.getBits()).forEach(writer::writeLong);
        }
    }

    static @Nullable FixedBitSet readLiveDocuments(WireReader reader, SegmentInfo info) {
        if (!reader.readBoolean()) {
            return null;
        }
        FixedBitSet liveDocuments = new FixedBitSet(info.documentCount());
        Arrays.setAll(liveDocuments.getBits(), _ -> reader.readLong());
        return liveDocuments;
    }

    /** Returns what precedes the checksum, or null if there is no commit. */
    static @Nullable WireReader readVerifiedContent(IndexDirectory directory) throws IOException {
        byte[] bytes = directory.readFile(NAME);
        if (bytes == null) {
            return null;
        }
        int length = bytes.length - Integer.BYTES;
        if (length < Integer.BYTES
                || LittleEndian.getInt(bytes, 0) > FORMAT_VERSION
                || LittleEndian.getInt(bytes, 0) < SHARD_FIELDS_FORMAT_VERSION
                || LittleEndian.getInt(bytes, length) != Checksums.computeCrc32c(bytes, 0, length)) {
            throw directory.reportCorruption(NAME, "no valid checksum of formatVersion=" + FORMAT_VERSION);
        }
        return new WireReader(bytes, 0, length);
    }

    /** Opens the committed snapshot, which is empty if there is no commit. */
    static ShardIndexState readSnapshot(IndexDirectory directory, OperationSource source, TypeVerifier verifier)
            throws IOException {
        WireReader reader = readVerifiedContent(directory);
        if (reader == null || reader.readInt() != FORMAT_VERSION) {
            return new ShardIndexState(List.of(), -1, source);
        }
        long maxSeqNo = reader.readLong();
        long fieldsHash = reader.readLong();
        List<SegmentInfo> typedSegments = new ArrayList<>();
        try (SegmentReferences references = new SegmentReferences()) {
            List<SegmentLeaf> segments = new ArrayList<>();
            while (reader.hasRemaining()) {
                SegmentInfo info = SegmentInfo.readFrom(reader);
                if (reader.readBoolean()) {
                    typedSegments.add(info);
                }
                segments.add(references.addReference(directory.openSegment(info, readLiveDocuments(reader, info))));
            }
            verifier.restoreTypedSegments(typedSegments, fieldsHash);
            return new ShardIndexState(segments, maxSeqNo, source);
        }
    }
}
