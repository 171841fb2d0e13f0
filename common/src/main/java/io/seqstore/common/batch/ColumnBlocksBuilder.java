package io.seqstore.common.batch;

import io.seqstore.common.ScratchPool;
import io.seqstore.common.column.ColumnBlock;
import io.seqstore.common.column.ColumnBlockWriter;
import io.seqstore.common.column.ColumnTable;
import io.seqstore.common.column.DocumentSplitter;
import io.seqstore.common.column.PageBuffers;
import io.seqstore.common.column.SourceAssembler;
import io.seqstore.common.column.SourceDigest;
import io.seqstore.common.column.SplitSources;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Encodes sources as column blocks, or as rows where columns would not pay. A column block is used only after it has been decoded
 * and compared with its sources. Not thread-safe.
 */
class ColumnBlocksBuilder implements SourceAppender {
    /** The sources that are split together. Those that validation has split are one block unless they are dense. */
    static final int MAX_SPLIT_BYTES = 3 << 19;

    /** A heap below 1 GiB gets smaller blocks. */
    static final int HEAP_MEBIBYTES = (int) Math.min(Runtime.getRuntime().maxMemory() >> 20, 1024);

    /** Bounds the heap of the threads that encode or decode a sealed or dense block. */
    static final int MAX_VALUE_COUNT = HEAP_MEBIBYTES << 10;

    /** The values of dense sources that all threads may encode at a time: 1/8 of the heap at 40 bytes each. Never awaited. */
    static final Semaphore DENSE_VALUE_PERMITS =
            new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / 320, 1, Integer.MAX_VALUE));

    /** Sources with fewer bytes per value, such as lists of digits, are dense: their columns take up to 20 times their size. */
    private static final int MIN_BYTES_PER_VALUE = 8;

    private static final Logger LOG = LoggerFactory.getLogger(ColumnBlocksBuilder.class);
    private static final ScratchPool<PageBuffers> PAGE_BUFFERS =
            new ScratchPool<>(PageBuffers::new, PageBuffers::getHeapBytes);

    protected final SourceBlocks.Builder blocks = new SourceBlocks.Builder();

    private final long expectedSourceBytes;
    private final Function<ColumnTable, byte[]> encoder;
    private @Nullable DocumentSplitter splitter;
    private int sourceCount;
    private long sourceBytes;

    /** Sources stay rows until {@link #sourceBytes} reaches this, because earlier ones did not fit. */
    private long rowsEndBytes;

    ColumnBlocksBuilder(long expectedSourceBytes) {
        this(expectedSourceBytes, table -> ColumnBlockWriter.writeBlock(table, null));
    }

    ColumnBlocksBuilder(long expectedSourceBytes, Function<ColumnTable, byte[]> encoder) {
        this.expectedSourceBytes = expectedSourceBytes;
        this.encoder = encoder;
    }

    @Override
    public int addSource(byte[] bytes, int offset, int length) {
        if (length > SplitSources.MAX_SOURCE_BYTES || sourceBytes < rowsEndBytes) {
            closeColumns();
            blocks.addSource(bytes, offset, length);
        } else {
            splitSource(bytes, offset, length);
        }
        sourceBytes += length;
        return sourceCount++;
    }

    /** Stores the next few megabytes of sources as rows, without trying to split them. */
    final void skipColumns() {
        rowsEndBytes = sourceBytes + 4L * MAX_SPLIT_BYTES;
    }

    /** Returns whether {@link #addBlock} can take all sources of {@code block} without assembling them. */
    boolean acceptsBlock(Block block) {
        return block.columns() != null
                || (sourceBytes < rowsEndBytes && block.rawLength() >= SourceBlocks.TARGET_BLOCK_BYTES)
                || (block.sourceCount() == 1 && block.rawLength() > SplitSources.MAX_SOURCE_BYTES);
    }

    /** Returns the index of the block's first source. */
    final int addBlock(Block block) {
        appendBlock(block);
        sourceBytes += block.rawLength();
        sourceCount += block.sourceCount();
        return sourceCount - block.sourceCount();
    }

    /** Adds sources that the caller has split, of which none exceeds {@link SplitSources#MAX_SOURCE_BYTES}. */
    final void addSplitSources(SplitSources sources) {
        closeSplitter();
        appendSplitSources(sources);
        sourceBytes += sources.getSourceBytes();
        sourceCount += sources.getRowCount();
    }

    @Override
    public SourceBlocks build() {
        closeColumns();
        sourceCount = 0;
        sourceBytes = 0;
        rowsEndBytes = 0;
        return blocks.build();
    }

    protected void appendBlock(Block block) {
        closeColumns();
        blocks.addBlock(block);
    }

    /** Writes every pending source to {@link #blocks}. */
    protected void closeColumns() {
        closeSplitter();
    }

    protected final void closeSplitter() {
        DocumentSplitter closed = splitter;
        splitter = null;
        if (closed != null) {
            appendSplitSources(closed.build());
        }
    }

    protected void appendSplitSources(SplitSources sources) {
        if ((long) MIN_BYTES_PER_VALUE * sources.countValues() <= sources.getSourceBytes()) {
            appendColumns(sources);
            return;
        }
        for (int start = 0, end = 0; start < sources.getRowCount(); start = end) {
            int valueCount = 0;
            do {
                valueCount += sources.getValueCount(end++);
            } while (end < sources.getRowCount() && valueCount + sources.getValueCount(end) <= MAX_VALUE_COUNT);
            appendDenseSources(
                    end - start == sources.getRowCount()
                            ? sources
                            : sources.selectRows(IntStream.range(start, end).toArray()),
                    valueCount);
        }
    }

    /** Without free memory the sources stay rows, which sealing converts. */
    private void appendDenseSources(SplitSources sources, int valueCount) {
        if (!DENSE_VALUE_PERMITS.tryAcquire(valueCount)) {
            appendRows(sources);
            return;
        }
        try {
            appendColumns(sources);
        } finally {
            DENSE_VALUE_PERMITS.release(valueCount);
        }
    }

    private void appendColumns(SplitSources sources) {
        Block block = fitsColumns(sources) ? tryEncodeBlock(sources) : null;
        if (block == null) {
            appendRows(sources);
        } else {
            blocks.addBlock(block);
        }
    }

    private static boolean fitsColumns(SplitSources sources) {
        return sources.getSourceBytes() >= SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES
                && sources.hasRepeatedFields(sources.getSourceBytes());
    }

    protected final void appendRows(SplitSources sources) {
        for (int row = 0; row < sources.getRowCount(); row++) {
            blocks.addSource(sources.getBuffer(), sources.getSourceOffset(row), sources.getSourceLength(row));
        }
    }

    private void splitSource(byte[] bytes, int offset, int length) {
        DocumentSplitter target = splitter;
        long earlierBytes = sourceBytes - (target == null ? 0 : target.getSourceBytes());
        int expectedBytes = Math.clamp(expectedSourceBytes - earlierBytes, 0, MAX_SPLIT_BYTES);
        if (target == null) {
            target = new DocumentSplitter(Math.min(expectedBytes, getInitialSplitBytes()));
            splitter = target;
        }
        target.addSource(bytes, offset, length);
        if (!target.hasRepeatedFields(Math.max(expectedBytes, target.getSourceBytes()))) {
            skipColumns();
            closeSplitter();
        } else if (target.getSourceBytes() >= MAX_SPLIT_BYTES || target.getRowCount() == ColumnBlock.MAX_ROW_COUNT) {
            closeSplitter();
        }
    }

    protected int getInitialSplitBytes() {
        return MAX_SPLIT_BYTES;
    }

    /** Returns null if the block does not restore every source, which only a bug can cause. */
    private @Nullable Block tryEncodeBlock(SplitSources sources) {
        try {
            SourceDigest digest = new SourceDigest();
            sources.addToDigest(digest);
            Block block = Block.ofColumns(
                    sources.getRowCount(),
                    sources.getSourceBytes(),
                    digest.getValue(),
                    encoder.apply(sources.buildTable()));
            PageBuffers buffers = PAGE_BUFFERS.acquireObject();
            SourceAssembler assembler = new SourceAssembler(block.openColumns(/* isCached= */ false), buffers);
            for (int row = 0; row < sources.getRowCount(); row++) {
                int start = sources.getSourceOffset(row);
                int length = assembler.assembleSource(row);
                if (!Arrays.equals(
                        assembler.getBuffer(),
                        0,
                        length,
                        sources.getBuffer(),
                        start,
                        start + sources.getSourceLength(row))) {
                    throw new IllegalStateException("the decoded source differs in row=" + row);
                }
            }
            PAGE_BUFFERS.releaseObject(buffers);
            return block;
        } catch (RuntimeException e) {
            LOG.error(
                    "a column block failed its verification; its sourceCount={} sources are stored as rows",
                    sources.getRowCount(),
                    e);
            return null;
        }
    }
}
