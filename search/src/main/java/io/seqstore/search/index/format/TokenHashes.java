package io.seqstore.search.index.format;

import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * Reads the hashed tokens of a text field: {@code hash * groupCount + group} for each group of documents that has one, and their
 * {@link TokenShapes}. The tokens are only in the sources. After a merge, a term can have both postings and hashed occurrences.
 */
public final class TokenHashes {
    /** With two hashed tokens per document, an absent token has one false group per 8 million documents. */
    static final int HASH_BITS = 24;

    private final SegmentData segment;
    private final FieldEntry.HashedTokens tokens;

    public TokenHashes(SegmentData segment, FieldEntry field) {
        this.segment = segment;
        tokens = Objects.requireNonNull(field.hashedTokens());
    }

    public static int computeHash(byte[] bytes, int offset, int length) {
        return KeywordHashes.computeHash(bytes, offset, length) >>> (KeywordHashes.HASH_BITS - HASH_BITS);
    }

    /** Returns the ascending groups that may have hashed occurrences of {@code term}. */
    public int[] findGroups(BytesRef term) {
        return TokenShapes.hasDigit(term.bytes, term.offset, term.length) ? findHash(term) : IntsRef.EMPTY_INTS;
    }

    /** Returns the ascending documents of the ascending {@code groups}. */
    public int[] listDocuments(int[] groups) {
        return HashGroups.listDocuments(groups, tokens.groupLength(), tokens.segmentDocumentCount());
    }

    /** Returns the documents that may have a hashed token that {@code pattern} matches, or null if any may. */
    public @Nullable FixedBitSet findCandidates(ShapeMatcher pattern) {
        Set<String> grams = new HashSet<>();
        for (BytesRef shape : readShapes()) {
            Set<String> required = pattern.findRequiredGrams(shape);
            if (required == null) {
                return null;
            }
            grams.addAll(required);
        }
        FixedBitSet documents = new FixedBitSet(tokens.segmentDocumentCount());
        for (String gram : grams) {
            Arrays.stream(listDocuments(findHash(new BytesRef(gram)))).forEach(documents::set);
        }
        return documents;
    }

    private int[] findHash(BytesRef text) {
        return openList().findMembers(computeHash(text.bytes, text.offset, text.length), HASH_BITS, getGroupCount());
    }

    int getGroupCount() {
        return HashGroups.countGroups(tokens.segmentDocumentCount());
    }

    SortedListCursor openList() {
        return new SortedListCursor(segment, tokens.list());
    }

    List<BytesRef> readShapes() {
        WireWriter bytes = new WireWriter(tokens.shapesLength());
        segment.copyBytes(tokens.shapesOffset(), tokens.shapesLength(), bytes);
        return bytes.toReader().readList(reader -> new BytesRef(reader.readByteArray()));
    }
}
