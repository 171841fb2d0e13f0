package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.StoreException;
import io.seqstore.search.index.MemoryOperationSource;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.TestIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.apache.lucene.index.SortedNumericDocValues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A number that is read from the sources must answer as its multi-field does, which has no path of its own and so stores its values. */
class SourceNumbersTest extends LocalSearchTestBase {
    private static final int DOCUMENT_COUNT = 9_000;
    private static final String MAPPING = """
            {"properties": {"other": {"type": "long", "copy_to": "a.size"}, "a": {"properties": {
              "size": {"type": "TYPE", "fields": {"twin": {"type": "TYPE"}}}}}}}""";

    private static final List<String> SEARCHES = List.of(
            "{'track_total_hits':true,'size':50,'query':{'range':{'FIELD':{'gte':-300,'lt':20000.5}}}}",
            "{'track_total_hits':true,'query':{'terms':{'FIELD':[7,500,501,502,70000]}}}",
            "{'track_total_hits':true,'query':{'bool':{'filter':[{'term':{'group':3}},{'range':{'FIELD':{'gt':900}}}]}}}",
            "{'size':300,'sort':[{'FIELD':'desc'}]}",
            "{'size':300,'sort':['FIELD'],'search_after':[1000]}",
            "{'aggs':{'result':{'extended_stats':{'field':'FIELD'}}}}",
            "{'aggs':{'result':{'histogram':{'field':'FIELD','interval':1000,'min_doc_count':1}}}}",
            "{'query':{'term':{'group':5}},'aggs':{'result':{'terms':{'field':'FIELD','size':500}}}}");

    private static final List<Consumer<MemoryOperationSource>> ENCODINGS = List.of(
            _ -> {},
            history -> history.setMaxBatchOperationCount(3000),
            history -> history.setSealed(true),
            history -> {
                history.setSealed(false);
                history.setColumns(false);
            });

    private Random random = new Random(1);
    private TestIndex shard;
    private int documentCount;
    private boolean hasFractions;

    /** One in {@code oddInterval} documents has a spelling that keeps its block in the segment, or changes a column's type. */
    @ParameterizedTest
    @CsvSource({
        "long, false, 0, 1",
        "long, false, 2500, 2",
        "long, true, 1500, 3",
        "integer, false, 2500, 4",
        "double, true, 0, 5",
        "double, true, 2500, 6",
        "float, true, 2500, 7"
    })
    void answersAsAStoredColumnInEveryEncoding(String type, boolean fractions, int oddInterval, int seed)
            throws IOException {
        random = new Random(seed);
        hasFractions = fractions;
        createShard(type);
        addDocuments(DOCUMENT_COUNT, oddInterval, seed % 2 == 0 ? 0 : 3);
        for (Consumer<MemoryOperationSource> encoding : ENCODINGS) {
            encoding.accept(shard.getHistory());
            assertThat(compareSearches()).isPositive();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void answersAfterDeletionsCompactionAndMerges(int absenceInterval) throws IOException {
        createShard("long");
        addDocuments(DOCUMENT_COUNT, 4000, absenceInterval);
        addDocuments(700, 4000, absenceInterval);
        for (int number = 0; number < documentCount; number += 1 + random.nextInt(60)) {
            shard.delete("id-" + number);
        }
        shard.acquireView().close();
        shard.getHistory().compactHistory();
        assertThat(compareSearches()).isPositive();
        shard.getHistory().setColumns(false);
        assertThat(compareSearches()).isPositive();

        shard.getHistory().setColumns(true);
        shard.mergeSegments();
        assertThat(compareSearches()).isPositive();
    }

    @Test
    void omitsTheValuesOfSmallSegmentsWhenTheyAreMerged() throws IOException {
        createShard("long");
        addDocuments(DOCUMENT_COUNT / 2, 0, 0);
        addDocuments(DOCUMENT_COUNT / 2, 0, 0);
        assertThat(compareSearches()).isZero();

        shard.mergeSegments();
        assertThat(compareSearches()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"long", "double"})
    void readsNoSourceFromTheThirdSearchOn(String type) throws IOException {
        hasFractions = true;
        createShard(type);
        addDocuments(DOCUMENT_COUNT, 0, 0);
        shard.getHistory().takeFieldReadCount();
        List<Boolean> readsSources = new ArrayList<>();
        for (String aggregation : List.of("sum", "avg", "stats")) {
            readsSources.add(countSourceReads("{'aggs':{'result':{'" + aggregation + "':{'field':'FIELD'}}}}") > 0);
        }
        assertThat(readsSources).containsExactly(true, true, false);
    }

    @Test
    void storesTheValuesOfRows() throws IOException {
        createShard("long");
        shard.getHistory().setColumns(false);
        addDocuments(DOCUMENT_COUNT, 0, 0);
        assertThat(compareSearches()).isZero();
    }

    @Test
    void storesValuesThatTheMappingChanges() throws IOException {
        hasFractions = true;
        createShard("half_float");
        addDocuments(DOCUMENT_COUNT, 0, 0);
        assertThat(compareSearches()).isZero();
    }

    @Test
    void readsNoSourceOfABlockThatItsBoundsDecide() throws IOException {
        createShard("long");
        addDocuments(DOCUMENT_COUNT, 0, 0);
        shard.getHistory().takeFieldReadCount();
        assertThat(countSourceReads("{'query':{'range':{'FIELD':{'gt':1e9}}}}")).isZero();
        assertThat(countSourceReads("{'query':{'exists':{'field':'FIELD'}}}")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void failsIfTheSourceOfALiveDocumentIsGone(boolean hasColumns) throws IOException {
        createShard("long");
        addDocuments(DOCUMENT_COUNT, 0, 0);
        try (SearchView view = shard.acquireView()) {
            shard.delete("id-7");
            shard.getHistory().compactHistory();
            shard.getHistory().setColumns(hasColumns);
            SortedNumericDocValues values = view.getField("a.size")
                    .getNumericValues(view.getReader().leaves().getFirst().reader());
            assertThat(values.advanceExact(7)).isTrue();
            assertThatThrownBy(values::nextValue)
                    .isInstanceOf(StoreException.class)
                    .hasMessageContaining("history has no value");
        }
    }

    private void createShard(String type) throws IOException {
        shard = new TestIndex(directory, MAPPING.replace("TYPE", type));
        shards.add(shard);
    }

    /** Adds one segment, in which one in {@code absenceInterval} documents lacks the field. An interval of 0 means none. */
    private void addDocuments(int count, int oddInterval, int absenceInterval) {
        for (int remaining = count; remaining > 0; remaining--) {
            String number = (random.nextInt(1 << (4 + random.nextInt(13))) - 5)
                    + (hasFractions && random.nextInt(4) > 0 ? "." + (1 + random.nextInt(999)) : "");
            String members = absenceInterval > 0 && random.nextInt(absenceInterval) == 0
                    ? "'a':{'size':null}"
                    : oddInterval > 0 && random.nextInt(oddInterval) == 0
                            ? spellOddMembers(number)
                            : "'a':{'size':" + number + "}";
            shard.index(
                    "id-" + documentCount++,
                    ("{'group':" + random.nextInt(100) + "," + members + "}").replace('\'', '"'));
        }
        shard.acquireView().close();
    }

    private String spellOddMembers(String number) {
        return switch (random.nextInt(9)) {
            case 0 -> "'a':{'size':'" + number + "'}";
            case 1 -> "'a':{'size':[" + number + ",3]}";
            case 2 -> "'a':{'size':" + number + "e1}";
            case 3 -> "'a.size':" + number;
            case 4 -> "'\\u0061':[{'siz\\u0065':['none'," + number + "]}]";
            case 5 -> "'other':12,'a':{'size':null}";
            case 6 -> "'other':12,'a':{'size':12}";
            case 7 -> "'a':{'size':0.00000000000001}";
            default -> "'a':{'size':-0}";
        };
    }

    /** Returns the number of operations in the batches that the searches read. Each runs without and with cached blocks. */
    private int compareSearches() throws IOException {
        shard.getHistory().takeFieldReadCount();
        int readCount = 0;
        for (String search : SEARCHES) {
            shard.reopenIndex();
            readCount += countSourceReads(search);
        }
        for (String search : SEARCHES) {
            readCount += countSourceReads(search);
        }
        return readCount;
    }

    /** Also compares the result with that for the twin. */
    private int countSourceReads(String search) throws IOException {
        String expected = describeResult(runSearch(search.replace("FIELD", "a.size.twin")));
        assertThat(shard.getHistory().takeFieldReadCount()).isZero();
        assertThat(describeResult(runSearch(search.replace("FIELD", "a.size"))))
                .as(search)
                .isEqualTo(expected);
        return shard.getHistory().takeFieldReadCount();
    }
}
