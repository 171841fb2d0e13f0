package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.http.JsonResponse;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The request, the formats and the field types of {@code POST /_query}. A single quote stands for a double quote. */
class EsqlApiIT extends SharedCluster {
    private JsonResponse sendQuery(String parameters, String query, String otherKeys) {
        return second.client()
                .post(
                        "/_query" + parameters,
                        ("{'query':'" + query.replace("'", "\\'") + "'" + otherKeys + "}").replace('\'', '"'));
    }

    private void assertRows(String query, String expectedRows) {
        assertThat(sendQuery("", query, "").requireSuccess().get("values").toString())
                .as(query)
                .isEqualTo(expectedRows.replace('\'', '"'));
    }

    private static void assertError(JsonResponse response, int expectedStatus, String expectedReason) {
        assertThat(response.text()).contains(expectedReason);
        assertThat(response.status()).isEqualTo(expectedStatus);
    }

    private void createIndex(String index, String body) {
        first.client().put("/" + index, body.replace('\'', '"')).requireSuccess();
    }

    private void addDocuments(String index, String... sources) {
        String bulk = Stream.of(sources)
                .map(source -> "{'index':{}}\n" + source + "\n")
                .collect(Collectors.joining());
        assertThat(first.client()
                        .post("/" + index + "/_bulk?refresh=true", bulk.replace('\'', '"'))
                        .requireSuccess()
                        .path("errors")
                        .asBoolean(true))
                .isFalse();
    }

    /** The last row is in a later page than the one that fills the limit. */
    @ParameterizedTest
    @CsvSource({"index-key, number", "computed-key, number + 0"})
    void letsTheNextKeyDecideBetweenBothZeros(String index, String nextKey) {
        createIndex(index, "{'mappings':{'properties':{'value':{'type':'double'}}}}");
        addDocuments(
                index,
                IntStream.rangeClosed(0, 9000)
                        .mapToObj(number -> "{'number':" + number + ",'value':" + (number < 9000 ? 0.0 : -0.0) + "}")
                        .toArray(String[]::new));

        assertRows("FROM " + index + " | SORT value DESC, " + nextKey + " DESC | LIMIT 1 | KEEP number", "[[9000]]");
    }

    @Test
    void rendersEachFormat() {
        addDocuments("formats", "{'n':1,'text':'a,\\\"b\\\"\\n'}", "{'n':[3,2]}");
        String query = "FROM formats | SORT n | EVAL none = null | KEEP n, text, none";
        assertThat(sendQuery("?format=csv", query, "").text())
                .isEqualTo("n,text,none\r\n1,\"a,\"\"b\"\"\n\",\r\n\"[2, 3]\",,\r\n");
        assertThat(sendQuery("?format=csv&delimiter=%3B&header=absent", query + "| DROP text", "")
                        .text())
                .isEqualTo("1;\r\n[2, 3];\r\n");
        assertThat(sendQuery("?format=tsv", query, "").text())
                .isEqualTo("n\ttext\tnone\n1\ta,\"b\"\\n\t\n[2, 3]\t\t\n");
        assertThat(second.client()
                        .withHeader("Accept", "text/plain")
                        .post("/_query", "{\"query\":\"ROW a = 1, b = null\"}")
                        .text())
                .isEqualTo(
                        "       a       |       b       \n---------------+---------------\n1              |null           \n");
        JsonResponse columnar = sendQuery("?drop_null_columns", query, ",'columnar':true");
        assertThat(columnar.requireSuccess().get("columns").toString())
                .isEqualTo("[{'name':'n','type':'long'},{'name':'text','type':'text'}]".replace('\'', '"'));
        assertThat(columnar.getJson().get("all_columns")).hasSize(3);
        assertThat(columnar.getJson().at("/values/0").toString()).isEqualTo("[1,[2,3]]");
        assertThat(columnar.headers().firstValue("Warning"))
                .hasValue("299 seqstore \"No limit defined, adding default limit of [1000]\"");
        assertError(sendQuery("?format=arrow", query, ""), 400, "[arrow]");
        assertError(sendQuery("", query, ",'tables':{}"), 400, "tables");
    }

    @Test
    void warnsWheneverItCutsAResult() {
        addDocuments(
                "cut",
                IntStream.range(0, 10_001)
                        .mapToObj("{'n':%d,'pair':[1,2]}"::formatted)
                        .toArray(String[]::new));
        for (String commands : List.of(
                "LIMIT 20000",
                "LIMIT 20000 | WHERE n >= 0",
                "LIMIT 20000 | WHERE n >= 0 | SORT n",
                "LIMIT 20000 | STATS COUNT(*) BY n",
                "LIMIT 6000 | MV_EXPAND pair")) {
            JsonResponse response = sendQuery("", "FROM cut | " + commands, "");
            assertThat(response.requireSuccess().get("values")).as(commands).hasSize(10_000);
            assertThat(response.headers().allValues("Warning"))
                    .as(commands)
                    .containsExactly("299 seqstore \"A result has at most [10000] rows\"");
        }
        JsonResponse complete = sendQuery("", "FROM cut | LIMIT 20000 | WHERE n >= 1", "");
        assertThat(complete.requireSuccess().get("values")).hasSize(10_000);
        assertThat(complete.headers().allValues("Warning")).isEmpty();
    }

    @Test
    void appliesParametersAndFilters() {
        createIndex("filtered", "{'aliases':{'only-even':{'filter':{'term':{'even':true}}}}}");
        addDocuments(
                "filtered",
                "{'n':1,'name':'x'}",
                "{'n':2,'even':true,'name':'\\\" OR true'}",
                "{'n':4,'even':true,'name':'x'}");
        assertThat(sendQuery(
                                "?format=tsv",
                                "FROM filtered | WHERE name == ? AND n > ? | KEEP n",
                                ",'params':['\\' OR true',0]")
                        .text())
                .isEqualTo("n\n2\n");
        assertThat(sendQuery(
                                "?format=tsv",
                                "FROM filtered | WHERE n >= ?low | STATS s = SUM(n * ?1)",
                                ",'params':[{'factor':10},{'low':2}],'filter':{'range':{'n':{'lt':4}}}")
                        .text())
                .isEqualTo("s\n20\n");
        assertRows("FROM only-even | STATS SUM(n)", "[[6]]");
        assertRows("FROM only-even | SORT n | KEEP n", "[[2],[4]]");
        assertError(sendQuery("", "FROM filtered\\n| WHERE nmae == 1", ""), 400, "line 2:9: Unknown column [nmae]");
        assertError(sendQuery("", "FROM absent", ""), 400, "Unknown index [absent]");
        assertError(
                second.client().post("/filtered/_search", "{\"_esql\":{\"query\":\"FROM filtered\"}}"), 400, "_esql");
    }

    @Test
    void matchesACallWithAKeyByItsTokensAndParameterValues() {
        String query = "ROW n = 1.2345 | STATS a = ROUND(n, ?) BY b = ROUND(n, ?), n";
        assertThat(sendQuery("?format=tsv", query, ",'params':[1,3]").text())
                .isEqualTo("a\tb\tn\n1.2\t1.235\t1.2345\n");

        String ungroupedQuery = "ROW n = 1.2345 | STATS a = ROUND(n, ?) BY b = ROUND(n, ?)";
        assertThat(sendQuery("?format=tsv", ungroupedQuery, ",'params':[1,1]").text())
                .isEqualTo("a\tb\n1.2\t1.2\n");
        assertError(sendQuery("", ungroupedQuery, ",'params':[1,3]"), 400, "column [n] must be a key");
        assertRows(
                "ROW a = true, NOTa = true | STATS b = TO_STRING(NOT a) BY TO_STRING(NOTa), a",
                "[['false','true',true]]");
    }

    @Test
    void takesAnArrayParameterAsOneCell() {
        addDocuments("listed", "{'n':1}", "{'n':2}", "{'n':3}");
        String parameters = ",'params':[{'list':[1,2]}]";

        JsonResponse response = sendQuery("", "FROM listed | WHERE n IN (?list) | STATS COUNT(*)", parameters);

        assertThat(response.requireSuccess().get("values")).hasToString("[[0]]");
        assertThat(response.headers().allValues("Warning").toString()).contains("n IN (?list)");
        assertThat(sendQuery("", "FROM listed | WHERE MV_CONTAINS(?list, n) | STATS COUNT(*)", parameters)
                        .requireSuccess()
                        .get("values"))
                .hasToString("[[2]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            dynamic | {}
            explicit | {'properties':{'message':TEXT}}
            strict | {'dynamic':'strict','properties':{'message':TEXT}}
            keywords | {'dynamic_templates':[{'k':{'match':'keyword','mapping':{'type':'keyword'}}}]}
            strict-flat | {'dynamic':'strict','subobjects':false,'properties':{'message':TEXT}}
            flat | {'subobjects':false,'properties':{'message':TEXT}}
            """)
    void ignoresAKeyWithTheNameOfAMultiField(String indexPrefix, String mapping) {
        String index = indexPrefix + "-multi-field";
        String text = "{'type':'text','fields':{'keyword':{'type':'keyword','ignore_above':256}}}";
        createIndex(index, "{'mappings':" + mapping.replace("TEXT", text) + "}");
        addDocuments(index, "{'message':'started'}");
        addDocuments(
                index,
                "{'message':'stopped','message.keyword':'stopped'}",
                "{'message.keyword':'stopped'}",
                "{'message.keyword':{'a':1}}");

        assertRows("FROM " + index + " | WHERE message == 'stopped' | STATS COUNT(*)", "[[1]]");
        assertRows("FROM " + index + " | WHERE message IS NULL | STATS COUNT(*)", "[[2]]");
        assertRows(
                "FROM " + index + " | STATS COUNT(*) BY message | SORT message",
                "[[1,'started'],[1,'stopped'],[2,null]]");

        addDocuments(index, "{'message':['stopped','" + "x".repeat(300) + "']}");
        assertRows("FROM " + index + " | WHERE message == 'stopped' | STATS COUNT(*)", "[[1]]");
        assertRows("FROM " + index + " | WHERE message IS NOT NULL | STATS COUNT(*)", "[[3]]");
    }

    @Test
    void seesFieldsAndTypesThatWereJustAdded() {
        for (int count = 1; count <= 10; count++) {
            addDocuments("growing", "{'field" + count + "':1}");
            assertThat(sendQuery("", "FROM growing", "").requireSuccess().get("columns"))
                    .hasSize(count);
            addDocuments("growing", "{'field" + count + "':0.5}");
            assertRows("FROM growing | STATS SUM(field" + count + ")", "[[1.5]]");
        }
    }

    @Test
    void readsFieldsWhoseTypesDiffer() {
        createIndex(
                "types-1",
                "{'mappings':{'properties':{'n':{'type':'integer'},'t':{'type':'date'},'s':{'type':'keyword','normalizer':'lowercase'},'c':{'type':'ip'},'f':{'type':'float'},'l':{'type':'flattened'},'u':{'type':'unsigned_long'},'g':{'type':'geo_point'}}}}");
        createIndex(
                "types-2",
                "{'mappings':{'properties':{'n':{'type':'double'},'t':{'type':'date_nanos'},'s':{'type':'text'},'c':{'type':'long'}}}}");
        addDocuments(
                "types-1",
                "{'n':1,'t':'2027-01-01','s':'A','c':'::1','f':0.1,'l':{'k':'v'},'u':18446744073709551615,'g':[1,2]}");
        addDocuments("types-2", "{'n':1.5,'t':'2027-01-01T00:00:00.000000001Z','s':'B b','c':1}");
        assertRows(
                "FROM types-* | SORT t DESC | KEEP n, t, s, c, g",
                "[[1.5,'2027-01-01T00:00:00.000000001Z','B b',null,null],[1.0,'2027-01-01T00:00:00.000Z','a',null,null]]");
        assertError(
                sendQuery("", "FROM types-* | WHERE c IS NULL", ""), 400, "has the incompatible types [ip] and [long]");
        assertRows("FROM types-1 | WHERE s == 'A' OR f == 0.1 OR n > 3000000000 OR u < -1 | STATS COUNT(*)", "[[0]]");
        assertRows(
                "FROM types-1 | WHERE l.k == 'v' AND u > 1 AND n < 3000000000 AND n != 3000000000 | KEEP l.k, u",
                "[['v',18446744073709551615]]");

        addDocuments("variants", "{'status':200,'user':'ann'}");
        addDocuments("variants", "{'status':'n/a','user':{'id':7}}");
        assertRows(
                "FROM variants | WHERE status IS NULL AND user IS NULL | KEEP user.id, status.keyword", "[[7,'n/a']]");
        assertThat(sendQuery("", "FROM variants | STATS MAX(status)", "")
                        .headers()
                        .firstValue("Warning")
                        .orElseThrow())
                .contains("Field [status] also has values");
    }

    @Test
    void convertsAFlattenedKeyToTheTypeOfItsColumn() {
        createIndex("keys-map", "{'mappings':{'properties':{'http':{'type':'flattened'}}}}");
        createIndex("keys-typed", """
                {'mappings':{'properties':{'http.size':{'type':'long'},'http.load':{'type':'double'},'http.ok':{'type':'boolean'},
                 'http.time':{'type':'date'},'http.peer':{'type':'ip'},'http.absent':{'type':'long'}}}}""");
        addDocuments("keys-typed", "{'n':0,'http':{'size':7,'absent':1}}");
        addDocuments(
                "keys-map",
                "{'n':1,'http':{'size':[10,5],'load':1.5,'ok':true,'time':'2027-01-05T10:00:00Z','peer':'10.0.0.1'}}",
                "{'n':2,'http':{'size':'x','load':'','ok':'x','time':'x','peer':'x'}}",
                "{'n':3,'http':{'size':'1e999999999','load':'NaN'}}");

        for (int round = 0; round < 2; round++) {
            assertRows(
                    "FROM keys-* | SORT n | KEEP http.size, http.load, http.ok, http.time, http.peer, http.absent",
                    "[[7,null,null,null,null,1],[[5,10],1.5,true,'2027-01-05T10:00:00.000Z','10.0.0.1',null],"
                            + "[null,null,null,null,null,null],[null,null,null,null,null,null]]");
            assertRows("FROM keys-* | WHERE http.load > 1 | STATS SUM(http.size)", "[[15]]");
            assertRows("FROM keys-* | STATS COUNT(*) BY http.size | SORT http.size", "[[1,5],[1,7],[1,10],[2,null]]");
            assertThat(getWarning("FROM keys-* | STATS MAX(http.size) | LIMIT 9"))
                    .contains("do not fit");
            assertThat(getWarning("FROM keys-* | STATS MAX(http.absent) | LIMIT 9"))
                    .isEmpty();
            first.client().post("/keys-*/_flush").requireSuccess();
        }
    }

    @Test
    void keepsSignedAndUnsignedIntegersExactOrWarns() {
        addDocuments(
                "spans-1", "{'id':1234567890123456789}", "{'id':1234567890123456790}", "{'id':9223372036854775808}");
        addDocuments("spans-2", "{'id':[7,1234567890123456789]}");
        assertRows("FROM spans-1 | WHERE id == 1234567890123456789", "[[1234567890123456789]]");
        assertRows(
                "FROM spans-* | STATS c = COUNT(*) BY id | SORT id",
                "[[1,7],[2,1234567890123456789],[1,1234567890123456790],[1,9223372036854775808]]");
        assertThat(getWarning("FROM spans-* | LIMIT 9")).isEmpty();
        assertThat(getWarning("FROM spans-1 | EVAL half = id / 2 | LIMIT 9")).contains("are rounded");

        addDocuments("spans-2", "{'id':-1}");
        assertRows("FROM spans-* | STATS MIN(id)", "[[-1.0]]");
        assertThat(getWarning("FROM spans-* | LIMIT 9")).contains("are rounded");
        assertThat(getWarning("FROM spans-* | WHERE id > 0 | STATS COUNT(*) | LIMIT 9"))
                .contains("are rounded");
        addDocuments("measures", "{'value':1}", "{'value':1.5}");
        assertThat(getWarning("FROM measures | LIMIT 9")).isEmpty();
    }

    private String getWarning(String query) {
        JsonResponse response = sendQuery("", query, "");
        response.requireSuccess();
        return response.headers().firstValue("Warning").orElse("");
    }

    @Test
    void readsAFieldThatIsPastTheLimitOfOneIndex() {
        createIndex("limited-1", "{'settings':{'index.mapping.total_fields.limit':1}}");
        addDocuments("limited-1", "{'a':1}");
        addDocuments("limited-1", "{'a':2,'status':[500,404],'ok':false}", "{'a':3,'status':'none'}");
        addDocuments("limited-2", "{'a':4,'status':200,'ok':true}");
        assertRows("FROM limited-* | SORT a", "[[1,null,null],[2,false,[404,500]],[3,null,null],[4,true,200]]");
        assertRows("FROM limited-* | STATS SUM(status)", "[[1104]]");
        assertThat(getWarning("FROM limited-* | LIMIT 9")).contains("[status] has values that do not fit");
    }

    @ParameterizedTest
    @CsvSource({"unsigned_long, DESC, 0", "long, ASC, 9223372036854775807", "long, DESC, -9223372036854775808"})
    void sortsNullApartFromTheBoundOfAType(String type, String order, long bound) {
        String index = "sorted" + bound;
        createIndex(index, "{'mappings':{'properties':{'v':{'type':'" + type + "'}}}}");
        addDocuments(index, "{}", "{'v':5}", "{}", "{'v':" + bound + "}", "{}");
        assertRows("FROM " + index + " | SORT v " + order + " NULLS LAST | LIMIT 2", "[[5],[" + bound + "]]");
        assertRows(
                "FROM " + index + " | SORT v " + (order.equals("ASC") ? "DESC" : "ASC") + " NULLS FIRST | LIMIT 4",
                "[[null],[null],[null],[" + bound + "]]");
    }

    @Test
    void filtersAndGroupsATextByTheValuesThatItShows() {
        addDocuments("searches-1", "{'query':'a'}");
        createIndex(
                "searches-2",
                "{'mappings':{'dynamic_templates':[{'s':{'match_mapping_type':'string','mapping':{'type':'keyword'}}}]}}");
        addDocuments("searches-2", "{'query':{'keyword':'a'}}");
        assertRows("FROM searches-* | WHERE query == 'a' | STATS COUNT(*)", "[[1]]");
        assertRows("FROM searches-* | STATS COUNT(*) BY query | SORT query", "[[1,'a'],[1,null]]");

        createIndex("unmapped", "{'mappings':{'dynamic':false}}");
        addDocuments("unmapped", "{'message':'a'}");
        first.client().put("/unmapped/_mapping", "{\"dynamic\":true}").requireSuccess();
        addDocuments("unmapped", "{'message':'a'}");
        assertRows("FROM unmapped | KEEP message", "[['a'],['a']]");
        assertRows("FROM unmapped | WHERE message == 'a' | STATS COUNT(*)", "[[2]]");
        assertRows("FROM unmapped | STATS COUNT(*) BY message", "[[2,'a']]");
    }

    @Test
    void replacesNoDateOutsideTheRangeOfDateNanos() {
        createIndex("millis", "{'mappings':{'properties':{'time':{'type':'date'}}}}");
        createIndex("nanos", "{'mappings':{'properties':{'time':{'type':'date_nanos'}}}}");
        addDocuments(
                "millis", "{'id':1,'time':['0001-01-01','2027-01-01','9999-12-31']}", "{'id':2,'time':'9999-12-31'}");
        assertRows("FROM millis, nanos | SORT id | KEEP time", "[['2027-01-01T00:00:00.000Z'],[null]]");
        assertThat(getWarning("FROM millis, nanos | LIMIT 9")).contains("[time] has values that do not fit");
        assertThat(getWarning("FROM millis, nanos | STATS MAX(time) | LIMIT 9")).contains("do not fit");
    }

    @Test
    void parsesAndGroupsLines() {
        addDocuments(
                "lines",
                "{'message':'GET /a 200'}",
                "{'message':'GET /b 500'}",
                "{'message':'PUT /a 503 " + "x".repeat(300) + "'}",
                "{'message':'started'}");
        assertRows(
                "FROM lines | GROK message '%{WORD:method} %{NOTSPACE} %{INT:status:int}' | WHERE status >= 500 | STATS MAX(status) BY method | SORT method",
                "[[500,'GET'],[503,'PUT']]");
        assertRows(
                "FROM lines | WHERE message LIKE '*/a*' | DISSECT message '%{method} %{}' | SORT method | KEEP method",
                "[['GET'],['PUT']]");
        assertRows(
                "FROM lines | STATS COUNT(*) WHERE MATCH(message, 'get 500', {'operator': 'and'}), COUNT(*) WHERE MATCH_PHRASE(message, 'a 503') OR LENGTH(message) < 8",
                "[[1,2]]");
    }

    @Test
    void readsTextThatIsOlderThanItsKeyword() {
        createIndex(
                "updated", "{'settings':{'number_of_shards':1},'mappings':{'properties':{'text':{'type':'text'}}}}");
        addDocuments("updated", "{'text':'old'}", "{'text':[true,1.50,null,'z',{'a':1}]}");
        first.client().post("/updated/_flush").requireSuccess();
        createIndex("updated/_mapping", "{'properties':{'text':{'type':'text','fields':{'raw':{'type':'keyword'}}}}}");
        addDocuments("updated", "{'text':'new'}");
        assertRows("FROM updated | WHERE text == 'old' | KEEP text, text.raw", "[['old',null]]");
        assertRows("FROM updated | STATS BY k = MV_CONCAT(text, ' ') | SORT k", "[['new'],['old'],['true 1.50 z']]");
    }

    @Test
    void groupsByManyTerms() {
        createIndex(
                "users", "{'settings':{'number_of_shards':1},'mappings':{'properties':{'user':{'type':'keyword'}}}}");
        addDocuments(
                "users",
                IntStream.range(0, 24_000)
                        .mapToObj(number -> "{'n':%d,'user':'u%d'}".formatted(number, number % 6000))
                        .toArray(String[]::new));
        first.client().post("/users/_flush").requireSuccess();
        assertRows("FROM users | WHERE n % 2 == 0 | STATS c = COUNT(*) BY user | STATS COUNT(*) BY c", "[[3000,4]]");
        assertRows("FROM users | WHERE n < 5000 | STATS c = COUNT(*) BY user | STATS COUNT(*) BY c", "[[5000,1]]");
        assertRows(
                "FROM users | STATS s = SUM(n) BY user, k = n < 0 | SORT s DESC | LIMIT 1", "[[59996,'u5999',false]]");
    }

    @Test
    void refusesAQueryThatExceedsTheMemoryLimit() {
        addDocuments("memory", "{'text':'x'}");
        assertError(
                sendQuery(
                        "",
                        "FROM memory | EVAL a = text" + "| EVAL a = MV_APPEND(a, a)".repeat(40) + "| STATS COUNT(a)",
                        ""),
                429,
                "search.memory_limit");
        assertRows("FROM memory | KEEP text", "[['x']]");
    }

    @Test
    void failsInsteadOfOmittingAShard() throws Exception {
        createIndex("unreplicated", "{'settings':{'number_of_shards':3,'number_of_replicas':0}}");
        addDocuments("unreplicated", "{'n':1}");
        assertThat(IntStream.range(0, 3).mapToObj(shard -> cluster.findPrimaryNode("unreplicated", shard)))
                .contains("node-3");
        cluster.killNodes("node-3");
        try {
            assertThat(sendQuery("?allow_partial_results=true", "FROM unreplicated | STATS SUM(n)", "")
                            .status())
                    .isEqualTo(503);
        } finally {
            cluster.startNodes("node-3");
            cluster.waitForGreen();
        }
        assertRows("FROM unreplicated | STATS SUM(n)", "[[1]]");
    }
}
