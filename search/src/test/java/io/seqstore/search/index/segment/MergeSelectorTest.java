package io.seqstore.search.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergeSelectorTest {
    private final MergeSelector selector = new MergeSelector(256 << 20);

    @TempDir
    Path directory;

    @Test
    void mergesFullSegmentsOnlyIfTheShardHasVeryMany() throws IOException {
        try (SegmentLeaf full = openSegment(200_000)) {
            assertThat(selector.selectMerge(Collections.nCopies(128, full))).isEmpty();
            assertThat(selector.selectMerge(Collections.nCopies(129, full))).hasSize(10);
            assertThat(selector.selectForcedMerge(List.of(full, full))).hasSize(2);
        }
    }

    @Test
    void mergesTheSegmentsOfASlowShardToAFullOne() throws IOException {
        try (SegmentLeaf small = openSegment(15_000)) {
            assertThat(selector.selectMerge(Collections.nCopies(11, small))).isEmpty();
            assertThat(selector.selectMerge(Collections.nCopies(12, small))).hasSize(12);
        }
    }

    /** Selection reads only sizes and document counts, so the segment needs no fields. */
    private SegmentLeaf openSegment(int documentCount) throws IOException {
        return new IndexDirectory(directory).writeSegment(documentCount, 0, documentCount - 1L, _ -> {});
    }
}
