package io.seqstore.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.segment.ExactPhraseQuery;
import io.seqstore.search.index.segment.TextTermQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A repeated term or phrase is answered from the cache, and must give the hits and scores of Lucene's own matcher. */
class PhraseCacheTest {
    private final Random random = new Random(1);

    @TempDir
    Path directory;

    @Test
    void matchesLuceneWhileDocumentsAreAddedAndDeleted() throws IOException {
        try (TestIndex index = new TestIndex(directory, "{}")) {
            int documentCount = 0;
            for (int round = 0; round < 12; round++) {
                for (int remaining = round == 0 ? 9000 : random.nextInt(600); remaining > 0; remaining--) {
                    // Later documents are longer, which changes the scores of the cached ones.
                    indexDocument(index, documentCount++, 12 + 5 * round);
                }
                for (int remaining = round < 3 ? 0 : 100; remaining > 0; remaining--) {
                    index.delete("id-" + random.nextInt(documentCount));
                }
                try (SearchView view = index.acquireView()) {
                    for (String text : List.of("a b", "b a", "a a", "a b c", "d d d d d d d d", "a absent")) {
                        PhraseQuery phrase = createPhrase(view, text);
                        compareWithLucene(
                                view, phrase, ExactPhraseQuery.optimizePhrase(phrase, _ -> {}), documentCount);
                        Term term = phrase.getTerms()[1];
                        compareWithLucene(view, new TermQuery(term), new TextTermQuery(term), documentCount);
                    }
                }
            }
        }
    }

    @Test
    void cachesAPhraseOnItsSecondSearch() throws IOException {
        try (TestIndex index = new TestIndex(directory, "{}")) {
            for (int number = 0; number < 500; number++) {
                indexDocument(index, number, 12);
            }
            try (SearchView view = index.acquireView()) {
                IndexSearcher searcher = view.getSearcher();
                LeafReaderContext leaf = searcher.getLeafContexts().getFirst();
                PhraseQuery phrase = createPhrase(view, "a b");
                Query query = ExactPhraseQuery.optimizePhrase(phrase, _ -> {});
                List<Integer> knownCounts = new ArrayList<>();
                for (int remaining = 2; remaining > 0; remaining--) {
                    findTopHits(searcher, query);
                    knownCounts.add(searcher.createWeight(query, ScoreMode.COMPLETE_NO_SCORES, 1)
                            .count(leaf));
                }
                assertThat(knownCounts).containsExactly(-1, searcher.count(phrase));
            }
        }
    }

    private void indexDocument(TestIndex index, int number, int maxTermCount) throws IOException {
        String text = random.ints(1 + random.nextInt(maxTermCount), 'a', 'e')
                .mapToObj(Character::toString)
                .collect(Collectors.joining(" "));
        index.index("id-" + number, "{\"text\":\"" + text + "\",\"number\":" + number + "}");
    }

    private static PhraseQuery createPhrase(SearchView view, String text) {
        return new PhraseQuery(view.getField("text").getMapping().getIndexedName(), text.split(" ", -1));
    }

    @Test
    void matchesAPhraseWhoseLeadingStopWordWasRemoved() throws IOException {
        try (TestIndex index = new TestIndex(directory, "{}")) {
            for (int number = 0; number < 100; number++) {
                index.index("id-" + number, "{\"text\":\"a b\"}");
            }
            try (SearchView view = index.acquireView()) {
                Query phrase = view.getFieldVariants("text")
                        .getFirst()
                        .newPhraseQuery(List.of(new BytesRef("a"), new BytesRef("b")), new int[] {1, 2}, 0, _ -> {});
                IndexSearcher searcher = view.getSearcher();
                Weight weight = searcher.createWeight(searcher.rewrite(phrase), ScoreMode.COMPLETE, 1);
                // A leadCost of 1 selects Lucene's matcher.
                assertThat(weight.scorerSupplier(searcher.getLeafContexts().getFirst())
                                .get(1)
                                .iterator()
                                .nextDoc())
                        .isZero();
            }
        }
    }

    private void compareWithLucene(SearchView view, Query luceneQuery, Query ownQuery, int documentCount)
            throws IOException {
        List<UnaryOperator<Query>> shapes = new ArrayList<>(List.of(query -> query, query -> new BoostQuery(query, 3)));
        int start = random.nextInt(documentCount);
        for (Query other : List.of(
                new TermQuery(createPhrase(view, "c").getTerms()[0]),
                view.getField("number").newLongRangeQuery(start, Long.MAX_VALUE),
                view.getField("number").newLongSetQuery(new long[] {start, start + 3, start + 900}))) {
            for (Occur occur : Occur.values()) {
                Occur otherOccur = occur == Occur.SHOULD ? Occur.SHOULD : Occur.MUST;
                shapes.add(query -> new BooleanQuery.Builder()
                        .add(query, occur)
                        .add(other, otherOccur)
                        .build());
            }
        }
        IndexSearcher searcher = view.getSearcher();
        for (UnaryOperator<Query> shape : shapes) {
            Query expected = shape.apply(luceneQuery);
            Query actual = shape.apply(ownQuery);
            assertThat(searcher.count(actual)).as("%s", actual).isEqualTo(searcher.count(expected));
            assertThat(findTopHits(searcher, actual)).as("%s", actual).isEqualTo(findTopHits(searcher, expected));
        }
    }

    /** The threshold of 1 makes the search skip documents that cannot compete. */
    private static List<String> findTopHits(IndexSearcher searcher, Query query) throws IOException {
        return Arrays.stream(searcher.search(query, new TopScoreDocCollectorManager(20, 1)).scoreDocs)
                .map(hit -> hit.doc + "=" + hit.score)
                .toList();
    }
}
