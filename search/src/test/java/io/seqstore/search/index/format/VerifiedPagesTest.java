package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.SegmentData.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class VerifiedPagesTest {
    private static final int CAPACITY_PAGE_COUNT = (int) (VerifiedPages.CAPACITY_BYTES / PAGE_BYTES);
    private static final int RELOAD_PAGE_COUNT = (int) (VerifiedPages.RELOAD_CAPACITY_BYTES / PAGE_BYTES);
    private static final int PAGE_COUNT = 2 * (CAPACITY_PAGE_COUNT + RELOAD_PAGE_COUNT);

    private int loadCount;
    private final VerifiedPages pages = new VerifiedPages(PAGE_COUNT * PAGE_BYTES, pageNumber -> {
        loadCount++;
        byte[] page = new byte[PAGE_BYTES];
        page[0] = (byte) pageNumber;
        return page;
    });

    @AfterEach
    void dropPages() {
        pages.dropPages();
    }

    @Test
    void keepsPagesThatRandomReadsLoadAgain() {
        int usedPageCount = 2 * CAPACITY_PAGE_COUNT;
        new Random(1).ints(50L * usedPageCount, 0, usedPageCount).forEach(this::readPage);
        assertThat(loadCount).isLessThan(6 * usedPageCount);
    }

    @Test
    void keepsOnlyTheCapacityOfEachScan() {
        for (int searchIndex = 0; searchIndex < 2; searchIndex++) {
            pages.dropPages();
            scanPages(CAPACITY_PAGE_COUNT);
        }
    }

    @Test
    void limitsReloadedPages() {
        scanPages(CAPACITY_PAGE_COUNT);
        scanPages(CAPACITY_PAGE_COUNT + RELOAD_PAGE_COUNT);
    }

    private void scanPages(int maxLoadedCount) {
        for (int pageNumber = 0; pageNumber < PAGE_COUNT; pageNumber++) {
            readPage(pageNumber);
            if (pageNumber % 256 == 0) {
                assertThat(IntStream.range(0, PAGE_COUNT)
                                .filter(pages::isLoaded)
                                .count())
                        .isLessThanOrEqualTo(maxLoadedCount);
            }
        }
    }

    private void readPage(int pageNumber) {
        assertThat(pages.getByte(pageNumber * PAGE_BYTES)).isEqualTo((byte) pageNumber);
    }
}
