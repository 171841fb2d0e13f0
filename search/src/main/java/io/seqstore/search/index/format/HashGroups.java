package io.seqstore.search.index.format;

import com.carrotsearch.hppc.IntArrayList;

/** The groups of consecutive documents that a list of hashes names. A reader finds the value with the hash in their sources. */
final class HashGroups {
    /** A group takes about as long to verify as its page of the sources takes to decode. */
    static final int GROUP_SHIFT = 7;

    /** The documents that a group of a new segment covers. */
    static final int INITIAL_LENGTH = 1 << GROUP_SHIFT;

    private HashGroups() {}

    static int countGroups(int segmentDocumentCount) {
        return Math.ceilDiv(segmentDocumentCount, INITIAL_LENGTH);
    }

    /** Returns the length that covers the groups of a merge input whose documents start at {@code base}. */
    static int getShiftedLength(int groupLength, int base) {
        return groupLength + base % INITIAL_LENGTH;
    }

    /** Returns the ascending documents of the ascending {@code groups}. */
    static int[] listDocuments(int[] groups, int groupLength, int segmentDocumentCount) {
        IntArrayList documents = new IntArrayList();
        int document = 0;
        for (int group : groups) {
            int end = Math.min(segmentDocumentCount, (group << GROUP_SHIFT) + groupLength);
            for (document = Math.max(document, group << GROUP_SHIFT); document < end; document++) {
                documents.add(document);
            }
        }
        return documents.toArray();
    }
}
