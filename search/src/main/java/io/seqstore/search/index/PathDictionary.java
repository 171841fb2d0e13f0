package io.seqstore.search.index;

import io.seqstore.common.Cancellation;
import io.seqstore.search.index.segment.IndexLeaf;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.KeyedFields;
import io.seqstore.search.mapping.RuleRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** The terms of one of the {@link KeyedFields} in some segments, those of deleted documents included. */
record PathDictionary(List<IndexLeaf> segments, FieldMapping field) {
    static PathDictionary ofUndecidedObjects(List<IndexLeaf> segments) {
        return new PathDictionary(segments, KeyedFields.UNDECIDED_OBJECTS);
    }

    static PathDictionary ofFlattenedKeys(List<IndexLeaf> segments) {
        return new PathDictionary(segments, KeyedFields.FLATTENED_PATHS);
    }

    static PathDictionary ofUntypedPaths(List<IndexLeaf> segments) {
        return new PathDictionary(segments, KeyedFields.UNTYPED_PATHS);
    }

    boolean hasPath(String path) {
        BytesRef term = new BytesRef(path);
        return searchTerms(term, (_, terms) -> terms.term().equals(term));
    }

    boolean hasPrefix(String prefix) {
        BytesRef start = new BytesRef(prefix);
        return searchTerms(start, (_, terms) -> StringHelper.startsWith(terms.term(), start));
    }

    /** Returns whether a live document has a term with {@code prefix}. */
    boolean hasLiveDocument(BytesRef prefix) {
        return hasDocument(prefix, term -> StringHelper.startsWith(term, prefix), IndexLeaf::getLiveDocs);
    }

    /** As {@link #hasLiveDocument(BytesRef)}, for the documents that were written in {@code ranges}. */
    boolean hasLiveDocument(BytesRef prefix, List<RuleRange> ranges) {
        List<IndexLeaf> candidates = segments.stream()
                .filter(segment -> ranges.stream().anyMatch(range -> DocumentVersions.mayHaveDocuments(segment, range)))
                .toList();
        return new PathDictionary(candidates, field)
                .hasDocument(
                        prefix,
                        term -> StringHelper.startsWith(term, prefix),
                        segment -> DocumentVersions.selectLiveDocuments(segment, ranges));
    }

    boolean hasLivePath(String path) {
        BytesRef term = new BytesRef(path);
        return hasDocument(term, term::equals, IndexLeaf::getLiveDocs);
    }

    /** Visits the consecutive terms from {@code start} that {@code filter} accepts. */
    private boolean hasDocument(
            BytesRef start, Predicate<BytesRef> filter, Function<IndexLeaf, @Nullable Bits> selector) {
        return searchTerms(start, (segment, terms) -> {
            Bits liveDocuments = selector.apply(segment);
            for (BytesRef term = terms.term(); term != null && filter.test(term); term = terms.next()) {
                Cancellation.recordWork(terms.docFreq());
                PostingsEnum postings = terms.postings(null, PostingsEnum.NONE);
                while (postings.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
                    if (liveDocuments == null || liveDocuments.get(postings.docID())) {
                        return true;
                    }
                }
            }
            return false;
        });
    }

    /** Passes each path with {@code prefix}, once per segment that has it, until {@code predicate} accepts one. */
    boolean anyPathMatches(String prefix, Predicate<String> predicate) {
        BytesRef start = new BytesRef(prefix);
        return searchTerms(start, (_, terms) -> {
            for (BytesRef term = terms.term();
                    term != null && StringHelper.startsWith(term, start);
                    term = terms.next()) {
                if (predicate.test(term.utf8ToString())) {
                    return true;
                }
            }
            return false;
        });
    }

    void forEachPath(String prefix, Consumer<String> consumer) {
        var _ = anyPathMatches(prefix, path -> {
            consumer.accept(path);
            return false;
        });
    }

    /** Returns the first live document of {@code segment} for each untyped path that {@code filter} accepts. */
    static BitSet findFirstDocuments(IndexLeaf segment, Predicate<String> filter) {
        BitSet documents = new BitSet();
        Bits liveDocuments = segment.getLiveDocs();
        var _ = ofUntypedPaths(List.of(segment)).searchTerms(new BytesRef(), (_, terms) -> {
            for (BytesRef term = terms.term(); term != null; term = terms.next()) {
                if (filter.test(term.utf8ToString())) {
                    PostingsEnum postings = terms.postings(null, PostingsEnum.NONE);
                    while (postings.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
                        if (liveDocuments == null || liveDocuments.get(postings.docID())) {
                            documents.set(postings.docID());
                            break;
                        }
                    }
                }
            }
            return false;
        });
        return documents;
    }

    private interface TermsPredicate {
        boolean test(IndexLeaf segment, TermsEnum terms) throws IOException;
    }

    /** Returns whether {@code predicate} accepts the terms of some segment, positioned at or after {@code start}. */
    private boolean searchTerms(BytesRef start, TermsPredicate predicate) {
        String name = field.getIndexedName();
        try {
            for (IndexLeaf segment : segments) {
                Terms terms = segment.terms(name);
                TermsEnum iterator = terms == null ? TermsEnum.EMPTY : terms.iterator();
                if (iterator.seekCeil(start) != TermsEnum.SeekStatus.END && predicate.test(segment, iterator)) {
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
