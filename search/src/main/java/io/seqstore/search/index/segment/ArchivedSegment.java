package io.seqstore.search.index.segment;

import io.seqstore.common.RangeSet;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.index.format.RangeLoader;
import io.seqstore.search.index.format.SegmentData;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * The location of a segment in the search blob of an archive.
 *
 * @param commonRanges what nearly every search of the segment reads. They are fetched with the first range that it misses.
 */
public record ArchivedSegment(
        SegmentInfo info, long offset, int sizeBytes, SegmentData.Outline outline, List<Range> commonRanges) {
    private static final int COPY_BYTES = 1 << 20;
    private static final int MAX_COMMON_BYTES = 512 << 10;

    record Range(int offset, int length) {}

    /** Appends the verified bytes of {@code leaf} to a blob that has {@code offset} bytes so far. */
    public static ArchivedSegment writeSegment(SegmentLeaf leaf, long offset, OutputStream output) throws IOException {
        SegmentData data = leaf.segment.data;
        WireWriter buffer = new WireWriter();
        for (int start = 0; start < data.getSizeBytes(); start += buffer.getLength()) {
            buffer.clear();
            data.copyBytes(start, Math.min(COPY_BYTES, data.getSizeBytes() - start), buffer);
            output.write(buffer.getBuffer(), 0, buffer.getLength());
        }
        SegmentData.Outline outline = data.readOutline();
        List<Range> ranges = new ArrayList<>(findSeqNoRanges(leaf, outline.contentBytes()));
        ranges.add(new Range(outline.contentBytes(), data.getSizeBytes() - outline.contentBytes()));
        return new ArchivedSegment(leaf.getInfo(), offset, data.getSizeBytes(), outline, ranges);
    }

    /** Observes a read of the sequence numbers, which lead from documents to their sources. */
    private static List<Range> findSeqNoRanges(SegmentLeaf leaf, int contentBytes) throws IOException {
        RangeSet readBytes = new RangeSet();
        SegmentData observed = leaf.segment.data.withLoader(new RangeLoader() {
            @Override
            public void loadRange(int offset, int length) {
                if (offset < contentBytes) {
                    readBytes.addRange(offset, offset + length - 1L);
                }
            }

            @Override
            public void runPinned(IORunnable action) throws IOException {
                action.run();
            }
        });
        try (SegmentLeaf reader =
                new SegmentLeaf(new Segment(leaf.segment.directory, leaf.getInfo(), observed, () -> {}), null)) {
            var _ = reader.readLiveSeqNos();
        }
        List<Range> ranges = new ArrayList<>();
        readBytes.forEachRange((first, last) -> ranges.add(new Range((int) first, (int) (last - first + 1))));
        return readBytes.countMembers() > MAX_COMMON_BYTES ? List.of() : ranges;
    }

    /** Reads nothing. */
    public SegmentLeaf openSegment(IndexDirectory directory, RemoteMapping blob, @Nullable FixedBitSet liveDocuments) {
        RangeLoader loader = new RangeLoader() {
            @Override
            public void loadRange(int start, int length) {
                if (!blob.hasRange(offset + start, length)) {

                    prefetchCommonRanges(blob);
                    blob.loadRange(offset + start, length);
                }
            }

            @Override
            public void runPinned(IORunnable action) throws IOException {
                blob.runPinned(action);
            }
        };
        SegmentData data = new SegmentData(
                blob.getMemory().asSlice(offset, sizeBytes),
                outline,
                loader,
                defect -> directory.reportCorruption(info.fileName(), defect));
        return new SegmentLeaf(new Segment(directory, info, data, () -> {}), liveDocuments);
    }

    public void prefetchCommonRanges(RemoteMapping blob) {
        commonRanges.forEach(range -> blob.prefetchRange(offset + range.offset, range.length));
    }

    public static ArchivedSegment readFrom(WireReader reader) {
        return new ArchivedSegment(
                SegmentInfo.readFrom(reader),
                reader.readVarLong(),
                reader.readVarInt(),
                new SegmentData.Outline(reader.readVarInt(), reader.readByteArray()),
                reader.readList(range -> new Range(range.readVarInt(), range.readVarInt())));
    }

    public void writeTo(WireWriter writer) {
        info.writeTo(writer);
        writer.writeVarLong(offset).writeVarInt(sizeBytes);
        writer.writeVarInt(outline.contentBytes()).writeByteArray(outline.fieldDirectory());
        writer.writeCollection(
                commonRanges,
                (range, output) -> output.writeVarInt(range.offset).writeVarInt(range.length));
    }
}
