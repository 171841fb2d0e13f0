package io.seqstore.common.batch;

import static io.seqstore.common.batch.ColumnBlocksBuilder.DENSE_VALUE_PERMITS;
import static io.seqstore.common.batch.ColumnBlocksBuilder.MAX_VALUE_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.column.DocumentSplitter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Lists of short numbers take many times their size as columns. */
class DenseSourcesTest {
    private static final int VALUES_PER_SOURCE = 500;

    @Test
    void limitsTheValuesOfABlock() {
        int freeCount = DENSE_VALUE_PERMITS.availablePermits();
        int rowsPerBlock = MAX_VALUE_COUNT / VALUES_PER_SOURCE;
        SourceBlocks blocks = encodeSources(createLists(2 * rowsPerBlock + 100));
        assertThat(IntStream.range(0, 3).mapToObj(blocks::getBlock))
                .allMatch(block -> block.columns() != null)
                .map(Block::sourceCount)
                .containsExactly(rowsPerBlock, rowsPerBlock, 100);
        assertThat(DENSE_VALUE_PERMITS.availablePermits()).isEqualTo(freeCount);
    }

    @Test
    void storesOnlyDenseSourcesAsRowsWhileOtherThreadsHoldTheMemory() {
        List<String> lines = IntStream.range(0, 2000)
                .mapToObj(number -> "{\"status\":200,\"message\":\"an ordinary log line " + number + "\"}")
                .toList();
        int heldCount = DENSE_VALUE_PERMITS.drainPermits();
        try {
            assertThat(encodeSources(createLists(100)).isInColumnBlock(0)).isFalse();
            assertThat(encodeSources(lines).isInColumnBlock(0)).isTrue();
        } finally {
            DENSE_VALUE_PERMITS.release(heldCount);
        }
        assertThat(encodeSources(createLists(100)).isInColumnBlock(0)).isTrue();
    }

    private static List<String> createLists(int sourceCount) {
        return IntStream.range(0, sourceCount)
                .mapToObj(number -> "{\"list\":[" + "1,".repeat(VALUES_PER_SOURCE - 1) + number + "]}")
                .toList();
    }

    /** Also verifies that the result restores {@code sources}. */
    private static SourceBlocks encodeSources(List<String> sources) {
        DocumentSplitter splitter = new DocumentSplitter(1 << 20);
        sources.forEach(source -> splitter.addSource(source.getBytes(UTF_8), 0, source.length()));
        ColumnBlocksBuilder builder = new ColumnBlocksBuilder(splitter.getSourceBytes());
        builder.addSplitSources(splitter.build());
        SourceBlocks blocks = builder.build();
        SourceReader reader = new SourceReader();
        for (int index = 0; index < sources.size(); index++) {
            reader.seek(blocks, index);
            assertThat(new String(reader.getBuffer(), reader.getOffset(), reader.getLength(), UTF_8))
                    .isEqualTo(sources.get(index));
        }
        return blocks;
    }
}
