package io.seqstore.node.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ScanDetectorTest {
    private static final int BLOCK_BYTES = 1_300_000;

    private final ScanDetector detector = new ScanDetector();

    @Test
    void fetchesAheadOfAStridedScanWithoutGaps() {
        long prefetchedOffset = 0;
        int missCount = 0;
        for (long block = 0; block < 1000L * BLOCK_BYTES; block += BLOCK_BYTES) {
            // The metadata of the batch, the directory of the block, and a page.
            for (long offset : new long[] {block - block % (10 * BLOCK_BYTES), block, block + 200_000}) {
                boolean isCached = offset < prefetchedOffset;
                missCount += isCached ? 0 : 1;
                ScanDetector.Range range = detector.recordRead(offset, isCached);
                if (range != null) {
                    assertThat(range.offset()).isEqualTo(Math.max(offset, prefetchedOffset));
                    prefetchedOffset = range.offset() + range.length();
                    assertThat(prefetchedOffset - offset).isLessThanOrEqualTo(ScanDetector.MAX_WINDOW_BYTES);
                }
            }
        }
        assertThat(missCount).isLessThan(15);
    }

    @Test
    void fetchesNothingForAScanOfCachedRanges() {
        for (long offset = 0; offset < 100L * BLOCK_BYTES; offset += BLOCK_BYTES) {
            assertThat(detector.recordRead(offset, true)).isNull();
        }
    }

    @Test
    void fetchesNothingForLookups() {
        Random random = new Random(1);
        for (int lookup = 0; lookup < 200; lookup++) {
            long block = random.nextLong(20_000) * BLOCK_BYTES;
            for (long offset = block; offset < block + BLOCK_BYTES; offset += BLOCK_BYTES / 4) {
                assertThat(detector.recordRead(offset, false)).isNull();
            }
        }
    }
}
