package io.seqstore.benchmarks.experiments.indexing;

import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.MappedFields;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOSupplier;

/** Times searches on the reference fields. Each answer is printed, so that designs can be checked against each other. */
final class SearchTimings {
    private static final long MEASUREMENT_NANOS = 1_000_000_000;

    private final IndexSearcher searcher;
    private final LeafReader firstLeaf;

    SearchTimings(IndexReader reader) {
        searcher = new IndexSearcher(reader);
        searcher.setQueryCache(null);
        firstLeaf = reader.leaves().getFirst().reader();
    }

    String measureSearches() throws IOException {
        SearchField message = createField("message", "text");
        Query trace = createKeywordQuery(
                "trace.id",
                createField("trace.id", "keyword")
                        .getTermValues(firstLeaf)
                        .lookupOrd(99)
                        .utf8ToString());
        Query common = message.newTermQuery(new BytesRef("failed"));
        Query phrase = message.newPhraseQuery(
                List.of(new BytesRef("connection"), new BytesRef("closed")), new int[] {0, 1}, 0, _ -> {});
        Query conjunction = new BooleanQuery.Builder()
                .add(common, Occur.FILTER)
                .add(createKeywordQuery("log.level", "ERROR"), Occur.FILTER)
                .build();
        Query range = createField("http.status_code", "long").newLongRangeQuery(500, 599);
        Map<String, IOSupplier<Number>> searches = new LinkedHashMap<>();
        searches.put("rare_term", () -> searcher.search(trace, 10).totalHits.value());
        searches.put("common_term", () -> findTopScore(common));
        searches.put("phrase", () -> findTopScore(phrase));
        searches.put("phrase_count", () -> searcher.count(phrase));
        searches.put("conjunction_count", () -> searcher.count(conjunction));
        searches.put("range_count", () -> searcher.count(range));
        StringJoiner report = new StringJoiner(" ");
        for (Map.Entry<String, IOSupplier<Number>> search : searches.entrySet()) {
            report.add("%s=%.3fms(%s)"
                    .formatted(
                            search.getKey(),
                            measureMedianMillis(search.getValue()),
                            search.getValue().get()));
        }
        return report.toString();
    }

    private float findTopScore(Query query) throws IOException {
        return searcher.search(query, new TopScoreDocCollectorManager(10, 10_000)).scoreDocs[0].score;
    }

    private Query createKeywordQuery(String name, String value) throws IOException {
        SearchField field = createField(name, "keyword");
        String indexedName = field.getMapping().getIndexedName();
        return firstLeaf.terms(indexedName) == null
                ? SortedSetDocValuesField.newSlowExactQuery(indexedName, new BytesRef(value))
                : field.newTermQuery(new BytesRef(value));
    }

    private static SearchField createField(String name, String typeName) {
        return new SearchField(MappedFields.createField(name, typeName));
    }

    /** Returns the median of the last runs; the earlier ones are the warm-up. */
    private static double measureMedianMillis(IOSupplier<Number> search) throws IOException {
        long[] durations = new long[11];
        long endNanos = System.nanoTime() + MEASUREMENT_NANOS;
        for (int run = 0; run < durations.length || System.nanoTime() < endNanos; run++) {
            long startNanos = System.nanoTime();
            search.get();
            durations[run % durations.length] = System.nanoTime() - startNanos;
        }
        Arrays.sort(durations);
        return durations[durations.length / 2] / 1e6;
    }
}
