package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.GeneratedIds;
import io.seqstore.common.batch.RequestId;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A time filter finds every log line, or the response says that it cannot. */
class TimestampFieldTest extends LocalSearchTestBase {
    private static final String DATA_STREAM_MAPPING = "{'properties':{'@timestamp':{'type':'date'}}}";
    private static final String ALL = "{'match_all':{}}";
    private static final String DAY = "{'range':{'@timestamp':{'gte':'2027-01-05','lt':'2027-01-06'}}}";
    private static final List<String> SPELLINGS = List.of(
            "'2027-01-05T10:00:00Z'",
            "'2027-01-05 10:00:00'",
            "'2027-01-05 11:00:00,000+01:00'",
            "'2027/01/05 10:00:00'",
            "'05/Jan/2027:10:00:00 +0000'",
            "'Jan  5 2027 10:00:00'",
            "1799143200",
            "1799143200.0001",
            "'1799143200000'",
            "1799143200000000",
            "1799143200000000000");

    static IntStream listFirstIndices() {
        return IntStream.range(0, SPELLINGS.size());
    }

    @ParameterizedTest
    @MethodSource("listFirstIndices")
    void readsEachSpellingAfterAnyOther(int firstIndex) throws IOException {
        List<String> values = new ArrayList<>(SPELLINGS);
        Collections.rotate(values, -firstIndex);
        addValues("{}", "@timestamp", values);
        addValues(DATA_STREAM_MAPPING, "@timestamp", values);
        addValues(
                "{'date_detection':false,'dynamic_templates':[{'all':{'match':'*','mapping':{'type':'keyword'}}}]}",
                "@timestamp",
                values);

        assertThat(countBuckets(DAY, "{'date_histogram':{'field':'@timestamp','fixed_interval':'1s'}}"))
                .isEqualTo(Map.of("1799143200000", 3L * values.size()));
        addValues("{}", "@timestamp", values).getHistory().setFieldLimit(0);
        for (String query : List.of(DAY, "{'term':{'@timestamp':" + values.getFirst() + "}}")) {
            QueryResult result = runSearch("{'query':" + query + "}");
            assertThat(result.getTotalHits()).as(query).isEqualTo(4L * values.size());
            assertThat(result.getFieldTypes().listWarnings()).isEmpty();
        }
    }

    @ParameterizedTest
    @FieldSource("SPELLINGS")
    void readsEachSpellingInAnAggregation(String spelling) throws IOException {
        addValues("{}", "@timestamp", List.of("'2027-01-05T09:59:59Z'", "'2027-01-05T10:00:00Z'"));
        addShard("{'other':1}");
        nodeCount = 2;

        assertThat(countBuckets(ALL, "{'date_range':{'field':'@timestamp','ranges':[{'from':" + spelling + "}]}}"))
                .isEqualTo(Map.of("2027-01-05T10:00:00.000Z-*", 1L));
        assertThat(countBuckets(
                        ALL,
                        "{'date_histogram':{'field':'@timestamp','fixed_interval':'1s','missing':" + spelling
                                + ",'hard_bounds':{'min':'" + spelling.replace("'", "") + "'}}}"))
                .isEqualTo(Map.of("1799143200000", 2L));
    }

    /** The milliseconds of late January 1970 have as many digits as the seconds of today. */
    @Test
    void readsTheKeyOfABucketAsMilliseconds() throws IOException {
        addValues("{}", "@timestamp", List.of("'1970-01-20'", "'1970-01-21'"));

        assertThat(countBuckets(ALL, "{'terms':{'field':'@timestamp','exclude':[1641600000]}}"))
                .isEqualTo(Map.of("1728000000", 1L));
        assertThat(
                        countBuckets(
                                ALL,
                                "{'date_histogram':{'field':'@timestamp','fixed_interval':'1d','hard_bounds':{'min':1728000000}}}"))
                .isEqualTo(Map.of("1728000000", 1L));
        assertThat(runAggregation(
                                ALL,
                                "{'composite':{'sources':[{'time':{'terms':{'field':'@timestamp'}}}],'after':{'time':1641600000}}}")
                        .get("buckets")
                        .findValuesAsText("time"))
                .containsExactly("1728000000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", DATA_STREAM_MAPPING})
    void reportsAnUnreadableValueUntilItIsDeleted(String mapping) throws IOException {
        addValues(mapping, "@timestamp", List.of("'2027-01-05'"));
        TestIndex shard = addValues(mapping, "@timestamp", List.of("'Jan  5 10:00:00'", "'2020-01-01'"));
        nodeCount = 2;
        List<String> requests = List.of(
                "{'query':" + DAY + "}", "{'sort':'@timestamp'}", "{'aggs':{'last':{'max':{'field':'@timestamp'}}}}");

        assertThat(runSearch("{'query':{'term':{'_ignored':'@timestamp'}}}").getTotalHits())
                .isOne();
        for (String request : requests) {
            assertThat(runSearch(request).getFieldTypes().listWarnings())
                    .singleElement()
                    .asString()
                    .contains("[@timestamp] has values that cannot be read as dates");
        }
        shard.delete("id-0");
        for (String request : requests) {
            assertThat(runSearch(request).getFieldTypes().listWarnings()).isEmpty();
        }
    }

    /** Each value has its own write time, and is repeated so that its column is converted as a whole. */
    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "true,true"})
    void estimatesAValueWithoutASingleReading(boolean hasColumns, boolean isExplicit) throws IOException {
        List<String> values = List.of(
                "Jan %d 10:00:00",
                "2027-01-0%d 18:00:00 PST", "2027-01-0%d 02:00:00 PST", "2027-01-0%d 18:00:00 +0800 CST", "soon");
        TestIndex shard = addShard();
        shard.getHistory().addMapping(Mapping.parse(isExplicit ? DATA_STREAM_MAPPING.replace('\'', '"') : "{}"));
        shard.getHistory().setColumns(hasColumns);
        Map<String, Long> expectedCounts = new HashMap<>();
        for (int day = 1; day <= 9; day++) {
            long writeMillis = Instant.parse("2027-01-0" + day + "T10:00:00Z").toEpochMilli();
            shard.getHistory().setWriteTime(writeMillis);
            for (String value : values) {
                shard.index(value + day, "{\"@timestamp\":\"" + value.replace("%d", Integer.toString(day)) + "\"}");
            }
            expectedCounts.put(Long.toString(writeMillis), (long) values.size());
        }

        assertThat(countBuckets(ALL, "{'terms':{'field':'@timestamp'}}")).isEqualTo(expectedCounts);
        assertThat(runSearch("{'query':{'term':{'_ignored':'@timestamp'}}}").getTotalHits())
                .isEqualTo(3 * 9);
        assertThat(runSearch("{'query':" + DAY + "}").getFieldTypes().listWarnings())
                .singleElement()
                .asString()
                .contains("estimate");
    }

    /** Each value is repeated, so that its columns could be converted as a whole. */
    @ParameterizedTest
    @CsvSource({
        "false,false,1000",
        "true,false,1000",
        "false,true,1000",
        "true,true,1000",
        "false,false,0",
        "true,false,0"
    })
    void givesAValueOfAnyTypeTheTimeOfItsWrite(boolean hasColumns, boolean isExplicit, int fieldLimit)
            throws IOException {
        List<String> values = List.of(
                "{'$date':'soon','source':'db'}",
                "{'$date':{'$numberLong':'7'}}",
                "{}",
                "[{'a':1},{'a':2}]",
                "{'a':null}",
                "{'a':[]}",
                "true",
                "''",
                "'soon'",
                "[['soon']]",
                "1e999",
                "-99999999999999999999");
        for (String value : values) {
            TestIndex shard = addShard();
            shard.getHistory().addMapping(Mapping.parse(isExplicit ? DATA_STREAM_MAPPING.replace('\'', '"') : "{}"));
            shard.getHistory().setColumns(hasColumns);
            shard.getHistory().setFieldLimit(fieldLimit);
            for (int second = 0; second < 9; second++) {
                shard.getHistory().setWriteTime(1_799_143_200_000L + 1000L * second);
                shard.index("id-" + second, ("{'@timestamp':" + value + "}").replace('\'', '"'));
            }
            long documentCount = 9L * (values.indexOf(value) + 1);

            for (String query : List.of(DAY, "{'term':{'_ignored':'@timestamp'}}")) {
                assertThat(runSearch("{'query':" + query + "}").getTotalHits())
                        .as(value + query)
                        .isEqualTo(documentCount);
            }
        }
        if (fieldLimit > 0) {
            assertThat(runAggregation(ALL, "{'value_count':{'field':'@timestamp'}}")
                            .get("value")
                            .asInt())
                    .isEqualTo(9 * values.size());
        }
        assertThat(runSearch("{'query':{'term':{'@timestamp':'2027-01-05T10:00:08.000Z'}}}")
                        .getTotalHits())
                .isEqualTo(values.size());
        assertThat(runSearch("{'query':{'match':{'@timestamp.source':'db'}}}").getTotalHits())
                .isEqualTo(isExplicit ? 0 : 9);
    }

    @Test
    void takesNoWriteTimeFromAClientIdOfTheGeneratedForm() throws IOException {
        RequestId otherRequest = RequestId.generate(1_700_000_000_000L, new Random(1), 0, 1);
        TestIndex shard = addShard();
        shard.getHistory().setWriteTime(1_799_143_201_000L);
        shard.index(GeneratedIds.formatId(otherRequest, 0), "{\"@timestamp\":\"Jan  5 10:00:00\"}");
        shard.index("web-01-bd35d6f900bc62b7", "{\"@timestamp\":\"Jan  5 10:00:00\"}");

        assertThat(runSearch("{'query':" + DAY + "}").getTotalHits()).isEqualTo(2);
    }

    @Test
    void readsLogTextsInOtherExplicitDatesAndKeepsTheirNumbersMilliseconds() throws IOException {
        List<String> values = List.of("'2027-01-05T10:00:00Z'", "'2027-01-05 10:00:00,123'", "1799143200", "'never'");
        addValues("{'properties':{'time':{'type':'date'}}}", "time", values);

        QueryResult result = runSearch("{'query':" + DAY.replace("@timestamp", "time") + "}");

        assertThat(result.getTotalHits()).isEqualTo(2);
        assertThat(result.getFieldTypes().listWarnings()).hasSize(1);
    }

    @Test
    void reportsTheTextsOfAnotherDynamicDate() throws IOException {
        addValues("{}", "time", List.of("'2027-01-05T10:00:00Z'", "'2027-01-05 10:00:00'"));

        QueryResult result = runSearch("{'query':" + DAY.replace("@timestamp", "time") + "}");

        assertThat(result.getFieldTypes().listWarnings()).hasSize(1);
    }

    @Test
    void prefersTheFormatOfTheMappingAndOfTheQuery() throws IOException {
        addValues(
                "{'properties':{'@timestamp':{'type':'date','format':'strict_date_optional_time||yyyy-dd-MM HH:mm:ss'}}}",
                "@timestamp",
                List.of("'2027-05-01 10:00:00'"));

        assertThat(runSearch("{'query':" + DAY + "}").getTotalHits()).isOne();
        assertThat(runSearch("{'query':{'range':{'@timestamp':{'lt':9999999999,'format':'epoch_millis'}}}}")
                        .getTotalHits())
                .isZero();
    }

    private TestIndex addValues(String mapping, String field, List<String> values) throws IOException {
        TestIndex shard = addShard();
        shard.getHistory().addMapping(Mapping.parse(mapping.replace('\'', '"')));
        for (int index = 0; index < values.size(); index++) {
            shard.index("id-" + index, ("{'" + field + "':" + values.get(index) + "}").replace('\'', '"'));
        }
        return shard;
    }
}
