package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The {@code sort} of every hit continues the search at the next hit, also if indices disagree on the type of the field. */
class SearchAfterIT {
    private static TestCluster cluster;
    private static JsonClient client;
    private static int indexCount;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(1);
        client = cluster.getClient();
        createIndex("absent", null, "null");
        createIndex("floats", null, "0.1", "0.7", "1.0");
        createIndex("mixed", null, "1", "0.1", "0.7");
        createIndex("booleans", null, "true", "false");
        createIndex("longs", "long", "1", "9223372036854775807", "-9223372036854775808");
        createIndex("doubles", "double", "1e300", "2e300", "-1e300", "0.0", "-0.0", "9223372036854775807");
        createIndex("fractions", "double", "0.1", "0.100000001", "0.10000000149011612", "0.7", "0.69999999");
        createIndex(
                "unsigned",
                "unsigned_long",
                "0",
                "1",
                "9223372036854775807",
                "9223372036854775808",
                "18446744073709551614",
                "18446744073709551615");
        createIndex("centuries", "date", "'1500-01-01'", "'1500-01-02'", "'2500-01-01'", "'2500-01-02'");
        createIndex("keywords", "keyword", "'1'", "'Infinity'");
        createIndex("millis", "date", "'2024-01-01'", "'2024-01-03'");
        createIndex("nanos", "date_nanos", "'2024-01-02'", "'2024-01-03T00:00:00.000000001Z'");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** Indexes each value and a null twice, on one of two shards. The {@code rank} values of all indices interleave. */
    private static void createIndex(String name, String type, String... values) {
        String properties = type == null ? "{}" : "{'value':{'type':'" + type + "'}}";
        client.put(
                        "/" + name,
                        ("{'settings':{'number_of_shards':2,'number_of_replicas':0},'mappings':{'properties':"
                                        + properties + "}}")
                                .replace('\'', '"'))
                .requireSuccess();
        StringBuilder bulk = new StringBuilder();
        for (int index = 0; index < 2 * (values.length + 1); index++) {
            bulk.append("{'index':{'_id':'%d','routing':'a'}}\n{'value':%s,'rank':%d}\n"
                    .formatted(
                            index,
                            index / 2 < values.length ? values[index / 2] : "null",
                            index % 2 * 10_000 + indexCount * 100 + index));
        }
        indexCount++;
        assertThat(sendRequest("/" + name + "/_bulk?refresh=true", bulk.toString())
                        .requireSuccess()
                        .path("errors")
                        .asBoolean(true))
                .isFalse();
    }

    private static JsonResponse sendRequest(String path, String body) {
        return client.post(path, body.replace('\'', '"'));
    }

    private static JsonResponse searchAfter(String indices, String sortOptions, String after) {
        return sendRequest(
                "/" + indices + "/_search",
                "{'size':100,'sort':[{'value':{" + sortOptions + "}},'rank'],'search_after':" + after + "}");
    }

    private static List<String> getRanks(JsonResponse response) {
        return response.requireSuccess().findValuesAsText("rank");
    }

    private static void assertEveryHitContinues(String indices, String sortOptions) {
        JsonResponse all = searchAfter(indices, sortOptions, "null");
        List<String> ranks = getRanks(all);
        assertThat(ranks).hasSizeGreaterThan(5);
        for (int index = 0; index < ranks.size(); index++) {
            JsonNode after = all.getJson().at("/hits/hits/" + index + "/sort");
            assertThat(getRanks(searchAfter(indices, sortOptions, after.toString())))
                    .as("%s after %s", sortOptions, after)
                    .isEqualTo(ranks.subList(index + 1, ranks.size()));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "floats,absent",
                "booleans,absent",
                "floats,mixed",
                "longs,absent",
                "doubles",
                "millis,nanos",
                "floats,fractions",
                "mixed,fractions",
                "keywords,absent",
                "unsigned",
                "unsigned,longs",
                "longs,doubles",
                "longs,floats",
                "millis,longs"
            })
    void continuesAfterEveryHit(String indices) {
        for (String options :
                List.of("", "'order':'desc'", "'missing':'_first'", "'order':'desc','missing':'_first'")) {
            assertEveryHitContinues(indices, options);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "floats,keyword",
        "keywords,double",
        "booleans,long",
        "unsigned,long",
        "millis,boolean",
        "floats,boolean",
        "floats,long",
        "booleans,keyword",
        "longs,double",
        "floats,float"
    })
    void continuesAlthoughUnmappedTypeDiffers(String index, String unmappedType) {
        for (String order : List.of("asc", "desc")) {
            assertEveryHitContinues(
                    index + ",absent", "'order':'%s','unmapped_type':'%s'".formatted(order, unmappedType));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "floats",
                "mixed",
                "fractions",
                "floats,fractions",
                "booleans",
                "longs",
                "keywords",
                "millis",
                "nanos"
            })
    void continuesOrRefusesWithALiteralMissingValue(String indices) {
        int acceptedCount = 0;
        for (String missing : List.of("1", "0.1", "'1'", "true", "'2024-01-02'")) {
            for (String unmappedType : List.of("", "long", "float", "double", "boolean", "keyword", "date")) {
                String options = "'missing':%s,'unmapped_type':'%s'".formatted(missing, unmappedType);
                if (searchAfter(indices + ",absent", options, "null").status() != 400) {
                    assertEveryHitContinues(indices + ",absent", options);
                    acceptedCount++;
                }
            }
        }
        assertThat(acceptedCount).isPositive();
    }

    @Test
    void ordersAScrollByTheMissingValueInTheTypeOfTheField() {
        String body = "{'size':100,'sort':[{'value':{'missing':'0'%s}},'rank']}";
        assertThat(getRanks(sendRequest("/longs,absent/_search?scroll=1m", body.formatted(""))))
                .isEqualTo(getRanks(sendRequest("/longs,absent/_search", body.formatted(",'unmapped_type':'long'"))));
    }

    @Test
    void ordersFormattedDatesOfBothPrecisionsByTime() {
        String options = "'format':'strict_date_optional_time_nanos'";
        assertEveryHitContinues("millis,nanos", options);
        assertThat(searchAfter("millis,nanos", options, "null")
                        .getJson()
                        .at("/hits/hits")
                        .findValuesAsText("value"))
                .isSorted();
    }

    @Test
    void acceptsAnExtremeThatTheClientRoundedToADouble() {
        assertThat(getRanks(searchAfter("millis", "", "[9223372036854776000,5000]")))
                .hasSize(1);
        assertThat(getRanks(searchAfter("millis", "'order':'desc'", "[-9223372036854776000,5000]")))
                .hasSize(1);
    }

    @Test
    void refusesValuesWhosePositionIsUnknown() {
        assertThat(searchAfter("keywords", "", "[1,0]").text()).contains("must be a string");
        assertThat(searchAfter("nanos", "", "['1704153600000000000',0]").text()).contains("must be a JSON number");
        assertThat(searchAfter("keywords,longs", "", "null").text()).contains("incompatible types [long, string]");
        assertThat(searchAfter("floats", "'_widen_floats':true", "null").text())
                .contains("does not support [_widen_floats]");
    }

    @Test
    void ordersDatesOfBothPrecisionsByTime() {
        for (String options : List.of("", "'numeric_type':'date_nanos'", "'numeric_type':'date'")) {
            assertEveryHitContinues("millis,nanos,centuries", options);
        }
        assertThat(searchAfter("millis,nanos,centuries", "", "null")
                        .getJson()
                        .at("/hits/hits")
                        .findValuesAsText("value"))
                .isSorted();
    }

    @Test
    void convertsToTheNumericType() {
        for (String type : List.of("long", "double")) {
            assertEveryHitContinues("floats,mixed,absent", "'numeric_type':'" + type + "'");
        }
        assertThat(searchAfter("floats", "'numeric_type':'long'", "null")
                        .getJson()
                        .at("/hits/hits/0/sort/0")
                        .toString())
                .isEqualTo("0");
    }

    @Test
    void sumsValuesAlthoughAShardLacksTheField() {
        assertEveryHitContinues("floats,absent", "'mode':'sum'");
    }
}
