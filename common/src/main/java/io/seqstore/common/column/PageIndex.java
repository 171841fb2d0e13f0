package io.seqstore.common.column;

import io.seqstore.common.wire.WireReader;
import java.util.Arrays;

/** The adjacent pages of one sequence of values. Offsets count from the end of the block's directory. Immutable. */
final class PageIndex {
    static final PageIndex EMPTY = new PageIndex(new WireReader(new byte[1]), 0);

    private final int[] firstIndices;
    private final int[] offsets;
    private final int[] checksums;

    PageIndex(WireReader structure, int firstOffset) {
        checksums = new int[Directory.readCount(structure)];
        firstIndices = new int[checksums.length + 1];
        offsets = new int[checksums.length + 1];
        offsets[0] = firstOffset;
        for (int page = 0; page < checksums.length; page++) {
            firstIndices[page + 1] = firstIndices[page] + structure.readVarInt();
            offsets[page + 1] = offsets[page] + structure.readVarInt();
            checksums[page] = structure.readInt();
        }
    }

    int getPageCount() {
        return checksums.length;
    }

    int findPage(int valueIndex) {
        int position = Arrays.binarySearch(firstIndices, valueIndex);
        return position >= 0 ? position : -position - 2;
    }

    /** {@code page} may be the page count. */
    int getFirstIndex(int page) {
        return firstIndices[page];
    }

    int getValueCount(int page) {
        return firstIndices[page + 1] - firstIndices[page];
    }

    /** {@code page} may be the page count. */
    int getOffset(int page) {
        return offsets[page];
    }

    int getLength(int page) {
        return offsets[page + 1] - offsets[page];
    }

    int getChecksum(int page) {
        return checksums[page];
    }
}
