package io.seqstore.storage.segment;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.batch.Batch;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the batches in the first {@code maxBytes} bytes of a damaged segment, without its index. */
public record SegmentScanner(Disk disk, Path path, int maxBytes) {
    /** An unreadable sector loses this much. */
    private static final int READ_BYTES = 4096;

    public static SegmentScanner of(CopyDirectory directory, SegmentInfo info) {
        return new SegmentScanner(
                directory.disk(),
                directory.resolveDataFile(info.fileNumber(), Segment.DATA_EXTENSION),
                info.dataBytes());
    }

    /** Returns a scanner for each segment file, ordered by the first sequence number that it finds. */
    public static List<SegmentScanner> listAllFiles(CopyDirectory directory) throws IOException {
        List<Map.Entry<Long, SegmentScanner>> scanners = new ArrayList<>();
        for (String name : directory.disk().listNames(directory.path())) {
            if (CopyDirectory.isDataFileName(name) && name.endsWith(Segment.DATA_EXTENSION)) {
                Path path = directory.path().resolve(name);
                try (DiskFile file = directory.disk().openForRead(path)) {
                    SegmentScanner scanner =
                            new SegmentScanner(directory.disk(), path, Math.toIntExact(file.getSize()));
                    LongSummaryStatistics seqNos = new LongSummaryStatistics();
                    scanner.scanBatches(batch -> seqNos.accept(batch.getFirstSeqNo()), damage -> {});
                    scanners.add(Map.entry(seqNos.getMin(), scanner));
                }
            }
        }
        return scanners.stream()
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Reports each batch with intact metadata, whose blocks are verified on use, and each range between such batches. */
    public void scanBatches(Consumer<Batch> batchConsumer, Consumer<String> damageListener) {
        byte[] content = readContent(damageListener);
        for (int offset = FileFormat.HEADER_BYTES; offset < content.length; ) {
            int startOffset = offset;
            Batch batch = decodeBatch(content, offset);
            while (batch == null && offset < content.length) {
                batch = decodeBatch(content, ++offset);
            }
            if (offset > startOffset) {
                damageListener.accept(
                        "lost the operations from offset=" + startOffset + " to offset=" + offset + " of " + path);
            }
            if (batch != null) {
                batchConsumer.accept(batch);
                offset += batch.getEncodedLength();
            }
        }
    }

    /** Returns null unless intact metadata starts at {@code offset}. The blocks are verified on use. */
    public static @Nullable Batch decodeBatch(byte[] content, int offset) {
        if (!Batch.hasPlausiblePrefix(content, offset)) {
            return null;
        }
        try {
            return Batch.wrapMetadata(
                    content,
                    offset,
                    content.length - offset,
                    (start, length) -> Arrays.copyOfRange(content, offset + start, offset + start + length));
        } catch (CorruptDataException e) {
            return null;
        }
    }

    /** Returns zeros in place of unreadable and missing bytes. */
    private byte[] readContent(Consumer<String> damageListener) {
        byte[] content = new byte[maxBytes];
        try (DiskFile file = disk.openForRead(path)) {
            int length = (int) Math.min(maxBytes, file.getSize());
            for (int offset = 0; offset < length; offset += READ_BYTES) {
                try {
                    file.read(offset, ByteBuffer.wrap(content, offset, Math.min(READ_BYTES, length - offset)));
                } catch (IOException e) {
                    damageListener.accept("cannot read offset=" + offset + " of " + path + ": " + e);
                }
            }
        } catch (IOException e) {
            damageListener.accept("cannot open " + path + ": " + e);
        }
        return content;
    }
}
