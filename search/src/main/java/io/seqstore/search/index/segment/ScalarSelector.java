package io.seqstore.search.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.KeywordHashes;
import io.seqstore.search.index.format.TermCursor;
import io.seqstore.search.index.format.TokenHashes;
import io.seqstore.search.mapping.NumericStrings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;

/**
 * Tells from the index which of a document's scalars at one path a hashed field has. Release 0.4.0, whose segments remain in use,
 * also hashed fields that refuse some of them, such as a string past {@code ignore_above} or the number beside a variant.
 */
final class ScalarSelector {
    private record Token(BytesRef term, int position) {}

    /**
     * How well the index supports the scalar at {@code index}.
     *
     * @param isPossible whether the document has a posting, or its group a hash, for each token
     */
    private record Evidence(int index, boolean isPossible, int postingCount, boolean isNumber, int tokenCount) {}

    /** Only the indexed scalar accounts for all postings of its document. A hash can be that of a neighbor, and no variant takes a number as text. */
    private static final Comparator<Evidence> STRENGTH = Comparator.comparing(Evidence::isPossible)
            .thenComparingInt(Evidence::postingCount)
            .thenComparing(evidence -> !evidence.isNumber)
            .thenComparingInt(Evidence::tokenCount);

    private final SourceColumn column;
    private final int document;

    ScalarSelector(SourceColumn column, int document) {
        this.column = column;
        this.document = document;
    }

    /** Returns the index of the field's value among the {@code values} in {@code [start, end)}. */
    int selectScalar(ValueList values, int start, int end) {
        return IntStream.range(start, end)
                .mapToObj(index -> collectEvidence(index, values.getValue(index)))
                .max(STRENGTH)
                .orElseThrow()
                .index;
    }

    private Evidence collectEvidence(int index, BytesRef value) {
        FieldEntry field = column.field;
        boolean isNumber = NumericStrings.isDecimal(new String(value.bytes, value.offset, value.length, UTF_8));
        if (field.hashes() != null && !field.hasTextParent()) {
            int[] candidates = new KeywordHashes(column.leaf.segment.data, field).findCandidates(value);
            return new Evidence(index, Arrays.binarySearch(candidates, document) >= 0, 0, isNumber, 0);
        }
        FieldEntry text = field.hasTextParent() ? column.getTextParent() : field;
        List<Token> tokens = listTokens(value);
        int postingCount = 0;
        for (Token token : tokens) {
            if (hasPosting(text, token)) {
                postingCount++;
            } else if (!hasHash(text, token.term)) {
                return new Evidence(index, false, postingCount, isNumber, tokens.size());
            }
        }
        return new Evidence(index, true, postingCount, isNumber, tokens.size());
    }

    private boolean hasPosting(FieldEntry text, Token token) {
        try {
            TermCursor terms = new TermCursor(column.leaf.segment.data, text);
            if (!terms.seekExact(token.term)) {
                return false;
            }
            PostingsEnum postings = terms.postings(null, PostingsEnum.POSITIONS);
            for (int remaining = postings.advance(document) == document ? postings.freq() : 0;
                    remaining > 0;
                    remaining--) {
                if (postings.nextPosition() == token.position) {
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean hasHash(FieldEntry text, BytesRef term) {
        if (text.hashedTokens() == null) {
            return false;
        }
        TokenHashes hashes = new TokenHashes(column.leaf.segment.data, text);
        return Arrays.binarySearch(hashes.listDocuments(hashes.findGroups(term)), document) >= 0;
    }

    private static List<Token> listTokens(BytesRef value) {
        List<Token> tokens = new ArrayList<>();
        HashedText.scanTokens(
                ValueList.of(value), (_, position, term) -> tokens.add(new Token(BytesRef.deepCopyOf(term), position)));
        return tokens;
    }
}
