package io.seqstore.storage.segment;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchRepair;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Decides where the batches of a damaged segment are. Their own checksums do not, because a misdirected write brings valid batches and
 * index entries from another offset or file.
 */
final class BatchLocator {
    private static final int CHUNK_BYTES = 1 << 20;

    /** Adjacent batches in ascending order. */
    private static final class Run {
        final List<BatchLocation> locations = new ArrayList<>();
        long intactBytes;

        /** The best choice of runs that ends with this one. */
        @Nullable
        Run previous;

        long totalIntactBytes;

        boolean precedesBatch(BatchLocation next) {
            BatchLocation last = locations.getLast();
            return last.getEndOffset() <= next.offset() && last.lastSeqNo() < next.firstSeqNo();
        }
    }

    private BatchLocator() {}

    /** Returns the entries of the index, or null unless they are intact, ascending, and cover exactly {@code dataBytes}. */
    static @Nullable List<BatchLocation> readIndex(Disk disk, Path indexPath, int dataBytes) {
        List<BatchLocation> locations = new ArrayList<>();
        try (DiskFile file = disk.openForRead(indexPath)) {
            for (int offset = FileFormat.HEADER_BYTES; offset < dataBytes; ) {
                BatchLocation location = BatchLocation.decodeVerifiedEntry(
                        file.readBytes(BatchLocation.getEntryOffset(locations.size()), BatchLocation.ENTRY_BYTES));
                if (location.offset() != offset
                        || location.length() < Batch.PREFIX_BYTES
                        || location.length() > dataBytes - offset
                        || (!locations.isEmpty()
                                && location.firstSeqNo() <= locations.getLast().lastSeqNo())) {
                    return null;
                }
                locations.add(location);
                offset += location.length();
            }
            return locations;
        } catch (IOException | CorruptDataException e) {
            return null;
        }
    }

    /** Searches the data for batches with intact metadata, and returns the disjoint, ascending ones with the most intact bytes. */
    static List<BatchLocation> searchData(SegmentFileReader reader, int dataBytes) {
        List<Run> runs = findRuns(reader, dataBytes);
        Run best = null;
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index);
            run.totalIntactBytes = run.intactBytes;
            for (Run earlier : runs.subList(0, index)) {
                if (earlier.precedesBatch(run.locations.getFirst())
                        && earlier.totalIntactBytes + run.intactBytes > run.totalIntactBytes) {
                    run.previous = earlier;
                    run.totalIntactBytes = earlier.totalIntactBytes + run.intactBytes;
                }
            }
            best = best == null || run.totalIntactBytes > best.totalIntactBytes ? run : best;
        }
        List<BatchLocation> locations = new ArrayList<>();
        for (Run run = best; run != null; run = run.previous) {
            locations.addAll(0, run.locations);
        }
        return locations;
    }

    private static List<Run> findRuns(SegmentFileReader reader, int dataBytes) {
        List<Run> runs = new ArrayList<>();
        byte[] chunk = new byte[0];
        int chunkOffset = 0;
        for (int offset = FileFormat.HEADER_BYTES; offset < dataBytes; ) {
            if (offset - chunkOffset + Batch.PREFIX_BYTES > chunk.length) {
                chunkOffset = offset;
                chunk = reader.readBytes(offset, CHUNK_BYTES);
            }
            int position = offset - chunkOffset;
            if (!Batch.hasPlausiblePrefix(chunk, position, dataBytes - offset)
                    || !hasMetadataChecksum(reader, offset, Batch.peekMetadataLength(chunk, position))) {
                offset++;
                continue;
            }
            byte[] content = reader.readBytes(offset, Batch.peekEncodedLength(chunk, position));
            Batch batch = BatchRepair.decodeBatch(content, 0);
            if (batch == null) {
                offset++;
                continue;
            }
            BatchLocation location = BatchLocation.of(batch, offset);
            Run run = runs.stream()
                    .filter(earlier -> earlier.precedesBatch(location)
                            && earlier.locations.getLast().getEndOffset() == location.offset())
                    .findFirst()
                    .orElse(null);
            if (run == null) {
                run = new Run();
                runs.add(run);
            }
            int intactBytes = BatchRepair.countIntactBytes(batch, content, 0);
            run.locations.add(location);
            run.intactBytes += intactBytes;
            // The length in misdirected metadata can span the segment's own batches.
            offset += intactBytes == location.length() ? intactBytes : location.metadataLength();
        }
        return runs;
    }

    /** Reads in chunks, because damage that resembles a prefix can state any length. */
    private static boolean hasMetadataChecksum(SegmentFileReader reader, int offset, int metadataLength) {
        CRC32C checksum = new CRC32C();
        for (int position = Integer.BYTES; position < metadataLength; position += CHUNK_BYTES) {
            checksum.update(reader.readBytes(offset + position, Math.min(CHUNK_BYTES, metadataLength - position)));
        }
        return (int) checksum.getValue() == reader.readInt(offset);
    }
}
