package io.seqstore.common.batch;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Finds the sources of batches whose metadata is lost. No checksum is known, so a block counts if its structure is consistent. */
public final class SourceScanner {
    private static final int ZSTD_MAGIC_NUMBER = 0xFD2FB528;
    private static final int MAX_PAYLOAD_BYTES = 128 << 20;

    private SourceScanner() {}

    /** Passes the non-empty sources of the blocks within {@code [startOffset, endOffset)}, in order. */
    public static void scanSources(byte[] content, int startOffset, int endOffset, Consumer<byte[]> consumer) {
        int gapOffset = startOffset;
        for (int offset = startOffset; offset + Integer.BYTES <= endOffset; offset++) {
            if (LittleEndian.getInt(content, offset) != ZSTD_MAGIC_NUMBER) {
                continue;
            }
            try {
                long storedLength = Zstd.findFrameCompressedSize(content, offset, endOffset - offset);
                long rawLength = Zstd.getFrameContentSize(content, offset, endOffset - offset);
                if (storedLength > 0 && rawLength > storedLength && rawLength <= MAX_PAYLOAD_BYTES) {
                    byte[] payload = new byte[(int) rawLength];
                    BlockCodec.decompressBlock(content, offset, (int) storedLength, payload, payload.length);
                    scanPayloads(content, gapOffset, offset, consumer);
                    scanPayloads(payload, 0, payload.length, consumer);
                    gapOffset = offset + (int) storedLength;
                    offset = gapOffset - 1;
                }
            } catch (ZstdException | CorruptDataException e) {
                // The frame is damaged, or the magic number was part of other content.
            }
        }
        scanPayloads(content, gapOffset, endOffset, consumer);
    }

    /** A payload ends with its lengths, so it is parsed backward. */
    private static void scanPayloads(byte[] content, int startOffset, int endOffset, Consumer<byte[]> consumer) {
        List<byte[]> sources = new ArrayList<>();
        for (int offset = endOffset; offset - startOffset > Integer.BYTES; ) {
            int payloadOffset = parsePayload(content, startOffset, offset, sources);
            offset = payloadOffset < 0 ? offset - 1 : payloadOffset;
        }
        sources.reversed().forEach(consumer);
    }

    /** Adds the sources of the payload that ends at {@code endOffset}, last first, and returns its start, or -1 if there is none. */
    private static int parsePayload(byte[] content, int minOffset, int endOffset, List<byte[]> sources) {
        int offset = endOffset - Integer.BYTES;
        int sourceByteCount = LittleEndian.getInt(content, offset);
        List<Integer> lengths = new ArrayList<>();
        for (long remainingBytes = sourceByteCount; remainingBytes > 0; remainingBytes -= lengths.getLast()) {
            if (offset - minOffset <= sourceByteCount || content[offset - 1] < 0) {
                return -1;
            }
            long length = content[--offset];
            while (length <= remainingBytes && offset > minOffset && content[offset - 1] < 0) {
                length = (length << 7) | (content[--offset] & 0x7F);
            }
            if (length > remainingBytes) {
                return -1;
            }
            lengths.add((int) length);
        }
        // These are the lengths of leading deletes.
        while (!lengths.isEmpty() && offset > minOffset && content[offset - 1] == 0) {
            offset--;
        }
        if (lengths.isEmpty() || offset - minOffset < sourceByteCount) {
            return -1;
        }
        int earlierCount = sources.size();
        for (int length : lengths) {
            offset -= length;
            if (length == 0) {
                continue;
            }
            if (!isEnclosedInBraces(content, offset, offset + length - 1)) {
                sources.subList(earlierCount, sources.size()).clear();
                return -1;
            }
            sources.add(Arrays.copyOfRange(content, offset, offset + length));
        }
        return offset;
    }

    private static boolean isEnclosedInBraces(byte[] content, int firstOffset, int lastOffset) {
        int first = firstOffset;
        int last = lastOffset;
        while (first < last && Character.isWhitespace((char) content[first])) {
            first++;
        }
        while (first < last && Character.isWhitespace((char) content[last])) {
            last--;
        }
        return content[first] == '{' && content[last] == '}';
    }
}
