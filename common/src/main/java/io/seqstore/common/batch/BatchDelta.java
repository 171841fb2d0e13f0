package io.seqstore.common.batch;

import com.carrotsearch.hppc.LongObjectHashMap;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.column.ColumnBlock.ChecksummedRange;
import io.seqstore.common.column.ColumnBlockWriter;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sealed batch without the bytes that sealing copied from its inputs, for a receiver that holds those inputs. Text without
 * templates is such a copy, and then most of the batch (journal/801-sealed-batch-deltas.md). Immutable.
 */
public final class BatchDelta {
    /** Finding shared pages decodes the directory of every input block, which a smaller share of the batch does not repay. */
    private static final int MIN_TEXT_SHARE_DIVISOR = 8;

    private final List<SharedRange> sharedRanges;
    /** The bytes before each shared range, and those after the last. The readers are never consumed. */
    private final List<WireReader> literals;

    /**
     * {@code length} bytes at {@code batchOffset} of the sealed batch equal those at {@code blockOffset} of an input block.
     *
     * @param blockKey the length and the checksum of that block
     */
    public record SharedRange(int batchOffset, long blockKey, int blockOffset, int length) {}

    private record InputPage(Block block, int offset) {}

    private BatchDelta(List<SharedRange> sharedRanges, List<WireReader> literals) {
        this.sharedRanges = sharedRanges;
        this.literals = literals;
    }

    /** @param sharedRanges the result of {@link #findSharedRanges} for this batch, or none for a delta that needs no input */
    public static BatchDelta of(Batch batch, List<SharedRange> sharedRanges) {
        List<WireReader> literals = new ArrayList<>();
        int start = 0;
        for (SharedRange range : sharedRanges) {
            literals.add(new WireReader(batch.getBuffer(), batch.getOffset() + start, range.batchOffset - start));
            start = range.batchOffset + range.length;
        }
        literals.add(new WireReader(batch.getBuffer(), batch.getOffset() + start, batch.getEncodedLength() - start));
        return new BatchDelta(sharedRanges, literals);
    }

    /** Returns the text pages of {@code sealed} that are also in {@code inputs}, in ascending order. */
    public static List<SharedRange> findSharedRanges(Batch sealed, List<Batch> inputs) {
        List<ChecksummedRange> pages = new ArrayList<>();
        for (Block block : listBlocks(List.of(sealed))) {
            for (ChecksummedRange page : listTextPages(block)) {
                pages.add(new ChecksummedRange(block.offset() + page.offset(), page.length(), page.checksum()));
            }
        }
        if (pages.stream().mapToInt(ChecksummedRange::length).sum()
                < sealed.getEncodedLength() / MIN_TEXT_SHARE_DIVISOR) {
            return List.of();
        }
        LongObjectHashMap<InputPage> inputPages = new LongObjectHashMap<>();
        for (Block block : listBlocks(inputs)) {
            for (ChecksummedRange page : listTextPages(block)) {
                inputPages.put(createKey(page.length(), page.checksum()), new InputPage(block, page.offset()));
            }
        }
        List<SharedRange> ranges = new ArrayList<>();
        for (ChecksummedRange page : pages) {
            InputPage input = inputPages.get(createKey(page.length(), page.checksum()));
            // The receiver's checksums would not reveal another page with the same checksum.
            if (input != null && hasSameBytes(sealed.getBuffer(), page, input)) {
                addRange(
                        ranges,
                        new SharedRange(
                                page.offset() - sealed.getOffset(),
                                createKey(input.block),
                                input.offset,
                                page.length()));
            }
        }
        return ranges;
    }

    /** The result shares the reader's array. */
    public static BatchDelta readFrom(WireReader reader) {
        List<SharedRange> ranges = reader.readList(fields ->
                new SharedRange(fields.readVarInt(), fields.readLong(), fields.readVarInt(), fields.readVarInt()));
        List<WireReader> literals = new ArrayList<>();
        int start = 0;
        for (SharedRange range : ranges) {
            literals.add(readLiteral(reader, range.batchOffset - start));
            start = range.batchOffset + range.length;
        }
        literals.add(readLiteral(reader, reader.readVarInt()));
        return new BatchDelta(ranges, literals);
    }

    /** Takes the rest of {@code reader} for the bytes of {@link Batch#writeTo}, and shares its array. */
    public static BatchDelta readWholeBatch(WireReader reader) {
        return new BatchDelta(List.of(), List.of(readLiteral(reader, reader.getRemainingBytes())));
    }

    /** Writes the bytes of {@link Batch#writeTo}. The delta must have no shared range. */
    public void writeWholeBatch(WireWriter writer) {
        if (!sharedRanges.isEmpty()) {
            throw new IllegalStateException("the delta omits " + sharedRanges.size() + " ranges of its batch");
        }
        writeLiteral(literals.getFirst(), writer);
    }

    public void writeTo(WireWriter writer) {
        writer.writeCollection(
                sharedRanges,
                (range, fields) -> fields.writeVarInt(range.batchOffset)
                        .writeLong(range.blockKey)
                        .writeVarInt(range.blockOffset)
                        .writeVarInt(range.length));
        for (int index = 0; index < literals.size(); index++) {
            if (index == sharedRanges.size()) {
                writer.writeVarInt(literals.get(index).getRemainingBytes());
            }
            writeLiteral(literals.get(index), writer);
        }
    }

    /** Returns an upper bound of the bytes of {@link #writeTo}. */
    public int getMaxEncodedLength() {
        return countLiteralBytes() + 24 * literals.size();
    }

    /**
     * Returns the batch, with all its checksums verified, or null if it is damaged or {@code inputs} lack a shared range. They do
     * if the receiver has encoded the same operations in other blocks.
     */
    public @Nullable Batch restoreBatch(List<Batch> inputs) {
        try {
            WireReader bytes = sharedRanges.isEmpty() ? literals.getFirst() : joinRanges(inputs);
            return bytes == null ? null : Batch.wrap(bytes.getBuffer(), bytes.getPosition(), bytes.getRemainingBytes());
        } catch (CorruptDataException _) {
            return null;
        }
    }

    private @Nullable WireReader joinRanges(List<Batch> inputs) {
        LongObjectHashMap<Block> blocks = new LongObjectHashMap<>();
        listBlocks(inputs).forEach(block -> blocks.put(createKey(block), block));
        WireWriter batch = new WireWriter(countLiteralBytes()
                + sharedRanges.stream().mapToInt(SharedRange::length).sum());
        for (int index = 0; index < sharedRanges.size(); index++) {
            SharedRange range = sharedRanges.get(index);
            Block block = blocks.get(range.blockKey);
            if (block == null) {
                return null;
            }
            WireReader stored = block.openStoredBytes();
            stored.skipBytes(range.blockOffset);
            writeLiteral(literals.get(index), batch);
            writeLiteral(readLiteral(stored, range.length), batch);
        }
        writeLiteral(literals.getLast(), batch);
        return batch.toReader();
    }

    private int countLiteralBytes() {
        return literals.stream().mapToInt(WireReader::getRemainingBytes).sum();
    }

    private static WireReader readLiteral(WireReader reader, int length) {
        return new WireReader(reader.getBuffer(), reader.skipBytes(length), length);
    }

    private static void writeLiteral(WireReader literal, WireWriter writer) {
        writer.writeRawBytes(literal.getBuffer(), literal.getPosition(), literal.getRemainingBytes());
    }

    private static List<Block> listBlocks(List<Batch> batches) {
        return batches.stream()
                .flatMap(batch -> batch.getSources().getBlocks().stream())
                .toList();
    }

    /** Omits the pages of a small request, which sealing compresses again. */
    private static List<ChecksummedRange> listTextPages(Block block) {
        return block.columns() == null
                        || block.storedLength() - block.columns().directoryLength()
                                < ColumnBlockWriter.MIN_REUSED_FRAME_BYTES
                ? List.of()
                : block.openColumns(/* isCached= */ false).listTextFrames();
    }

    private static long createKey(Block block) {
        return createKey(block.storedLength(), block.checksum());
    }

    private static long createKey(int length, int checksum) {
        return (long) length << Integer.SIZE | Integer.toUnsignedLong(checksum);
    }

    private static boolean hasSameBytes(byte[] buffer, ChecksummedRange page, InputPage input) {
        WireReader stored = input.block.openStoredBytes();
        int start = stored.getPosition() + input.offset;
        return Arrays.equals(
                buffer, page.offset(), page.offset() + page.length(), stored.getBuffer(), start, start + page.length());
    }

    /** Joins the adjacent pages of one input. */
    private static void addRange(List<SharedRange> ranges, SharedRange range) {
        SharedRange last = ranges.isEmpty() ? null : ranges.getLast();
        if (last != null
                && last.blockKey == range.blockKey
                && last.batchOffset + last.length == range.batchOffset
                && last.blockOffset + last.length == range.blockOffset) {
            ranges.set(
                    ranges.size() - 1,
                    new SharedRange(last.batchOffset, last.blockKey, last.blockOffset, last.length + range.length));
        } else {
            ranges.add(range);
        }
    }
}
