package io.seqstore.common.batch;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.column.ColumnBlock;
import io.seqstore.common.column.SourceAssembler;
import io.seqstore.common.column.SourceDigest;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Finds the sources of batches whose metadata is lost. No checksum of a row block is known, so it counts if its structure is consistent. */
public final class SourceScanner {
    private static final int ZSTD_MAGIC_NUMBER = 0xFD2FB528;
    private static final int MAX_PAYLOAD_BYTES = 128 << 20;

    /** The payload of a row block in {@code [startOffset, endOffset)}, with its non-empty sources. */
    private record Payload(int startOffset, int endOffset, List<byte[]> sources) {}

    @FunctionalInterface
    private interface RowBlockConsumer {
        /** The block is stored in {@code [startOffset, endOffset)} of the scanned content. */
        void acceptBlock(Payload payload, int startOffset, int endOffset);
    }

    private SourceScanner() {}

    /** Passes the non-empty sources of the blocks within {@code [startOffset, endOffset)}, in order. */
    public static void scanSources(byte[] content, int startOffset, int endOffset, Consumer<byte[]> consumer) {
        scanBlocks(
                content,
                startOffset,
                endOffset,
                (payload, _, _) -> payload.sources.forEach(consumer),
                (columns, _) -> assembleSources(columns, source -> {
                    if (source.length > 0) {
                        consumer.accept(source);
                    }
                }));
    }

    /** Returns the blocks within {@code [startOffset, endOffset)} as they are stored. The count of a row block omits deletes. */
    public static SourceBlocks recoverBlocks(byte[] content, int startOffset, int endOffset) {
        SourceBlocks.Builder blocks = new SourceBlocks.Builder();
        scanBlocks(
                content,
                startOffset,
                endOffset,
                (payload, start, end) -> blocks.addBlock(Block.ofRows(
                        payload.sources.size(),
                        payload.endOffset - payload.startOffset,
                        Arrays.copyOfRange(content, start, end))),
                (columns, offset) -> {
                    SourceDigest digest = new SourceDigest();
                    int sourceBytes = assembleSources(columns, source -> digest.addSource(source, 0, source.length));
                    byte[] stored = Arrays.copyOfRange(content, offset, offset + columns.getStoredLength());
                    blocks.addBlock(Block.ofColumns(columns.getRowCount(), sourceBytes, digest.getValue(), stored));
                });
        return blocks.build();
    }

    private static void scanBlocks(
            byte[] content,
            int startOffset,
            int endOffset,
            RowBlockConsumer rowConsumer,
            ObjIntConsumer<ColumnBlock> columnConsumer) {
        int gapOffset = startOffset;
        for (int offset = startOffset; offset + ColumnBlock.HEADER_BYTES <= endOffset; offset++) {
            ColumnBlock columns = LittleEndian.getInt(content, offset) == ColumnBlock.MAGIC_NUMBER
                    ? tryOpenColumns(content, offset, endOffset)
                    : null;
            if (columns != null) {
                scanRows(content, gapOffset, offset, rowConsumer);
                columnConsumer.accept(columns, offset);
                gapOffset = Math.min(endOffset, offset + columns.getStoredLength());
                offset = gapOffset - 1;
            }
        }
        scanRows(content, gapOffset, endOffset, rowConsumer);
    }

    /** Returns null unless an intact directory follows the header at {@code blockOffset}. */
    private static @Nullable ColumnBlock tryOpenColumns(byte[] content, int blockOffset, int endOffset) {
        ColumnBlock.RangeLoader loader = (offset, length) -> {
            WireReader block = new WireReader(content, blockOffset, endOffset - blockOffset);
            block.skipBytes(offset);
            return new WireReader(content, block.skipBytes(length), length);
        };
        try {
            return new ColumnBlock(
                    loader,
                    LittleEndian.getInt(content, blockOffset + ColumnBlock.DIRECTORY_LENGTH_OFFSET),
                    LittleEndian.getInt(content, blockOffset + ColumnBlock.DIRECTORY_CHECKSUM_OFFSET),
                    /* isCached= */ false);
        } catch (CorruptDataException e) {
            return null;
        }
    }

    /** Passes each source whose pages are intact, and returns their total length. */
    private static int assembleSources(ColumnBlock columns, Consumer<byte[]> consumer) {
        SourceAssembler assembler = new SourceAssembler(columns);
        int sourceBytes = 0;
        for (int row = 0; row < columns.getRowCount(); row++) {
            try {
                byte[] source = Arrays.copyOf(assembler.getBuffer(), assembler.assembleSource(row));
                consumer.accept(source);
                sourceBytes += source.length;
            } catch (CorruptDataException e) {
                // The caller has reported the whole batch as damaged.
            }
        }
        return sourceBytes;
    }

    private static void scanRows(byte[] content, int startOffset, int endOffset, RowBlockConsumer consumer) {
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
                    BlockCodec.decompressBlock(content, offset, (int) storedLength, payload, 0, payload.length);
                    scanUncompressedRows(content, gapOffset, offset, consumer);
                    gapOffset = offset + (int) storedLength;
                    for (Payload found : findPayloads(payload, 0, payload.length)) {
                        consumer.acceptBlock(found, offset, gapOffset);
                    }
                    offset = gapOffset - 1;
                }
            } catch (ZstdException | CorruptDataException e) {
                // The frame is damaged, or the magic number was part of other content.
            }
        }
        scanUncompressedRows(content, gapOffset, endOffset, consumer);
    }

    private static void scanUncompressedRows(
            byte[] content, int startOffset, int endOffset, RowBlockConsumer consumer) {
        findPayloads(content, startOffset, endOffset)
                .forEach(payload -> consumer.acceptBlock(payload, payload.startOffset, payload.endOffset));
    }

    /** A payload ends with its lengths, so it is parsed backward. */
    private static List<Payload> findPayloads(byte[] content, int startOffset, int endOffset) {
        List<Payload> payloads = new ArrayList<>();
        for (int offset = endOffset; offset - startOffset > Integer.BYTES; ) {
            Payload payload = parsePayload(content, startOffset, offset);
            if (payload == null) {
                offset--;
            } else {
                payloads.add(payload);
                offset = payload.startOffset;
            }
        }
        return payloads.reversed();
    }

    /** Returns the payload that ends at {@code endOffset}, or null if there is none. */
    private static @Nullable Payload parsePayload(byte[] content, int minOffset, int endOffset) {
        int offset = endOffset - Integer.BYTES;
        int sourceByteCount = LittleEndian.getInt(content, offset);
        List<Integer> lengths = new ArrayList<>();
        for (long remainingBytes = sourceByteCount; remainingBytes > 0; remainingBytes -= lengths.getLast()) {
            if (offset - minOffset <= sourceByteCount || content[offset - 1] < 0) {
                return null;
            }
            long length = content[--offset];
            while (length <= remainingBytes && offset > minOffset && content[offset - 1] < 0) {
                length = (length << 7) | (content[--offset] & 0x7F);
            }
            if (length > remainingBytes) {
                return null;
            }
            lengths.add((int) length);
        }
        // These are the lengths of leading deletes.
        while (!lengths.isEmpty() && offset > minOffset && content[offset - 1] == 0) {
            offset--;
        }
        if (lengths.isEmpty() || offset - minOffset < sourceByteCount) {
            return null;
        }
        List<byte[]> sources = new ArrayList<>();
        for (int length : lengths) {
            offset -= length;
            if (length == 0) {
                continue;
            }
            if (!isEnclosedInBraces(content, offset, offset + length - 1)) {
                return null;
            }
            sources.add(Arrays.copyOfRange(content, offset, offset + length));
        }
        return new Payload(offset, endOffset, sources.reversed());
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
