package io.seqstore.common.column;

import io.seqstore.common.column.ColumnBlock.StoredPage;
import io.seqstore.common.column.Directory.ColumnLayout;
import java.util.List;

/** The current page of a column of {@link ValueEncoding#NUMBER}. A scan loads its pages in joined ranges. Not thread-safe. */
public final class NumberCursor {
    /** They hold any 1,024 consecutive values. */
    private static final int LOOKUP_PAGE_COUNT = 3;

    /** Bounds the heap of a cursor, to about 128 KiB. */
    private static final int SCAN_PAGE_COUNT = 32;

    private final ColumnBlock block;
    private final ColumnLayout layout;
    private List<StoredPage> loadedPages = List.of();
    private int firstLoadedPage;
    private Column page = Column.ofCount(0);
    private int startIndex;
    private int endIndex;

    NumberCursor(ColumnBlock block, ColumnLayout layout) {
        this.block = block;
        this.layout = layout;
    }

    /** Returns the page of a value, which is valid until the next call. */
    public Column moveToValue(int valueIndex) {
        if (valueIndex < startIndex || valueIndex >= endIndex) {
            decodePage(layout.integerPages.findPage(valueIndex));
        }
        return page;
    }

    /** Returns the index in the column of the first value of the current page. */
    public int getStartIndex() {
        return startIndex;
    }

    public int getEndIndex() {
        return endIndex;
    }

    private void decodePage(int pageNumber) {
        PageIndex pages = layout.integerPages;
        int skippedCount = pageNumber - firstLoadedPage - loadedPages.size();
        if (pageNumber < firstLoadedPage || skippedCount >= 0) {
            boolean isScan = !loadedPages.isEmpty() && skippedCount >= 0 && skippedCount <= LOOKUP_PAGE_COUNT;
            int endPage = Math.min(pages.getPageCount(), pageNumber + (isScan ? SCAN_PAGE_COUNT : LOOKUP_PAGE_COUNT));
            loadedPages = block.loadPages(pages, pageNumber, endPage);
            firstLoadedPage = pageNumber;
        }
        endIndex = 0;
        page = block.decodeNumbers(layout, List.of(loadedPages.get(pageNumber - firstLoadedPage)), page.getNumbers());
        startIndex = pages.getFirstIndex(pageNumber);
        endIndex = pages.getFirstIndex(pageNumber + 1);
    }
}
