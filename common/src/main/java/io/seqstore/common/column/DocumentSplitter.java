package io.seqstore.common.column;

import java.util.Arrays;

/** Copies sources and splits them. It accepts any bytes: a source that is no JSON object gets no slots. Not thread-safe. */
public final class DocumentSplitter {
    private final FragmentMatcher matcher;
    private byte[] bytes;
    private int length;

    /** @param expectedBytes an estimate of the total length of the sources */
    public DocumentSplitter(int expectedBytes) {
        matcher = new FragmentMatcher(/* isLineDelimited= */ false, expectedBytes, Integer.MAX_VALUE);
        bytes = new byte[expectedBytes + ByteStrings.PADDING_BYTES];
    }

    /** The source becomes the next row. */
    public void addSource(byte[] source, int offset, int sourceLength) {
        int start = length;
        length = Math.addExact(start, sourceLength);
        if (bytes.length - length < ByteStrings.PADDING_BYTES) {
            bytes = Arrays.copyOf(bytes, Math.max(length + ByteStrings.PADDING_BYTES, 2 * bytes.length));
        }
        System.arraycopy(source, offset, bytes, start, sourceLength);
        if (matcher.addDocument(bytes, start, length, /* isNewFragmentPermitted= */ true) < 0) {
            matcher.addLiteralRow(bytes, start, length);
        }
    }

    public int getRowCount() {
        return matcher.getRowCount();
    }

    public int getSourceBytes() {
        return length;
    }

    /** See {@link SplitSources#hasRepeatedFields(long)}. */
    public boolean hasRepeatedFields(int sourceBytes) {
        return matcher.hasRepeatedFields(sourceBytes);
    }

    /** Returns the rows so far. Later rows do not change the result. */
    public SplitSources build() {
        return matcher.build();
    }

    /** Returns the table of {@link #build}. */
    public ColumnTable buildTable() {
        return build().buildTable();
    }
}
