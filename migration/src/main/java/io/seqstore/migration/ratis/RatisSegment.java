package io.seqstore.migration.ratis;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.seqstore.common.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The valid prefix of a log file: a header, then entries (varint length, content, CRC32C of both), then preallocated zeros.
 *
 * @param corrupt bytes follow the prefix that a power loss during an append cannot explain
 */
record RatisSegment(List<RatisEntry> entries, boolean corrupt) {
    private static final int HEADER_BYTES = 8;
    private static final int SECTOR_BYTES = 512;

    static RatisSegment parse(byte[] bytes) throws IOException {
        List<RatisEntry> entries = new ArrayList<>();
        int offset = HEADER_BYTES;
        while (isValidEntry(bytes, offset)) {
            ByteString content = CodedInputStream.newInstance(bytes, offset, bytes.length - offset)
                    .readBytes();
            entries.add(RatisEntry.parse(content));
            offset = (int) computeEntryEnd(bytes, offset);
        }
        return new RatisSegment(entries, !isZero(bytes, offset, bytes.length) && !isTornEntry(bytes, offset));
    }

    /** Returns whether one sector of the invalid entry at {@code offset} is unwritten, and no valid entry follows. */
    private static boolean isTornEntry(byte[] bytes, int offset) {
        long endOffset = Math.min(computeEntryEnd(bytes, offset), bytes.length);
        return IntStream.iterate(offset, start -> start < endOffset, RatisSegment::computeSectorEnd)
                        .anyMatch(start -> isZero(bytes, start, computeSectorEnd(start)))
                && IntStream.range(offset, bytes.length).noneMatch(start -> isValidEntry(bytes, start));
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
