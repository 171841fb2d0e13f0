package io.seqstore.search.execution;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.StoreException;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.query.sort.Hit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A parameter or a value has its exact meaning, or gets status 400. */
class UnusualInputTest extends LocalSearchTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'query':{'fuzzy':{'a':{'value':'disk','max_expansions':%d}}}                     | 50 | 1
            'query':{'match':{'a':{'query':'disk','fuzziness':1,'max_expansions':%d}}}       | 50 | 1
            'query':{'match_phrase_prefix':{'a':{'query':'d','max_expansions':%d}}}          | 50 | 1
            'query':{'query_string':{'query':'disk~1','fuzzy_max_expansions':%d}}            | 50 | 1
            'query':{'match':{'a':{'query':'disk','fuzziness':%d,'max_expansions':1}}}       | 0  | 1
            'aggs':{'a':{'terms':{'field':'n','min_doc_count':2,'shard_min_doc_count':%d}}}  | 2  | 3
            'aggs':{'a':{'multi_terms':{'terms':[{'field':'n'},{'field':'n'}],'shard_min_doc_count':%d}}} | 1 | 2
            """)
    void refusesAValueThatWouldChangeTheResult(String members, int harmlessValue, int refusedValue) throws IOException {
        addShard("{'a':'disk','n':1}");
        assertThatCode(() -> runSearch("{" + members.formatted(harmlessValue) + "}"))
                .doesNotThrowAnyException();
        assertBadRequest(() -> runSearch("{" + members.formatted(refusedValue) + "}"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            params.n * (1 / 2)                    | true
            100 / 3 * params.n                    | true
            params.n + -7 * 3 / -2                | true
            params.whole / 2                      | true
            (params.n > 0.5 ? 1 : 0) / (1 + 1)    | true
            60000 / 1000 / 7                      | true
            1 / 2 * 4 / 2                         | true
            params.n + 1 / 0                      | true
            Math.round(params.n * 33) / 100       | true
            params.n / Math.round(2.5)            | false
            params.n * (60000 / 1000)             | false
            return -(2 + 4) / -params.whole / 2;  | false
            params.n + 2 * (8 / 2) / (1 + 3)      | false
            params.n * 100 / 60                   | false
            params.n / 1024 / 1024                | false
            params.n * -1 / 2                     | false
            params.n / (60 * 60)                  | false
            1.0 / 2 + 1e3 / 7 + params.half / 2   | false
            Math.max(1, 2) / 4                    | false
            (params.n > 0 ? params.n : 0) / 2     | false
            """)
    void refusesADivisionOfIntegersInAScript(String script, boolean isRefused) throws IOException {
        addShard("{'n':1}");
        ThrowingCallable search = () -> runSearch("""
                {'aggs':{'a':{'terms':{'field':'n'},'aggs':{'b':{'bucket_script':{'buckets_path':{'n':'_count'},
                 'script':{'source':'%s','params':{'whole':3,'half':0.5}}}}}}}}""".formatted(script));
        if (isRefused) {
            assertBadRequest(search);
        } else {
            assertThatCode(search).doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @CsvSource({"0", "1000"})
    void refusesAPatternThatCanMatchADateVariant(int fieldLimit) throws IOException {
        addShard("{'day':true}", "{'day':'2027-01-08'}", "{'day':'-'}")
                .getHistory()
                .setFieldLimit(fieldLimit);
        assertBadRequest(() -> countHits("{'prefix':{'day':'2027'}}"));
        assertThat(countHits("{'prefix':{'day':'x'}}")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0", "1000"})
    void readsNoNumberAsTheYearOfADateVariant(int fieldLimit) throws IOException {
        addShard("{'n':7}", "{'n':'2020-01-01'}").getHistory().setFieldLimit(fieldLimit);
        assertThat(countHits("{'range':{'n':{'lt':5000}}}")).isOne();
        assertThat(countHits("{'term':{'n':2020}}")).isZero();
        assertThat(countHits("{'term':{'n':'2020-01-01'}}")).isOne();
    }

    @ParameterizedTest
    @CsvSource({"+4912345", "+49123-12"})
    void detectsNoDateInATelephoneNumber(String number) throws IOException {
        addShard("{'phone':'" + number + "'}");

        assertThat(countHits("{'term':{'phone.keyword':'" + number + "'}}")).isOne();
        assertThat(countHits("{'prefix':{'phone.keyword':'+49'}}")).isOne();
    }

    @Test
    void comparesTheSignOfAnIntegerBeyond64Bits() throws IOException {
        String number = "100000000000000000000";
        addShard("{'n':1}", "{'n':" + number + "}", "{'n':-" + number + "}");
        for (String query : List.of("{'term':{'n':%s}}", "{'terms':{'n':[%s]}}", "{'match':{'n':%s}}")) {
            assertThat(countHits(query.formatted(number))).as(query).isOne();
            assertThat(countHits(query.formatted("-" + number))).as(query).isOne();
        }
    }

    @Test
    void matchesAPaddedNumberInATextVariant() throws IOException {
        addShard("{'n':true}", "{'n':1}", "{'n':' 5'}", "{'n':' -6'}");
        assertThat(countHits("{'match':{'n':' 5'}}")).isOne();
        assertThat(countHits("{'match':{'n':' -6'}}")).isOne();
    }

    @Test
    void matchesATokenBesideItsNegativeNumber() throws IOException {
        addShard("{'n':1}", "{'n':['-5','retry 5 times']}").getHistory().setFieldLimit(0);
        assertThat(countHits("{'match':{'n':'5'}}")).isOne();
    }

    @Test
    void truncatesADecimalWithoutRoundingIt() throws IOException {
        addMappedShard("'n':{'type':'long'}", "{'n':['720043534429286.96','1e-99999999999999999']}");
        assertThat(countHits("{'term':{'n':720043534429286}}")).isOne();
    }

    @Test
    void appliesTheZeroTermsQueryToEachField() throws IOException {
        addMappedShard("'a':{'type':'text','analyzer':'stop'},'b':{'type':'text'}", "{'b':'x'}");
        assertThat(countHits("{'multi_match':{'query':'the','fields':['a','b'],'zero_terms_query':'all'}}"))
                .isOne();
    }

    @Test
    void findsAKeyBelowTheAliasOfAFlattenedField() throws IOException {
        addMappedShard(
                "'labels':{'type':'flattened'},'tags':{'type':'alias','path':'labels'}", "{'labels':{'app':'web'}}");
        assertThat(countHits("{'term':{'tags.app':'web'}}")).isOne();
    }

    @Test
    void countsBothZerosAsTheTermsAggregationDoes() throws IOException {
        addShard("{'x':0.0}", "{'x':-0.0}");
        assertThat(runAggregation("{'match_all':{}}", "{'cardinality':{'field':'x'}}")
                        .get("value")
                        .asInt())
                .isEqualTo(runAggregation("{'match_all':{}}", "{'terms':{'field':'x'}}")
                        .get("buckets")
                        .size());
    }

    @Test
    void givesANumericBoundOneMeaningAcrossDateFormats() throws IOException {
        addMappedShard("'time':{'type':'date','format':'epoch_second'}", "{'time':1700000000}");
        addMappedShard("'time':{'type':'date'}", "{'time':1700000000000}");
        assertThat(countBuckets("{'match_all':{}}", "{'date_range':{'field':'time','ranges':[{'to':1800000000}]}}")
                        .values())
                .singleElement()
                .isIn(0L, 2L);
    }

    private void addMappedShard(String properties, String source) throws IOException {
        TestIndex shard = addShard();
        shard.getHistory().addMapping(Mapping.parse(("{'properties':{" + properties + "}}").replace('\'', '"')));
        shard.index("id", source.replace('\'', '"'));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        'gte':2,'include_lower':false | 1
        'include_lower':false,'gte':2 | 2
        'lt':2,'include_upper':true   | 2
        'gt':0,'from':2               | 1
        'lte':1,'to':3                | 3
        """)
    void appliesTheKeysOfARangeInOrder(String members, long expectedCount) throws IOException {
        addShard("{'n':1}", "{'n':2}", "{'n':3}");
        assertThat(countHits("{'range':{'n':{" + members + "}}}")).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"asc", "desc"})
    void pagesThroughAdjacentIntegersOfSeveralVariants(String order) throws IOException {
        List<String> numbers = List.of(
                "-1",
                "1152921504606846976",
                "1152921504606846977",
                "9223372036854775807",
                "9223372036854775808",
                "9223372036854775809");
        addShard(numbers.stream().map("{'n':%s}"::formatted).toArray(String[]::new));
        List<String> pagedNumbers = new ArrayList<>();
        for (int page = 0; page <= numbers.size(); page++) {
            String searchAfter = pagedNumbers.isEmpty() ? "" : ",'search_after':[" + pagedNumbers.getLast() + "]";
            for (Hit hit : runSearch("{'size':1,'sort':{'n':'" + order + "'}" + searchAfter + "}")
                    .getHits()) {
                pagedNumbers.add(requireNonNull(hit.sortValues()[0]).toDecimal().toPlainString());
            }
        }
        assertThat(pagedNumbers).isEqualTo(order.equals("asc") ? numbers : numbers.reversed());
    }

    @Test
    void countsADayThatResumesAfterMidnight() throws IOException {
        addShard(
                "{'t':'2009-10-31T23:30:00-03:30'}",
                "{'t':'2009-11-01T00:00:30-02:30'}",
                "{'t':['2009-10-31T23:30:00-02:30','2009-11-01T00:00:30-02:30','2009-10-31T23:30:00-03:30','2009-11-01T00:00:30-03:30']}");
        String histogram = "{'date_histogram':{'field':'t','calendar_interval':'day','time_zone':'America/St_Johns'}}";

        assertThat(countBuckets("{'match_all':{}}", histogram))
                .isEqualTo(Map.of("1256956200000", 2L, "1257042600000", 2L));
        assertThat(runAggregation(
                                "{'match_all':{}}",
                                "{'composite':{'sources':[{'t':" + histogram + "}],'after':{'t':1256956200000}}}")
                        .at("/buckets/0/doc_count")
                        .asInt())
                .isEqualTo(2);
    }

    private long countHits(String query) throws IOException {
        return runSearch("{'query':" + query + "}").getTotalHits();
    }

    private static void assertBadRequest(ThrowingCallable search) {
        assertThatThrownBy(search)
                .isInstanceOfSatisfying(
                        StoreException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(400));
    }
}
