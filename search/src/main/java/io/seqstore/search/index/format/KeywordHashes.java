package io.seqstore.search.index.format;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.automaton.ByteRunAutomaton;

/**
 * Reads a hashed keyword field. In place of terms, it has {@code hash * groupCount + group} for each of its {@link HashGroups}, and
 * the sets of the bytes that its values start with and contain. The values are only in the sources. A field with a
 * {@linkplain FieldEntry#hasTextParent text parent} has no list: the tokens of a value find its documents.
 */
public final class KeywordHashes {
    /** An absent value has one false candidate per 16 million documents. */
    static final int HASH_BITS = 24;

    private static final Hasher64 HASHER = Hashing.wyhashFinal4();

    static final int BYTE_VALUE_COUNT = 256;

    private final SegmentData segment;
    private final FieldEntry.Hashes hashes;
    private final int groupCount;

    public KeywordHashes(SegmentData segment, FieldEntry field) {
        this.segment = segment;
        hashes = Objects.requireNonNull(field.hashes());
        groupCount = HashGroups.countGroups(hashes.segmentDocumentCount());
    }

    public static int computeHash(byte[] bytes, int offset, int length) {
        return (int) (HASHER.hashBytesToLong(bytes, offset, length) >>> (Long.SIZE - HASH_BITS));
    }

    /** Returns the ascending documents of the groups that have the hash of {@code term}. The field must have no text parent. */
    public int[] findCandidates(BytesRef term) {
        int[] groups = new SortedListCursor(segment, hashes.list())
                .findMembers(computeHash(term.bytes, term.offset, term.length), HASH_BITS, groupCount);
        return HashGroups.listDocuments(groups, hashes.groupLength(), hashes.segmentDocumentCount());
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

    /** Adds the hashes to {@code writer}, in whose segment the documents start at {@code base}. A list must have no deleted document. */
    void copyHashes(int base, HashedKeywordWriter writer) {
        writer.addInput(readByteSets(), HashGroups.getShiftedLength(hashes.groupLength(), base));
        SortedListCursor cursor = new SortedListCursor(segment, hashes.list());
        for (long entry = cursor.advance(0); entry != SortedListCursor.END; entry = cursor.readNextValue()) {
            long hash = entry / groupCount;
            writer.addHash((int) hash, base + ((int) (entry - hash * groupCount) << HashGroups.GROUP_SHIFT));
        }
    }

    /** The first bytes have the bits below 256, and all bytes the bits from there. */
    private BitSet readByteSets() {
        byte[] bits = new byte[2 * BYTE_VALUE_COUNT / Byte.SIZE];
        segment.verifyRange(hashes.byteSetsOffset(), bits.length);
        segment.data.copyBytes(hashes.byteSetsOffset(), bits, 0, bits.length);
        return BitSet.valueOf(bits);
    }
}
