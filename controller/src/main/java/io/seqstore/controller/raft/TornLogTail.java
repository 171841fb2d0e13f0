package io.seqstore.controller.raft;

import io.seqstore.common.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes an entry that a power loss left partly written from Ratis's open log segment. Ratis reports it as corruption,
 * which would make the directory count as replaced, on every controller that was writing the entry.
 *
 * <p>A segment is a header, then entries (varint length, content, CRC32C of both), then preallocated zeros.
 */
final class TornLogTail {
    private static final Logger LOG = LoggerFactory.getLogger(TornLogTail.class);
    private static final int HEADER_BYTES = 8;
    private static final int SECTOR_BYTES = 512;

    private TornLogTail() {}

    static void truncateTornEntry(Path logDirectory) throws IOException {
        if (!Files.isDirectory(logDirectory)) {
            return;
        }
        try (var segments = Files.newDirectoryStream(logDirectory, "log_inprogress_*")) {
            for (Path segment : segments) {
                int offset = findTornEntry(Files.readAllBytes(segment));
                if (offset >= 0) {
                    LOG.info("removing the torn entry at offset={} of [{}]", offset, segment);
                    try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
                        channel.truncate(offset).force(true);
                    }
                }
            }
        }
    }

    /** Returns the offset of the first invalid entry if one of its sectors is unwritten and no valid entry follows, else -1. */
    private static int findTornEntry(byte[] bytes) {
        int offset = HEADER_BYTES;
        while (isValidEntry(bytes, offset)) {
            offset = (int) computeEntryEnd(bytes, offset);
        }
        if (isZero(bytes, offset, bytes.length)) {
            return -1;
        }
        long endOffset = Math.min(computeEntryEnd(bytes, offset), bytes.length);
        boolean hasUnwrittenSector = IntStream.iterate(
                        offset, start -> start < endOffset, TornLogTail::computeSectorEnd)
                .anyMatch(start -> isZero(bytes, start, computeSectorEnd(start)));
        return hasUnwrittenSector
                        && IntStream.range(offset, bytes.length).noneMatch(start -> isValidEntry(bytes, start))
                ? offset
                : -1;
    }

    private static boolean isValidEntry(byte[] bytes, int offset) {
        if (offset >= bytes.length || bytes[offset] == 0) {
            return false;
        }
        long checksumOffset = computeEntryEnd(bytes, offset) - Integer.BYTES;
        return checksumOffset <= bytes.length - Integer.BYTES
                && ByteBuffer.wrap(bytes).getInt((int) checksumOffset)
                        == Checksums.computeCrc32c(bytes, offset, (int) checksumOffset - offset);
    }

    /** Returns an offset beyond the file if the length is malformed. */
    private static long computeEntryEnd(byte[] bytes, int offset) {
        try {
            CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
            return Integer.toUnsignedLong(input.readRawVarint32()) + input.getTotalBytesRead() + offset + Integer.BYTES;
        } catch (IOException e) {
            return Long.MAX_VALUE;
        }
    }

    private static int computeSectorEnd(int offset) {
        return (offset / SECTOR_BYTES + 1) * SECTOR_BYTES;
    }

    private static boolean isZero(byte[] bytes, int startOffset, int endOffset) {
        return IntStream.range(startOffset, Math.min(endOffset, bytes.length)).allMatch(index -> bytes[index] == 0);
    }
}
