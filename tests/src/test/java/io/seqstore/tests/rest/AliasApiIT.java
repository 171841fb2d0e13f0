package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Aliases and rollovers under concurrent requests, and the name lists that select aliases and templates. */
class AliasApiIT extends SharedCluster {
    private static final int REQUEST_COUNT = 12;

    @Test
    void oneOfSeveralConditionalRolloversRollsOver() {
        first.sendRequest("PUT /conditional-1 {'aliases':{'conditional':{'is_write_index':true}}}");
        first.sendRequest("PUT /conditional/_doc/1?refresh=true {}");

        List<JsonNode> responses = sendConcurrently("POST /conditional/_rollover {'conditions':{'max_docs':1}}");

        assertThat(responses)
                .filteredOn(response -> response.required("rolled_over").asBoolean())
                .hasSize(1);
        assertThat(first.sendRequest("GET /_alias/conditional")).hasSize(2);
    }

    @Test
    void eachUnconditionalRolloverReportsItsOwnIndex() {
        first.sendRequest("PUT /_data_stream/logs-unconditional-default");

        List<JsonNode> responses = sendConcurrently("POST /logs-unconditional-default/_rollover");

        assertThat(responses)
                .extracting(response -> response.required("new_index").asText())
                .doesNotHaveDuplicates();
        assertThat(first.sendRequest("GET /_data_stream/logs-unconditional-default")
                        .at("/data_streams/0/indices"))
                .hasSize(REQUEST_COUNT + 1);
    }

    @Test
    void storesEachItemOnceInTheReportedIndexWhileAnAliasMoves() {
        first.sendRequest("PUT /moving-0 {'settings':{'number_of_shards':3},'aliases':{'moving':{}}}");
        first.sendRequest("PUT /moving-1 {'settings':{'number_of_shards':3}}");
        CompletableFuture<?> moves = CompletableFuture.runAsync(
                () -> {
                    for (int move = 0; move < 30; move++) {
                        first.sendRequest(
                                "POST /_aliases {'actions':[{'remove':{'index':'moving-%d','alias':'moving'}},{'add':{'index':'moving-%d','alias':'moving'}}]}"
                                        .formatted(move % 2, (move + 1) % 2));
                    }
                },
                Thread::startVirtualThread);
        Map<String, Long> countsByIndex = new ConcurrentHashMap<>();

        IntStream.range(0, 8)
                .boxed()
                .gather(Gatherers.mapConcurrent(8, writer -> {
                    for (int bulk = 0; !moves.isDone(); bulk++) {
                        String prefix = writer + "-" + bulk + "-";
                        String body = IntStream.range(0, 10)
                                .mapToObj(item -> "{'create':{'_id':'" + prefix + item + "'}}\n{}\n{'index':{}}\n{}\n")
                                .collect(Collectors.joining());
                        second.checkResponse("POST /moving/_bulk " + body, 200, "{'errors':false}")
                                .findValuesAsText("_index")
                                .forEach(index -> countsByIndex.merge(index, 1L, Long::sum));
                    }
                    return writer;
                }))
                .forEach(_ -> {});

        moves.join();
        assertThat(countsByIndex)
                .isEqualTo(Map.of(
                        "moving-0", first.countDocuments("moving-0"), "moving-1", first.countDocuments("moving-1")));
    }

    @Test
    void appliesExclusionsInEveryNameList() {
        first.sendRequest("PUT /listed {'settings':{'refresh_interval':'2s'},'aliases':{'aa':{},'ab':{},'ac':{}}}");
        first.checkText("GET /_alias/a*,-ab", "{'listed':{'aliases':{'aa':{},'ac':{}}}}");
        first.checkText("GET /_cat/aliases/a*,-ab,-ac?h=alias", "aa\n");
        assertThat(first.sendRequest("GET /listed/_settings/index.*,-index.refresh*")
                        .toString())
                .contains("number_of_shards")
                .doesNotContain("refresh");
        assertThat(first.sendRequest("GET /_nodes/node-*,-node-2").path("nodes").fieldNames())
                .toIterable()
                .containsExactly("node-1", "node-3");
        first.sendRequest("DELETE /listed/_alias/a*,-ab");
        first.checkText("GET /listed/_alias", "{'listed':{'aliases':{'ab':{}}}}");

        for (String name : List.of("listed-a", "listed-b")) {
            first.sendRequest("PUT /_index_template/" + name + " {'index_patterns':['" + name + "*']}");
        }
        first.checkText("GET /_cat/templates/listed-*,-listed-b?h=name", "listed-a\n");
        first.checkResponse("GET /_index_template/listed-*,-*-b", 200, "{'index_templates':[{'name':'listed-a'}]}");
        first.sendRequest("DELETE /_index_template/listed-*,-listed-b");
        first.checkResponse("GET /_index_template/listed-*", 200, "{'index_templates':[{'name':'listed-b'}]}");
    }

    private List<JsonNode> sendConcurrently(String request) {
        return IntStream.range(0, REQUEST_COUNT)
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        REQUEST_COUNT, number -> (number % 2 == 0 ? first : second).sendRequest(request)))
                .toList();
    }

    @Test
    void selectsNoAliasAsTheIndexOfAnAction() {
        first.sendRequest("PUT /all-owners {'aliases':{'owner-view':{'filter':{'term':{'owner':1}}}}}");
        first.sendRequest("PUT /owner-2027");

        first.sendRequest("PUT /owner-*/_alias/whole-owner");

        first.checkText("GET /_cat/aliases/whole-owner?h=index", "owner-2027\n");
        first.checkError("PUT /owner-view/_alias/whole-owner", 400, "[owner-view] is an alias");
    }

    @Test
    void keepsTheAliasOnAnIndexThatARemovalExcludes() {
        first.sendRequest("PUT /spared-1 {'aliases':{'spared':{}}}");
        first.sendRequest("PUT /spared-2 {'aliases':{'spared':{}}}");

        first.sendRequest(
                "POST /_aliases {'actions':[{'remove':{'indices':['spared','-spared-2'],'alias':'spared'}}]}");

        first.checkText("GET /_cat/aliases/spared?h=index", "spared-2\n");
    }

    @Test
    void requiresEachAliasOfARemovalToExist() {
        first.sendRequest("PUT /partly {'aliases':{'present':{}}}");

        first.checkError(
                "POST /_aliases {'actions':[{'remove':{'index':'partly','aliases':['present','absent'],'must_exist':true}}]}",
                404,
                "[absent]");
        first.checkStatus("GET /_alias/present", 200);
    }

    @Test
    void removesOnlyAliasesThatPrecedeTheRequestFromIndicesThatThePatternNames() {
        first.sendRequest("PUT /moved-1 {'aliases':{'current':{}}}");
        first.sendRequest("PUT /moved-2");
        first.sendRequest("PUT /unmoved {'aliases':{'current':{},'moved-view':{}}}");

        first.sendRequest(
                "POST /_aliases {'actions':[{'add':{'index':'moved-2','alias':'current'}},{'remove':{'index':'moved-*','alias':'current'}}]}");

        first.checkText("GET /_cat/aliases/current?h=index&s=index", "moved-2\nunmoved\n");
    }
}
