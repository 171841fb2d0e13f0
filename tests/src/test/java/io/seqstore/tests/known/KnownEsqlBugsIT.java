package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.http.JsonResponse;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open bugs of ES|QL. In queries and expected rows, a single quote stands for a double quote. */
class KnownEsqlBugsIT extends SharedNode {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            REPLACE('abcdefghij', '(.)(.)(.)(.)(.)(.)(.)(.)(.)(.)', '$10') | 'j' | REPLACE('ab', '(.)(.)', '$2') | 'b'
            TO_DATETIME('20270110') | null | TO_DATETIME('2027-01-10') | '2027-01-10T00:00:00.000Z'
            DATE_TRUNC(7 months, '1970-05-01') | '1970-05-01T00:00:00.000Z' | DATE_TRUNC(3 months, '2027-05-10') | '2027-04-01T00:00:00.000Z'
            REVERSE('e\u0301a') | 'ae\u0301' | REVERSE('éa') | 'aé'
            """)
    void evaluatesFunctionsAsElasticsearchDoes(
            String expression, String expected, String control, String controlExpected) {
        checkRows("ROW x = " + control, "[[" + controlExpected + "]]");
        expectFailure("piped-12", () -> checkRowsOrNotice("ROW x = " + expression, "[[" + expected + "]]"));
    }

    @Test
    void keepsLongsExactBesideAnUnsignedLong() {
        String query = "FROM spans | WHERE span_id == 1234567890123456789 | KEEP span_id";
        createIndex("spans", "{}", "{'span_id':1234567890123456789}", "{'span_id':1234567890123456790}");
        checkRows(query, "[[1234567890123456789]]");
        rest.sendRequest("POST /spans/_doc?refresh=true {'span_id':9223372036854775808}");
        expectFailure("piped-5", () -> checkRowsOrNotice(query, "[[1234567890123456789]]"));
    }

    @Test
    void readsAPatternWithAnIndexAtItsFieldLimit() {
        createIndex("app-1", "{}", createWideSource(1000));
        createIndex("app-2", "{}", "{'status':200}");
        assertThat(sendQuery("FROM app-*").requireSuccess().required("values")).hasSize(2);
        rest.sendRequest("POST /app-1/_doc?refresh=true {'status':500}");
        JsonResponse response = sendQuery("FROM app-*");
        expectFailure("piped-7", () -> {
            assertThat(response.status()).as(response.text()).isEqualTo(200);
            assertThat(response.getJson().required("values")).hasSize(3);
        });
    }

    @ParameterizedTest
    @CsvSource({"unsigned_long, DESC, 0, 1", "long, ASC, 9223372036854775807, 9223372036854775806"})
    void sortsNullAfterTheBoundOfAType(String type, String order, long bound, long control) {
        for (long value : List.of(bound, control)) {
            createIndex(
                    "sorted-" + value,
                    "{'properties':{'v':{'type':'" + type + "'}}}",
                    "{}",
                    "{'v':5}",
                    "{}",
                    "{'v':" + value + "}");
        }
        String query = "FROM sorted-%d | SORT v %s NULLS LAST | LIMIT 2";
        checkRows(query.formatted(control, order), "[[5],[" + control + "]]");
        expectFailure("piped-8", () -> checkRows(query.formatted(bound, order), "[[5],[" + bound + "]]"));
    }

    @Test
    void ignoresAMemberNamedKeywordInAnotherIndex() {
        createIndex("search-1", "{}", "{'query':'a'}");
        createIndex(
                "search-2",
                "{'dynamic_templates':[{'strings':{'match_mapping_type':'string','mapping':{'type':'keyword'}}}]}",
                "{'query':{'keyword':'a'}}");
        checkRows("FROM search-1 | WHERE query == 'a' | STATS COUNT(*)", "[[1]]");
        long shownCount = countShownValues("search-*", "query");
        expectFailure(
                "piped-9",
                () -> checkRows("FROM search-* | WHERE query == 'a' | STATS COUNT(*)", "[[" + shownCount + "]]"));
    }

    @Test
    void filtersATextThatWasWrittenBeforeItsMapping() {
        createIndex("unmapped", "{'dynamic':false}", "{'message':'a'}");
        rest.sendRequest("PUT /unmapped/_mapping {'dynamic':true}");
        rest.sendRequest("POST /unmapped/_doc?refresh=true {'message':'a'}");
        long shownCount = countShownValues("unmapped", "message");
        expectFailure(
                "piped-9",
                () -> checkRows("FROM unmapped | WHERE message == 'a' | STATS COUNT(*)", "[[" + shownCount + "]]"));
    }

    private long countShownValues(String indexExpression, String field) {
        JsonNode rows = sendQuery("FROM " + indexExpression + " | KEEP " + field)
                .requireSuccess()
                .required("values");
        return rows.valueStream().filter(row -> row.get(0).asText().equals("a")).count();
    }

    @Test
    void keepsADateOutsideTheRangeOfDateNanos() {
        createIndex("millis", "{'properties':{'time':{'type':'date'}}}", "{'id':1,'time':'9999-12-31T00:00:00Z'}");
        createIndex("nanos", "{'properties':{'time':{'type':'date_nanos'}}}", "{'id':2,'time':'2027-01-01T00:00:00Z'}");
        String expectedRows = "[['9999-12-31T00:00:00.000Z']]";
        checkRows("FROM millis | WHERE id == 1 | KEEP time", expectedRows);
        expectFailure(
                "piped-10", () -> checkRowsOrNotice("FROM millis, nanos | WHERE id == 1 | KEEP time", expectedRows));
    }

    @Test
    void groupsOnceByARepeatedKey() {
        createIndex("tagged", "{'properties':{'tags':{'type':'keyword'}}}", "{'tags':['a','b'],'bytes':100}");
        String expectedRows = "[[100,'a'],[100,'b']]";
        checkRows("FROM tagged | STATS SUM(bytes) BY tags | SORT tags", expectedRows);
        expectFailure(
                "piped-11",
                () -> checkRowsOrNotice("FROM tagged | STATS SUM(bytes) BY tags, tags | SORT tags", expectedRows));
    }

    private void checkRows(String query, String expectedRows) {
        assertThat(sendQuery(query).requireSuccess().required("values")).hasToString(expectedRows.replace('\'', '"'));
    }

    /** Also accepts status 400 or a {@code Warning} header. */
    private void checkRowsOrNotice(String query, String expectedRows) {
        JsonResponse response = sendQuery(query);
        if (response.status() != 400 && response.headers().firstValue("Warning").isEmpty()) {
            checkRows(query, expectedRows);
        }
    }

    /** The explicit limit avoids the warning about the default one. */
    private JsonResponse sendQuery(String query) {
        return rest.client().post("/_query", Map.of("query", query.replace('\'', '"') + " | LIMIT 10"));
    }
}
