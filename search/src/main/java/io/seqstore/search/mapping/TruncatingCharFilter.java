package io.seqstore.search.mapping;

import java.io.IOException;
import java.io.Reader;
import org.apache.lucene.analysis.CharFilter;

/** Ends its input after a number of characters. */
final class TruncatingCharFilter extends CharFilter {
    private long remainingLength;

    TruncatingCharFilter(Reader input, long maxLength) {
        super(input);
        remainingLength = maxLength;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int readLength =
                remainingLength == 0 ? -1 : input.read(buffer, offset, (int) Math.min(length, remainingLength));
        remainingLength -= Math.max(0, readLength);
        return readLength;
    }

    @Override
    protected int correct(int offset) {
        return offset;
    }
}
