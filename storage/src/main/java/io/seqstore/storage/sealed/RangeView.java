package io.seqstore.storage.sealed;

import io.seqstore.columnar.EncodedRange;
import io.seqstore.columnar.FieldCursor;
import io.seqstore.columnar.RangeInput;
import io.seqstore.columnar.SourceCursor;
import io.seqstore.common.Checksums;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.wire.WireReader;
import io.seqstore.storage.view.Decoder;
import io.seqstore.storage.view.OperationView;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a sealed range. It loads and verifies pages and source blocks on use. */
public final class RangeView implements OperationView {
    private final RangeHeader header;
    private final int headerLength;
    private final RangeInput input;
    private final RangeInput sourceInput;
    private final int sourceLength;
    private final Decoder decoder;
    private final @Nullable Object cacheKey;
    private final @Nullable OperationPage[] pages;
    private @Nullable EncodedRange sources;

    /**
     * @param headerOffset the start of at least the header in {@code buffer}
     * @param input reads the whole range
     * @param cacheKey identifies the range in the cache of dictionaries; null bypasses the cache
     */
    public RangeView(byte[] buffer, int headerOffset, RangeInput input, Decoder decoder, @Nullable Object cacheKey) {
        this.input = input;
        this.decoder = decoder;
        this.cacheKey = cacheKey;
        header = RangeHeader.decodeHeader(buffer, headerOffset);
        headerLength = Batch.peekMetadataLength(buffer, headerOffset);
        pages = new OperationPage[header.pages().size()];
        int sourceOffset = headerLength + getPageOffset(pages.length);
        sourceLength = Batch.peekEncodedLength(buffer, headerOffset) - sourceOffset;
        sourceInput = (offset, target, length) -> input.readFully(sourceOffset + offset, target, length);
    }

    /** Opens the range that starts at {@code start} in {@code buffer}. */
    public static RangeView wrap(byte[] buffer, int start, Decoder decoder) {
        return new RangeView(
                buffer,
                start,
                (offset, target, length) -> System.arraycopy(buffer, start + offset, target, 0, length),
                decoder,
                null);
    }

    public RangeHeader getHeader() {
        return header;
    }

    @Override
    public long getLastSeqNo() {
        return header.lastSeqNo();
    }

    @Override
    public int getOperationCount() {
        return header.operationCount();
    }

    @Override
    public boolean isAppendOnly() {
        return header.appendOnly();
    }

    @Override
    public int findCeilingIndex(long seqNo) {
        int position = Collections.binarySearch(
                header.pages(),
                new RangeHeader.PageLocation(seqNo, 0, 0),
                Comparator.comparingLong(RangeHeader.PageLocation::firstSeqNo));
        if (position >= -1) {
            return Math.max(0, position) * OperationPage.MAX_OPERATION_COUNT;
        }
        int startIndex = (-position - 2) * OperationPage.MAX_OPERATION_COUNT;
        return startIndex
                + RangeRows.findCeilingIndex(Arrays.asList(loadPage(startIndex).operations()), seqNo);
    }

    @Override
    public Operation getOperation(int index) {
        return loadPage(index).operations()[index % OperationPage.MAX_OPERATION_COUNT];
    }

    @Override
    public long getTerm(int index) {
        return loadPage(index).terms()[index % OperationPage.MAX_OPERATION_COUNT];
    }

    @Override
    public long getMappingVersion(int index) {
        return loadPage(index).mappingVersions()[index % OperationPage.MAX_OPERATION_COUNT];
    }

    @Override
    public Source readSource(int index) {
        SourceCursor cursor = decoder.getColumnCursor().seek(openSources(), sourceInput, index);
        return new Source(cursor.getBuffer(), cursor.getOffset(), cursor.getLength());
    }

    @Override
    public int seekField(FieldCursor cursor, int index) {
        return cursor.seek(openSources(), sourceInput, index);
    }

    /** Decodes no page if every slot holds an operation. */
    @Override
    public int findOperationIndex(long seqNo) {
        if (header.lastSeqNo() - header.firstSeqNo() + 1 != header.operationCount()) {
            return OperationView.super.findOperationIndex(seqNo);
        }
        return seqNo < header.firstSeqNo() || seqNo > header.lastSeqNo() ? -1 : (int) (seqNo - header.firstSeqNo());
    }

    private EncodedRange openSources() {
        if (sources == null) {
            sources = cacheKey == null
                    ? EncodedRange.open(sourceInput, sourceLength)
                    : decoder.openRange(cacheKey, () -> EncodedRange.open(sourceInput, sourceLength));
        }
        return sources;
    }

    private OperationPage loadPage(int operationIndex) {
        int pageIndex = Objects.checkIndex(operationIndex, getOperationCount()) / OperationPage.MAX_OPERATION_COUNT;
        OperationPage page = pages[pageIndex];
        if (page == null) {
            RangeHeader.PageLocation location = header.pages().get(pageIndex);
            byte[] bytes = new byte[location.endOffset() - getPageOffset(pageIndex)];
            input.readFully(headerLength + getPageOffset(pageIndex), bytes, bytes.length);
            Checksums.verifyCrc32c(bytes, 0, bytes.length, location.checksum(), "page of a sealed range");
            page = OperationPage.readPage(new WireReader(bytes), location.firstSeqNo());
            pages[pageIndex] = page;
        }
        return page;
    }

    private int getPageOffset(int pageIndex) {
        return pageIndex == 0 ? 0 : header.pages().get(pageIndex - 1).endOffset();
    }
}
