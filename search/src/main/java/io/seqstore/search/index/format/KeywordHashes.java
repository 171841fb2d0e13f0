package io.seqstore.search.index.format;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.automaton.ByteRunAutomaton;

/**
 * Reads a hashed keyword field. In place of terms, it has {@code hash * segmentDocumentCount + document} for each value, and
 * the sets of the bytes that its values start with and contain. The values are only in the sources. A field with a
 * {@linkplain FieldEntry#hasTextParent text parent} has no list: the tokens of a value find its documents.
 */
public final class KeywordHashes {
    /** A segment of a million documents has a false candidate for one in 270 lookups. */
    static final int HASH_BITS = 28;

    static final int BYTE_VALUE_COUNT = 256;

    private final SegmentData segment;
    private final FieldEntry.Hashes hashes;
    private final int segmentDocumentCount;

    public KeywordHashes(SegmentData segment, FieldEntry field) {
        this.segment = segment;
        hashes = Objects.requireNonNull(field.hashes());
        segmentDocumentCount = hashes.segmentDocumentCount();
    }

    public static int computeHash(byte[] bytes, int offset, int length) {
        return StringHelper.murmurhash3_x86_32(bytes, offset, length, 0) >>> (Integer.SIZE - HASH_BITS);
    }

    /** Returns the ascending documents whose value has the hash of {@code term}. The field must have no text parent. */
    public int[] findCandidates(BytesRef term) {
        return new SortedListCursor(segment, hashes.list())
                .findMembers(computeHash(term.bytes, term.offset, term.length), HASH_BITS, segmentDocumentCount);
    }

    /** Returns false if {@code automaton} accepts no string of the bytes that the values have. */
    public boolean mayMatch(ByteRunAutomaton automaton) {
        BitSet bytes = readByteSets();
        BitSet start = new BitSet();
        start.set(0);
        BitSet states = new BitSet();
        for (byte first : listBytes(bytes, 0)) {
            states.or(AutomatonStates.followByte(automaton, start, first));
        }
        states.or(AutomatonStates.followRun(automaton, states, listBytes(bytes, BYTE_VALUE_COUNT)));
        return automaton.isAccept(0) || states.stream().anyMatch(automaton::isAccept);
    }

    private static byte[] listBytes(BitSet sets, int firstBit) {
        BytesRefBuilder members = new BytesRefBuilder();
        sets.get(firstBit, firstBit + BYTE_VALUE_COUNT).stream().forEach(member -> members.append((byte) member));
        return Arrays.copyOf(members.bytes(), members.length());
    }

    /** Adds the hashes of the live documents to {@code writer}. */
    void copyHashes(DocumentMap documentMap, HashedKeywordWriter writer) {
        writer.addByteSets(readByteSets());
        SortedListCursor cursor = new SortedListCursor(segment, hashes.list());
        for (long entry = cursor.advance(0); entry != SortedListCursor.END; entry = cursor.readNextValue()) {
            long hash = entry / segmentDocumentCount;
            int document = documentMap.mapDocument((int) (entry - hash * segmentDocumentCount));
            if (document >= 0) {
                writer.addHash((int) hash, document);
            }
        }
    }

    /** The first bytes have the bits below 256, and all bytes the bits from there. */
    private BitSet readByteSets() {
        byte[] bits = new byte[2 * BYTE_VALUE_COUNT / Byte.SIZE];
        segment.prefetchRange(hashes.byteSetsOffset(), bits.length);
        segment.data.copyBytes(hashes.byteSetsOffset(), bits, 0, bits.length);
        return BitSet.valueOf(bits);
    }
}
