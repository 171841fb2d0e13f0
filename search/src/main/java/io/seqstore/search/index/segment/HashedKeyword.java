package io.seqstore.search.index.segment;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.common.Cancellation;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.KeywordHashes;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.search.index.format.TermCursor;
import io.seqstore.search.index.format.TermSetMatcher;
import io.seqstore.search.index.format.TokenHashes;
import io.seqstore.search.index.format.TokenShapes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.ConjunctionUtils;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Finds the documents of a hashed keyword field by their values. Not thread-safe. */
final class HashedKeyword {
    /** Further tokens of a value rarely exclude a candidate. */
    private static final int MAX_TOKEN_COUNT = 32;

    /** Verifying this many candidates takes about as long as looking up another token. */
    private static final int MAX_UNFILTERED_COUNT = 256;

    /** Adjacent letters and digits are in one token, unless the analyzer has split it at its limit. No such token is hashed. */
    private static final int MIN_SPLIT_TOKEN_BYTES = TermCursor.MAX_UNSPLIT_TERM_BYTES + 1;

    /** Long tokens with digits are the most selective. */
    private static final Comparator<BytesRef> TOKEN_ORDER = Comparator.<BytesRef, Boolean>comparing(
                    token -> !TokenShapes.hasDigit(token.bytes, token.offset, token.length))
            .thenComparingInt(token -> -token.length)
            .thenComparing(Comparator.naturalOrder());

    final SourceColumn column;
    final KeywordHashes hashes;

    HashedKeyword(SegmentLeaf leaf, FieldEntry field) {
        column = new SourceColumn(leaf, field);
        hashes = new KeywordHashes(leaf.segment.data, field);
    }

    /** Returns the ascending documents with one of {@code terms}. Like postings, they can include deleted documents. */
    int[] findDocuments(Set<BytesRef> terms) throws IOException {
        DocIdSetBuilder candidates = new DocIdSetBuilder(column.leaf.maxDoc());
        for (BytesRef term : terms) {
            Cancellation.recordWork(term.length);
            candidates.add(
                    column.field.hasTextParent()
                            ? matchTokens(term)
                            : column.createIterator(hashes.findCandidates(term)));
        }
        IntArrayList documents = new IntArrayList();
        column.readValues(listDocuments(candidates.build().iterator()), values -> {
            for (int index = 0; index < values.count; index++) {
                if (terms.contains(values.getValue(index))) {
                    documents.add(values.owners[index]);
                }
            }
        });
        return documents.toArray();
    }

    private static int[] listDocuments(DocIdSetIterator iterator) throws IOException {
        IntArrayList documents = new IntArrayList();
        while (iterator.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            documents.add(iterator.docID());
        }
        return documents.toArray();
    }

    /** Returns a superset of the documents whose value contains {@code required}, or null if the text parent cannot tell. */
    @Nullable
    FixedBitSet findContainers(RequiredText required) throws IOException {
        RequiredText word = required.findLongestWord();
        if (word == null || !column.field.hasTextParent()) {
            return null;
        }
        SegmentData data = column.leaf.segment.data;
        FieldEntry text = column.getTextParent();
        FixedBitSet documents = text.hashedTokens() == null
                ? new FixedBitSet(column.leaf.maxDoc())
                : new TokenHashes(data, text).findCandidates(word.getShapeMatcher());
        if (documents == null) {
            return null;
        }
        TermSetMatcher matcher = new TermSetMatcher(data, text, column.leaf.maxDoc());
        TermCursor terms = new TermCursor(data, text);
        terms.requireLetters(word.getLetters());
        for (BytesRef term; (term = terms.next()) != null; ) {
            Cancellation.recordWork(term.length);
            if (term.length >= MIN_SPLIT_TOKEN_BYTES
                    || word.occursIn(term.bytes, term.offset, term.offset + term.length)) {
                matcher.addTerm(terms);
            }
        }
        documents.or(matcher.createIterator());
        return documents;
    }

    /** Returns the documents whose text parent may have all tokens of {@code value}. */
    private DocIdSetIterator matchTokens(BytesRef value) throws IOException {
        FieldEntry text = column.getTextParent();
        List<DocIdSetIterator> iterators = new ArrayList<>();
        for (BytesRef token : listTokens(value)) {
            DocIdSetIterator candidates = findCandidates(text, token);
            iterators.add(candidates);
            if (candidates.cost() <= MAX_UNFILTERED_COUNT) {
                break;
            }
        }
        return switch (iterators.size()) {
            case 0 -> matchEmptyTexts(text);
            case 1 -> iterators.getFirst();
            default -> ConjunctionUtils.intersectIterators(iterators);
        };
    }

    private DocIdSetIterator findCandidates(FieldEntry text, BytesRef token) throws IOException {
        SegmentData data = column.leaf.segment.data;
        TermCursor terms = new TermCursor(data, text);
        DocIdSetIterator postings =
                terms.seekExact(token) ? terms.postings(null, PostingsEnum.NONE) : DocIdSetIterator.empty();
        TokenHashes tokens = text.hashedTokens() == null ? null : new TokenHashes(data, text);
        int[] documents = tokens == null ? IntsRef.EMPTY_INTS : tokens.listDocuments(tokens.findGroups(token));
        if (documents.length == 0) {
            return postings;
        }
        DocIdSetBuilder union = new DocIdSetBuilder(column.leaf.maxDoc());
        union.add(postings);
        union.add(column.createIterator(documents));
        return union.build().iterator();
    }

    private DocIdSetIterator matchEmptyTexts(FieldEntry text) {
        NumericDocValues norms = DocValuesAdapters.createNorms(column.leaf.segment.data, text);
        return TwoPhaseIterator.asDocIdSetIterator(new TwoPhaseIterator(norms) {
            @Override
            public boolean matches() throws IOException {
                return norms.longValue() == 0;
            }

            @Override
            public float matchCost() {
                return 1;
            }
        });
    }

    private static List<BytesRef> listTokens(BytesRef value) {

        Set<BytesRef> tokens = new TreeSet<>(TOKEN_ORDER);
        HashedText.scanTokens(ValueList.of(value), (_, _, token) -> tokens.add(BytesRef.deepCopyOf(token)));
        return tokens.stream().limit(MAX_TOKEN_COUNT).toList();
    }
}
