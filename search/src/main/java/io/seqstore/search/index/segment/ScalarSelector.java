package io.seqstore.search.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.KeywordHashes;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.search.index.format.TermCursor;
import io.seqstore.search.index.format.TokenHashes;
import io.seqstore.search.mapping.NumericStrings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * Tells from the index which of a document's scalars at one path a hashed field has. Release 0.4.0, whose segments remain in use,
 * also hashed fields that refuse some of them, such as a string past {@code ignore_above} or the number beside a variant.
 */
final class ScalarSelector {
    private record Token(BytesRef term, int position) {}

    /** A keyword or token, and the ascending documents of the groups that have its hash. */
    @SuppressWarnings("ArrayRecordComponent")
    private record HashedTerm(BytesRef term, int[] documents) {}

    /** What the index has of the scalar at {@code index}. */
    private record Evidence(int index, int postingCount, List<HashedTerm> hashedTerms, boolean isNumber) {}

    private final SourceColumn column;
    private final int document;

    /** Null for a keyword with hashes of its own. */
    private final @Nullable FieldEntry text;

    private @Nullable Set<BytesRef> mappedValues;

    ScalarSelector(SourceColumn column, int document) {
        this.column = column;
        this.document = document;
        FieldEntry field = column.field;
        text = field.hasTextParent() ? column.getTextParent() : field.hashes() == null ? field : null;
    }

    /**
     * Returns the index of the field's value among the {@code values} in {@code [start, end)}. Only that scalar accounts for all postings
     * of its document, is accepted by the mapping of its operation, and accounts for the hashes that no neighbor accounts for. A number
     * is the least likely to be in a variant for strings.
     */
    int selectScalar(ValueList values, int start, int end) {
        Set<BytesRef> distinctValues = new HashSet<>();
        return IntStream.range(start, end)
                .filter(index -> distinctValues.add(values.getValue(index)))
                .mapToObj(index -> collectEvidence(index, values.getValue(index)))
                .filter(Objects::nonNull)
                .max(Comparator.comparingInt(Evidence::postingCount)
                        .thenComparing(evidence -> isMapped(values.getValue(evidence.index)))
                        .thenComparingLong(evidence -> evidence.hashedTerms.stream()
                                .filter(hashed -> !occursInNeighbor(hashed))
                                .count())
                        .thenComparing(evidence -> !evidence.isNumber)
                        .thenComparingInt(evidence -> evidence.hashedTerms.size()))
                .orElseThrow(() -> new IllegalStateException("the index has none of the scalars of document=" + document
                        + " at path=" + column.field.getSourcePath()))
                .index;
    }

    /** Returns null if the index lacks a part of {@code value}. */
    private @Nullable Evidence collectEvidence(int index, BytesRef value) {
        List<Token> tokens = text == null ? List.of(new Token(value, 0)) : listTokens(value);
        List<HashedTerm> hashedTerms = new ArrayList<>();
        for (Token token : tokens) {
            if (text == null || !hasPosting(text, token)) {
                int[] candidates = findCandidates(token.term);
                if (Arrays.binarySearch(candidates, document) < 0) {
                    return null;
                }
                hashedTerms.add(new HashedTerm(token.term, candidates));
            }
        }
        boolean isNumber = NumericStrings.isDecimal(new String(value.bytes, value.offset, value.length, UTF_8));
        return new Evidence(index, tokens.size() - hashedTerms.size(), hashedTerms, isNumber);
    }

    /** It parses the whole source, so it only breaks ties. */
    private boolean isMapped(BytesRef value) {
        if (mappedValues == null) {
            long seqNo = column.leaf.readSeqNos(new int[] {document})[0];
            mappedValues = column.leaf.segment.directory.readIndexedValues(seqNo, column.field.name());
        }
        return mappedValues.contains(value);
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

    private int[] findCandidates(BytesRef term) {
        SegmentData data = column.leaf.segment.data;
        if (text == null) {
            return new KeywordHashes(data, column.field).findCandidates(term);
        }
        TokenHashes hashes = text.hashedTokens() == null ? null : new TokenHashes(data, text);
        return hashes == null ? IntsRef.EMPTY_INTS : hashes.listDocuments(hashes.findGroups(term));
    }

    /** It reads the sources of whole groups, so it only breaks ties. */
    private boolean occursInNeighbor(HashedTerm hashed) {
        long[] seqNos = column.leaf.readSeqNos(Arrays.stream(hashed.documents)
                .filter(other -> other != document)
                .toArray());
        SourcePathReader sources = column.openSources();
        for (int start = 0; start < seqNos.length; ) {
            start = sources.readValues(seqNos, start);
            for (int index = 0; index < sources.values.count; index++) {
                BytesRef value = sources.values.getValue(index);
                if (text == null
                        ? value.bytesEquals(hashed.term)
                        : listTokens(value).stream().anyMatch(token -> token.term.bytesEquals(hashed.term))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static List<Token> listTokens(BytesRef value) {
        List<Token> tokens = new ArrayList<>();
        HashedText.scanTokens(
                ValueList.of(value), (_, position, term) -> tokens.add(new Token(BytesRef.deepCopyOf(term), position)));
        return tokens;
    }
}
