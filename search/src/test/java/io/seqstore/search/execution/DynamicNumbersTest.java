package io.seqstore.search.execution;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.mapping.MappingUpdates;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dynamic field keeps the value of each number, whichever came first. */
class DynamicNumbersTest extends LocalSearchTestBase {
    private static final String ALL = "{'match_all':{}}";

    /** In ascending order. */
    private static final List<String> NUMBERS = List.of(
            "-9007199254740993",
            "-0.5",
            "0",
            "0.1",
            "0.1000000001",
            "0.9",
            "2.0",
            "16777216",
            "16777217",
            "1799366400.123456",
            "9007199254740992",
            "9007199254740993",
            "10000000000000000000",
            "10000000000000000001",
            "1e300");

    static IntStream listSeeds() {
        return IntStream.range(0, 2 * NUMBERS.size());
    }

    /** Each number is first twice: with all values in one shard, and with numeric strings in three shards. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEachValueInAnyOrder(int seed) throws IOException {
        Random random = new Random(seed);
        List<String> numbers = new ArrayList<>(NUMBERS);
        Collections.shuffle(numbers, random);
        Collections.swap(numbers, 0, numbers.indexOf(NUMBERS.get(seed / 2)));
        nodeCount = seed % 2 == 0 ? 1 : 3;
        for (int index = 0; index < numbers.size(); index++) {
            TestIndex shard = index < nodeCount ? addShard() : shards.get(random.nextInt(nodeCount));
            String template = index >= nodeCount && seed % 2 == 1 ? "{\"n\":\"%s\"}" : "{\"n\":%s}";
            shard.index("id-" + index, template.formatted(numbers.get(index)));
        }

        for (int index = 0; index < NUMBERS.size(); index++) {
            String number = NUMBERS.get(index);
            assertThat(countMatches("{'term':{'n':" + number + "}}")).as(number).isOne();
            assertThat(countMatches("{'range':{'n':{'lt':" + number + "}}}"))
                    .as(number)
                    .isEqualTo(index);
        }
        List<BigDecimal> expected =
                NUMBERS.stream().map(DynamicNumbersTest::parseNumber).toList();
        QueryResult sorted = runSearch("{'size':20,'sort':'n'}");
        assertThat(sorted.getHits())
                .map(hit -> requireNonNull(hit.sortValues()[0]).toDecimal().stripTrailingZeros())
                .isEqualTo(expected);
        assertThat(sorted.getFieldTypes().listWarnings()).isEmpty();
        assertThat(runAggregation(ALL, "{'terms':{'field':'n','size':20,'order':{'_key':'asc'}}}")
                        .findValuesAsText("key"))
                .map(DynamicNumbersTest::parseNumber)
                .isEqualTo(expected);
        String fractions = "{'range':{'n':{'gt':0.05,'lt':1}}}";
        JsonNode stats = runAggregation(fractions, "{'stats':{'field':'n'}}");
        assertThat(List.of(stats.get("min").asDouble(), stats.get("max").asDouble()))
                .containsExactly(0.1, 0.9);
        assertThat(runAggregation(ALL, "{'range':{'field':'n','ranges':[{'from':0.9,'to':1}]}}")
                        .at("/buckets/0/doc_count")
                        .asInt())
                .isOne();
    }

    @Test
    void keepsFractionsPastTheFieldLimit() throws IOException {
        addShard("{'n':0}", "{'n':0.1}", "{'n':0.1000000001}").getHistory().setFieldLimit(0);

        assertThat(countMatches("{'range':{'n':{'gt':0.1}}}")).isOne();
    }

    @Test
    void filtersNoIntegerKeyByAFraction() throws IOException {
        addShard("{'n':0}", "{'n':2}");
        addShard("{'n':0}", "{'n':0.5}");
        nodeCount = 2;

        assertThat(countBuckets(ALL, "{'terms':{'field':'n','exclude':[0.5,2.0]}}"))
                .isEqualTo(Map.of("0.0", 2L));
        assertThat(countBuckets(ALL, "{'terms':{'field':'n','include':['0.5',2.0]}}"))
                .isEqualTo(Map.of("0.5", 1L, "2.0", 1L));
    }

    @Test
    void hasOneZero() throws IOException {
        addShard("{'n':-0.0}", "{'n':0}");
        addShard("{'n':0}", "{'n':-0.0}");
        addShard("{'n':0}", "{'n':-0.0}").getHistory().setFieldLimit(0);

        assertThat(countMatches("{'term':{'n':0}}")).isEqualTo(6);
        assertThat(countMatches("{'term':{'n':-0.0}}")).isEqualTo(6);
    }

    @Test
    void truncatesOnlyWhereTheMappingSaysSo() throws IOException {
        TestIndex shard = addShard();
        shard.getHistory().addMapping(Mapping.parse("""
                {"properties":{"explicit":{"type":"long"}},"dynamic_templates":[
                 {"named":{"match":"named","mapping":{"type":"long"}}},
                 {"integers":{"match_mapping_type":"long","mapping":{"type":"integer"}}}]}"""));
        shard.index("first", "{\"explicit\":1,\"named\":1,\"narrow\":1}");
        shard.index("second", "{\"explicit\":2.5,\"named\":2.5,\"narrow\":2.5}");

        assertThat(List.of(computeSum("explicit"), computeSum("named"), computeSum("narrow")))
                .containsExactly(3.0, 3.0, 3.5);
    }

    @Test
    void keepsEarlierFractionsAfterTheFieldBecomesExplicit() throws IOException {
        TestIndex shard = addShard("{'n':0.1}");
        shard.acquireView().close();
        shard.getHistory().addMapping(Mapping.parse("{\"properties\":{\"n\":{\"type\":\"float\"}}}"));
        shard.index("later", "{\"n\":0.1}");

        assertThat(countMatches("{'term':{'n':0.1}}")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'dynamic':false}",
                "{'properties':{'a':{'type':'alias','path':'integer_first'},'b':{'type':'alias','path':'decimal'}}}"
            })
    void keepsLaterFractionsIfAnUpdateNamesNoType(String update) throws IOException {
        TestIndex shard = addShard("{'integer_first':0}", "{'integer_first':0.1,'decimal':0.1}");
        List<FieldMapping> dynamicFields;
        try (SearchView view = shard.acquireView()) {
            dynamicFields = view.getCatalog().getDynamicFields().listVariants();
        }
        shard.getHistory()
                .addMapping(MappingUpdates.applyUpdate(
                        Mapping.EMPTY, dynamicFields, Json.MAPPER.readTree(update.replace('\'', '"'))));
        shard.index("later", "{\"integer_first\":0.1,\"decimal\":0.1}");

        assertThat(countBuckets(ALL, "{'terms':{'field':'integer_first'}}")).isEqualTo(Map.of("0.0", 1L, "0.1", 2L));
        assertThat(countBuckets(ALL, "{'terms':{'field':'decimal'}}")).isEqualTo(Map.of("0.1", 2L));
    }

    private double computeSum(String field) throws IOException {
        JsonNode sum = runAggregation(ALL, "{'sum':{'field':'" + field + "'}}");
        return sum.get("value").asDouble();
    }

    private long countMatches(String query) throws IOException {
        return runSearch("{'query':" + query + "}").getTotalHits();
    }

    /** Returns an integer exactly, and any other number as the nearest double. */
    private static BigDecimal parseNumber(String text) {
        return (text.matches("-?\\d+") ? new BigDecimal(text) : new BigDecimal(Double.parseDouble(text)))
                .stripTrailingZeros();
    }
}
