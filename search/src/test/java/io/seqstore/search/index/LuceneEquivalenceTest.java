package io.seqstore.search.index;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.seqstore.search.index.document.OperationParser;
import io.seqstore.search.index.document.TypeSelector;
import io.seqstore.search.index.segment.ExactPhraseQuery;
import io.seqstore.search.index.tail.TailLeaf;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.FieldKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.MultiDocValues;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The same operations must give the same terms, postings, values, hits and scores as Lucene's own IndexWriter. */
class LuceneEquivalenceTest {
    @ParameterizedTest
    @CsvSource({
        "1, 1, 3000, 0",
        "2, 30, 100, 0",
        "3, 3, 1500, 0",
        "4, 30, 200, 40",
        "5, 150, 4, 30",
        "6, 3, 1500, 10",
        "7, 3, 5500, 2"
    })
    void matchesIndexWriter(
            long seed, int refreshCount, int maxBatchSize, int overwritePercent, @TempDir Path directory)
            throws IOException {
        compareSegments(seed, refreshCount, maxBatchSize, overwritePercent, false, directory.resolve("rows"));
        compareSegments(seed, refreshCount, maxBatchSize, overwritePercent, true, directory.resolve("columns"));
    }

    private static void compareSegments(
            long seed, int refreshCount, int maxBatchSize, int overwritePercent, boolean hasColumns, Path directory)
            throws IOException {
        Random random = new Random(seed);
        RandomDocuments documents = new RandomDocuments(random);
        MemoryOperationSource history = new MemoryOperationSource(RandomDocuments.MAPPING);
        history.setColumns(hasColumns);
        try (ShardIndex index = new ShardIndex(directory, history, new IndexResources(32 << 20, Runnable::run))) {
            for (int refresh = 0; refresh < refreshCount; refresh++) {
                for (int remaining = maxBatchSize - random.nextInt(maxBatchSize * 3 / 4); remaining > 0; remaining--) {
                    boolean overwrite = random.nextInt(100) < overwritePercent;
                    long id = overwrite ? random.nextLong(history.getMaxSeqNo() + 2) : history.getMaxSeqNo() + 1;
                    history.appendOperation(
                            "id" + id, overwrite && random.nextBoolean() ? null : documents.createDocument());
                }
                index.indexOperations(history.getMaxSeqNo());
                index.getMerger().mergeSegments(Long.MAX_VALUE);
            }
            if (overwritePercent > 0 || refreshCount < 10) {
                index.getMerger().forceMerge(); // Scores count deleted documents until a merge removes them.
            }
            try (SearchView view = index.acquireView();
                    DirectoryReader expected = indexWithLucene(history, history.getMaxSeqNo())) {
                compareIndices(expected, view, random);
            }
        }
    }

    /** Each version is read only after later ones have been searched, and after the tail has been written as a segment. */
    @ParameterizedTest
    @CsvSource({"7, 0, 400", "8, 300, 5"})
    void everyVersionOfATailMatchesIndexWriter(long seed, int sealedCount, int appendSize, @TempDir Path directory)
            throws IOException {
        Random random = new Random(seed);
        RandomDocuments documents = new RandomDocuments(random);
        MemoryOperationSource history = new MemoryOperationSource(RandomDocuments.MAPPING);
        List<SearchView> views = new ArrayList<>();
        try (ShardIndex index = new ShardIndex(directory, history, new IndexResources(64 << 20, Runnable::run))) {
            for (int count : new int[] {Math.max(sealedCount, 300), appendSize, appendSize, appendSize}) {
                for (int remaining = count; remaining > 0; remaining--) {
                    history.appendOperation("id" + history.getMaxSeqNo(), documents.createDocument());
                }
                index.indexOperations(sealedCount - 1L);
                index.appendOperations(history.getMaxSeqNo());
                views.add(index.acquireView());
            }
            assertThat(index.getSealedSeqNo()).isEqualTo(sealedCount - 1L);
            index.indexOperations(history.getMaxSeqNo());
            // The next tail would overwrite the arrays of the open views if they had been released.
            for (int remaining = 300 + 3 * appendSize; remaining > 0; remaining--) {
                history.appendOperation("id" + history.getMaxSeqNo(), documents.createDocument());
            }
            index.appendOperations(history.getMaxSeqNo());
            views.add(index.acquireView());
            // No enumeration has inverted a field yet, so these searches scan, until there have been too many.
            for (int version : new int[] {0, 1, 3, 2}) {
                try (DirectoryReader expected =
                        indexWithLucene(history, views.get(version).getMaxSeqNo())) {
                    compareSingleTerms(expected, views.get(version), random);
                }
            }
            for (int version : new int[] {1, 3, 2, 4}) {
                try (DirectoryReader expected =
                        indexWithLucene(history, views.get(version).getMaxSeqNo())) {
                    compareIndices(expected, views.get(version), random);
                }
            }
            views.forEach(SearchView::close);
        }
    }

    /** Parses rows, so that the expected index does not depend on the column indexer. */
    private static DirectoryReader indexWithLucene(MemoryOperationSource history, long maxSeqNo) throws IOException {
        history.setColumns(false);
        LuceneDocumentSink sink = new LuceneDocumentSink(new ByteBuffersDirectory(), 256 << 20);
        sink.getWriter().getConfig().setMergePolicy(new LogDocMergePolicy());
        OperationParser parser = new OperationParser(
                history::getMapping,
                new TypeSelector(new DynamicFieldsBuilder(history.getCatalog()), true),
                sink,
                sink::deleteDocument);
        new OperationCursor(history, 0, maxSeqNo).parseRemainingOperations(parser);
        sink.getWriter().forceMerge(1);
        return DirectoryReader.open(sink.getWriter());
    }

    private static void compareIndices(IndexReader expected, SearchView view, Random random) throws IOException {
        assertThat(view.getReader().maxDoc()).isEqualTo(expected.maxDoc()).isEqualTo(expected.numDocs());
        compareNumbers(
                expected,
                view.getReader(),
                view.getField("_seq_no").getMapping().getIndexedName());
        List<Query> queries = new ArrayList<>();
        for (String name : view.getCatalog().listFieldNames()) {
            SearchField field = view.getField(name);
            String indexedName = field.getMapping().getIndexedName();
            queries.add(field.newExistsQuery());
            if (field.getKind().isNumeric()) {
                addNumericQueries(field, compareNumbers(expected, view.getReader(), indexedName), random, queries);
            } else if (MultiTerms.getTerms(expected, indexedName) != null) {
                addTermQueries(field, compareTerms(expected, view.getReader(), indexedName), random, queries);
                if (field.getKind() == FieldKind.KEYWORD) {
                    compareOrdinals(expected, view.getReader(), indexedName);
                }
            }
        }
        List<Query> clauses = List.copyOf(queries);
        for (int remaining = 200; remaining > 0; remaining--) {
            queries.add(new BooleanQuery.Builder()
                    .add(pickElement(clauses, random), pickElement(List.of(Occur.MUST, Occur.SHOULD), random))
                    .add(pickElement(clauses, random), pickElement(List.of(Occur.values()), random))
                    .build());
        }
        IndexSearcher expectedSearcher = new IndexSearcher(expected);
        for (Query query : queries) {
            assertEquals(expectedSearcher.count(query), view.getSearcher().count(query), query::toString);
            assertEquals(findTopHits(expectedSearcher, query), findTopHits(view.getSearcher(), query), query::toString);
        }
    }

    private static void compareSingleTerms(IndexReader expected, SearchView view, Random random) throws IOException {
        List<Query> queries = new ArrayList<>();
        for (String name : view.getCatalog().listFieldNames()) {
            SearchField field = view.getField(name);
            String indexedName = field.getMapping().getIndexedName();
            if (MultiTerms.getTerms(expected, indexedName) != null) {
                addTermQueries(field, compareTerms(expected, expected, indexedName), random, queries);
            }
        }
        queries.removeIf(LuceneEquivalenceTest::usesTermOrder);
        assertThat(queries).hasSizeGreaterThan(100);
        IndexSearcher expectedSearcher = new IndexSearcher(expected);
        for (Query query : queries) {
            assertEquals(expectedSearcher.count(query), view.getSearcher().count(query), query::toString);
            assertEquals(findTopHits(expectedSearcher, query), findTopHits(view.getSearcher(), query), query::toString);
        }
    }

    private static boolean usesTermOrder(Query query) {
        return !(query instanceof TermQuery || query instanceof PhraseQuery || query instanceof ExactPhraseQuery);
    }

    /** The threshold of 1 makes the search skip by impacts. */
    private static List<String> findTopHits(IndexSearcher searcher, Query query) throws IOException {
        return Arrays.stream(searcher.search(query, new TopScoreDocCollectorManager(7, 1)).scoreDocs)
                .map(hit -> hit.doc + "=" + hit.score)
                .toList();
    }

    private static void addNumericQueries(SearchField field, List<Long> values, Random random, List<Query> queries) {
        for (int remaining = 20; remaining > 0; remaining--) {
            long first = pickElement(values, random);
            long second = pickElement(values, random);
            queries.add(field.newLongRangeQuery(first, second));
            queries.add(field.newLongRangeQuery(Long.MIN_VALUE, random.nextInt(5) == 0 ? Long.MAX_VALUE : second));
            queries.add(field.newLongSetQuery(new long[] {first, second, second + 1}));
        }
    }

    private static void addTermQueries(SearchField field, List<BytesRef> terms, Random random, List<Query> queries) {
        for (int remaining = Math.min(60, terms.size() / 50); remaining >= 0; remaining--) {
            BytesRef first = pickElement(terms, random);
            BytesRef second = pickElement(terms, random);
            BytesRef prefix = new BytesRef(first.bytes, 0, random.nextInt(first.length + 1));
            queries.add(field.newTermQuery(first));
            queries.add(field.newTermQuery(random.nextBoolean() ? second : prefix));
            queries.add(field.newTermsQuery(
                    random.ints(20, 0, terms.size()).mapToObj(terms::get).toList()));
            if (remaining % 6 == 0) {
                queries.add(field.newTermRangeQuery(prefix, second, random.nextBoolean(), random.nextBoolean()));
                queries.add(field.newAutomatonQuery(PrefixQuery.toAutomaton(prefix)));
            }
            if (field.getKind() == FieldKind.TEXT) {
                List<BytesRef> commonTerms = random.ints(3, 0, 2)
                        .mapToObj(number -> new BytesRef("common" + number))
                        .toList();
                queries.add(field.newPhraseQuery(commonTerms, new int[] {0, 1, 2 + random.nextInt(2)}, 0, _ -> {}));
                queries.add(field.newPhraseQuery(List.of(first, second), new int[] {0, 1}, 0, _ -> {}));
                queries.add(field.newPhraseQuery(
                        List.of(first, second, pickElement(terms, random)), new int[] {0, 2, 3}, 0, _ -> {}));
                queries.add(field.newPhraseQuery(
                        List.of(new BytesRef("common0"), second), new int[] {0, 1}, random.nextInt(3), _ -> {}));
            }
        }
    }

    /** Returns each term once per document that has it. */
    private static List<BytesRef> compareTerms(IndexReader expectedReader, IndexReader actualReader, String name)
            throws IOException {
        assertEquals(expectedReader.getDocCount(name), actualReader.getDocCount(name), name);
        if (actualReader.leaves().getLast().reader() instanceof TailLeaf) {
            assertThat(actualReader.getSumDocFreq(name)).isGreaterThanOrEqualTo(expectedReader.getSumDocFreq(name));
        } else {
            assertEquals(expectedReader.getSumDocFreq(name), actualReader.getSumDocFreq(name), name);
        }
        assertEquals(expectedReader.getSumTotalTermFreq(name), actualReader.getSumTotalTermFreq(name), name);
        Terms expectedTerms = MultiTerms.getTerms(expectedReader, name);
        TermsEnum expected = expectedTerms.iterator();
        TermsEnum actual = MultiTerms.getTerms(actualReader, name).iterator();
        List<BytesRef> terms = new ArrayList<>();
        while (expected.next() != null) {
            BytesRef term = BytesRef.deepCopyOf(expected.term());
            assertEquals(term, actual.next(), name);
            assertEquals(expected.docFreq(), actual.docFreq());
            assertEquals(expected.totalTermFreq(), actual.totalTermFreq());
            PostingsEnum expectedPostings = expected.postings(null, PostingsEnum.POSITIONS);
            PostingsEnum actualPostings = actual.postings(null, PostingsEnum.POSITIONS);
            while (expectedPostings.nextDoc() != NO_MORE_DOCS) {
                terms.add(term);
                assertEquals(expectedPostings.docID(), actualPostings.nextDoc());
                assertEquals(expectedPostings.freq(), actualPostings.freq());
                for (int index = 0; expectedTerms.hasPositions() && index < expectedPostings.freq(); index++) {
                    assertEquals(expectedPostings.nextPosition(), actualPostings.nextPosition());
                }
            }
            assertEquals(NO_MORE_DOCS, actualPostings.nextDoc());
        }
        assertThat(actual.next()).isNull();
        return terms;
    }

    private static List<Long> compareNumbers(IndexReader expectedReader, IndexReader actualReader, String name)
            throws IOException {
        SortedNumericDocValues expected = MultiDocValues.getSortedNumericValues(expectedReader, name);
        SortedNumericDocValues actual = MultiDocValues.getSortedNumericValues(actualReader, name);
        List<Long> values = new ArrayList<>();
        while (expected.nextDoc() != NO_MORE_DOCS) {
            assertEquals(expected.docID(), actual.nextDoc(), name);
            assertEquals(expected.docValueCount(), actual.docValueCount(), name);
            for (int index = 0; index < expected.docValueCount(); index++) {
                values.add(expected.nextValue());
                assertEquals(values.getLast(), actual.nextValue(), name);
            }
        }
        assertEquals(NO_MORE_DOCS, actual.nextDoc());
        return values;
    }

    private static void compareOrdinals(IndexReader expectedReader, IndexReader actualReader, String name)
            throws IOException {
        SortedSetDocValues expected = MultiDocValues.getSortedSetValues(expectedReader, name);
        SortedSetDocValues actual = MultiDocValues.getSortedSetValues(actualReader, name);
        for (int document = 0; document < expectedReader.maxDoc(); document++) {
            boolean present = expected.advanceExact(document);
            assertEquals(present, actual.advanceExact(document), name);
            for (int index = 0; present && index < expected.docValueCount(); index++) {
                assertEquals(expected.docValueCount(), actual.docValueCount(), name);
                assertEquals(expected.lookupOrd(expected.nextOrd()), actual.lookupOrd(actual.nextOrd()), name);
            }
        }
    }

    private static <T> T pickElement(List<T> elements, Random random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
