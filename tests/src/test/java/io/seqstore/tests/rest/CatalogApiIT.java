package io.seqstore.tests.rest;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CatalogApiIT extends SharedCluster {
    @Test
    void updatesALargeMappingOfManyIndices() {
        for (int number = 0; number < 12; number++) {
            first.sendRequest("PUT /repeated-" + number + " {'mappings':{'_meta':{'text':'"
                    + (number == 5 ? "y" : "x").repeat(400_000) + "'}}}");
        }

        first.sendRequest("PUT /repeated-*/_mapping {'properties':{'added':{'type':'ip'}}}");

        for (int number = 4; number < 8; number++) {
            assertThat(second.sendRequest("GET /repeated-" + number + "/_mapping")
                            .toString())
                    .contains("added", number == 5 ? "yyy" : "xxx");
        }
        first.sendRequest("DELETE /"
                + IntStream.range(0, 12)
                        .mapToObj(number -> "repeated-" + number)
                        .collect(Collectors.joining(",")));
    }

    @Test
    void deletesADocumentOfADataStreamWithALongName() {
        String index = first.sendRequest("PUT /logs-long-" + "x".repeat(245) + "/_create/1 {'@timestamp':1}")
                .path("_index")
                .asText();

        first.checkResponse("DELETE /" + index + "/_doc/1", 200, "{'result':'deleted'}");
        first.sendRequest("DELETE /_data_stream/logs-long-" + "x".repeat(245));
    }

    @Test
    void managesIndicesSettingsAndMappings() {
        first.checkResponse(
                "PUT /managed {'settings':{'index':{'number_of_shards':2,'codec':'x'}},'mappings':{'properties':{'a':{'type':'ip'}}}}",
                200,
                "{'acknowledged':true,'shards_acknowledged':true,'index':'managed'}");
        second.checkError("PUT /managed", 400, "resource_already_exists_exception");
        second.checkError("PUT /other {'settings':{'unknown_key':1}}", 400, "unknown_key");
        second.sendRequest("PUT /managed/_settings {'index.history.retention_period':'1h'}");
        second.sendRequest("PUT /managed/_mapping {'properties':{'b':{'type':'long'}}}");
        second.checkStatus("PUT /managed/_mapping {'properties':{'a':{'type':'long'}}}", 400);
        second.sendRequest("POST /managed/_doc?refresh=true {'c':true}");
        first.checkResponse("GET /managed", 200, """
                {'managed':{'mappings':{'properties':{'a':{'type':'ip'},'b':{'type':'long'},'c':{'type':'boolean'}}},
                 'settings':{'index':{'number_of_shards':'2','number_of_replicas':'2','history':{'retention_period':'1h'}}}}}""");
        first.checkError("DELETE /man*", 400, "Wildcard");
        first.sendRequest("DELETE /managed");
        second.checkStatus("HEAD /managed", 404);
    }

    @Test
    void neverReportsAnAliasAsMissingWhileItsIndexIsReplaced() {
        first.sendRequest("PUT /generation-0 {'aliases':{'replaced':{}}}");
        first.sendRequest("PUT /replaced/_doc/1 {}");
        CompletableFuture<Void> replacements = CompletableFuture.runAsync(
                () -> {
                    for (int generation = 1; generation <= 10; generation++) {
                        first.sendRequest("PUT /generation-%d/_doc/1 {}".formatted(generation));
                        first.sendRequest("""
                        POST /_aliases {'actions':[{'add':{'index':'generation-%d','alias':'replaced'}},
                        {'remove_index':{'index':'generation-%d'}}]}""".formatted(generation, generation - 1));
                    }
                },
                Thread::startVirtualThread);
        JsonClient client = cluster.getClient();
        List<Integer> statuses = Stream.<Supplier<JsonResponse>>of(
                        () -> client.get("/replaced/_doc/1"),
                        () -> client.post("/replaced/_doc", "{}"),
                        () -> client.post("/replaced/_update/1", "{\"doc\":{}}"))
                .gather(Gatherers.mapConcurrent(
                        3,
                        request -> Stream.generate(request)
                                .takeWhile(_ -> !replacements.isDone())
                                .map(JsonResponse::status)
                                .distinct()
                                .toList()))
                .flatMap(List::stream)
                .toList();
        replacements.join();
        assertThat(statuses).contains(200, 201).isSubsetOf(200, 201, 503);
    }

    @Test
    void checksMappingUpdatesAgainstDynamicFields() {
        first.sendRequest("PUT /dynamic {'settings':{'number_of_shards':2}}");
        first.sendRequest("POST /dynamic/_doc?routing=a {'text':'Two words','object':{'a':1},'mixed':1}");
        first.sendRequest("POST /dynamic/_doc?routing=a {'mixed':1.5}");
        String update = "PUT /dynamic/_mapping {'properties':{%s}}";
        second.checkError(update.formatted("'text':{'type':'keyword'}"), 400, "from type [text] to [keyword]");
        second.checkError(update.formatted("'object':{'type':'long'}"), 400, "from type [object] to [long]");
        second.checkError(update.formatted("'text.a':{'type':'long'}"), 400, "from type [text] to [object]");
        second.checkError(update.formatted("'mixed':{'type':'float'}"), 400, "from type [long] to [float]");
        second.sendRequest(update.formatted("'mixed':{'type':'long'}"));
        second.sendRequest(update.formatted("'text':{'type':'text','fields':{'raw':{'type':'keyword'}}}"));
        first.sendRequest("POST /dynamic/_doc?refresh=true {'text':'Two words'}");
        first.checkResponse("POST /dynamic/_count {'query':{'term':{'text.keyword':'Two words'}}}", 200, "{'count':2}");
        first.checkText(
                "GET /dynamic/_mapping/field/*.raw",
                "{'dynamic':{'mappings':{'text.raw':{'full_name':'text.raw','mapping':{'raw':{'type':'keyword'}}}}}}");
    }

    @Test
    void keepsTheFirstDynamicTypeOfASingleShard() {
        first.sendRequest("PUT /single {'settings':{'number_of_shards':1}}");
        first.sendRequest("POST /single/_doc {'mixed':1}");
        first.sendRequest("POST /single/_doc {'mixed':1.5}");
        String update = "PUT /single/_mapping {'properties':{'mixed':{'type':'%s'}}}";
        second.checkError(update.formatted("float"), 400, "from type [long] to [float]");
        second.sendRequest(update.formatted("long"));
    }

    @Test
    void mapsDataStreamTimestampAsDate() {
        first.sendRequest("POST /logs-epoch-default/_doc {'@timestamp':1710063000000}");
        first.sendRequest("POST /logs-epoch-default/_doc?refresh=true {'@timestamp':'2024-03-10T09:30:00Z'}");
        second.checkResponse("GET /logs-epoch-default/_count?q=@timestamp:2024-03-10", 200, "{'count':2}");
    }

    @Test
    void refusesInternalAndUnsupportedSettings() {
        first.sendRequest("PUT /guarded");
        for (String key : List.of("lifecycle.rollover_source_id", "index.lifecycle.provided_name", "restore.source")) {
            first.checkError("PUT /forged {'settings':{'" + key + "':'1'}}", 400, "internal");
            first.checkError("PUT /guarded/_settings {'" + key + "':'1'}", 400, "internal");
            first.checkError("PUT /guarded/_settings {'" + key + "':null}", 400, "internal");
        }
        first.checkError("PUT /guarded/_settings {'refresh*':null}", 400, "wildcard");
        first.checkError(
                "PUT /redefined {'settings':{'analysis':{'analyzer':{'english':{'tokenizer':'keyword'}}}}}",
                400,
                "analyzer.english");
    }

    @Test
    void resetsReplicaCountToZeroOnSingleNode() throws Exception {
        try (TestCluster singleNode = TestCluster.start(1)) {
            RestChecker checker = new RestChecker(singleNode.getClient("node-1"));
            checker.sendRequest("PUT /reset {'settings':{'number_of_replicas':1}}");
            checker.sendRequest("PUT /reset/_settings {'number_of_replicas':null}");
            checker.checkResponse("POST /reset/_doc {}", 201, "{'_shards':{'total':1}}");
        }
    }

    @Test
    void normalizesThePrefixOfTermsEnumInEachIndex() {
        String mapping = "{'mappings':{'properties':{'host':{'type':'keyword'%s}}}}";
        first.sendRequest("PUT /terms-lower " + mapping.formatted(",'normalizer':'lowercase'"));
        first.sendRequest("PUT /terms-plain " + mapping.formatted(""));
        first.sendRequest("PUT /terms-lower/_doc/1?refresh {'host':['Web-1','WEB-2','db']}");
        first.sendRequest("PUT /terms-plain/_doc/1?refresh {'host':['West','west']}");

        String request = "POST /%s/_terms_enum {'field':'host','string':'We','size':%d}";
        second.checkResponse(request.formatted("terms-lower", 9), 200, "{'terms':['web-1','web-2']}");
        second.checkResponse(request.formatted("terms-*", 9), 200, "{'terms':['West','web-1','web-2']}");
        second.checkResponse(request.formatted("terms-*", 2), 200, "{'terms':['West','web-1']}");
        second.checkResponse(request.formatted("terms-none*", 2), 200, "{'terms':[]}");
    }

    @Test
    void listsTheFieldsOfIndicesThatMatchAFilter() {
        first.sendRequest("PUT /caps-old/_doc/1?refresh {'year':2020,'old':1}");
        first.sendRequest("PUT /caps-new/_doc/1?refresh {'year':2027,'new':1}");

        String request = "POST /caps-*/_field_caps?fields=old,new {'index_filter':{'range':{'year':{'gte':%d}}}}";
        assertThat(second.checkResponse(request.formatted(2025), 200, "{'indices':['caps-new']}")
                        .path("fields")
                        .fieldNames())
                .toIterable()
                .containsExactly("new");
        second.checkResponse(request.formatted(2030), 200, "{'indices':[]}");
        second.checkError("POST /caps-*/_field_caps?fields=* {'index_filter':{'unknown':{}}}", 400, "unknown");
    }

    @Test
    void countsOperationsAndMerges() {
        first.sendRequest("PUT /counted {'settings':{'number_of_shards':1,'number_of_replicas':0}}");
        first.sendRequest("POST /counted/_bulk?refresh {'create':{}}\n{}\n{'create':{}}\n{}\n");
        first.sendRequest("POST /counted/_bulk?refresh {'index':{'_id':'1'}}\n{}\n{'delete':{'_id':'1'}}\n");
        first.sendRequest("POST /counted/_forcemerge");

        second.checkResponse(
                "GET /counted/_stats",
                200,
                "{'_all':{'total':{'indexing':{'index_total':3,'delete_total':1,'index_failed':-1},'merges':{'total_docs':-1}}}}");
        waitUntil(
                "the merge is counted",
                () -> second.sendRequest("GET /counted/_stats")
                                .at("/_all/total/merges/total")
                                .asLong()
                        > 0);
    }

    @Test
    void reportsReplicationState() {
        first.sendRequest("PUT /state?wait_for_active_shards=all");
        first.sendRequest(
                "POST /state/_bulk {'index':{'_id':'1'}}\n{'a':1}\n{'index':{'_id':'2'}}\n{}\n{'delete':{'_id':'1'}}\n");
        first.checkStatus("GET /state/_doc/1?preference=_only_nodes:node-3", 404);
        second.checkResponse("GET /state/_operations?shard=0&preference=_only_nodes:node-3", 200, """
                {'global_checkpoint':2,'next_seq_no':3,'operations':[
                  {'_seq_no':0,'_primary_term':1,'op':'index','_id':'1','_version':1,'_source':{'a':1}},
                  {'_id':'2'},{'op':'delete','_id':'1','_version':2}]}""");
        second.checkError("GET /state/_operations?shard=1", 400, "shard");
        first.checkResponse("POST /state/_flush", 200, "{'_shards':{'total':3,'successful':3,'failed':0}}");
        second.checkText("GET /_cat/shards/state?v&h=prirep,state,docs,sqg&s=prirep:desc", """
                prirep state   docs sqg
                r      STARTED 1    2
                r      STARTED 1    2
                p      STARTED 1    2
                """);
        assertThat(second.sendRequest("GET /_cat/recovery/state?format=json&bytes=b")
                        .findValuesAsText("bytes_recovered"))
                .containsExactly("0", "0", "0");
        second.checkResponse("GET /_cat/indices/state?format=json", 200, "[{'health':'green','docs.count':'1'}]");
        second.checkResponse("POST /state/_verify", 200, "{'consistent':true,'shards':[{'copies':[{},{},{}]}]}");
        second.checkResponse(
                "GET /state/_stats", 200, "{'_all':{'primaries':{'docs':{'count':1}},'total':{'docs':{'count':3}}}}");
        second.checkResponse(
                "GET /_cluster/health/state?wait_for_nodes=%3E=3", 200, "{'status':'green','active_shards':3}");
        second.checkResponse("GET /_cluster/health?wait_for_nodes=4&timeout=10ms", 408, "{'timed_out':true}");
        second.sendRequest("POST /state/_refresh");
        second.checkText("GET /_cat/count/state?h=count", "1\n");
        assertThat(second.sendRequest("GET /_cat/allocation?format=json&bytes=b"))
                .hasSize(3)
                .allSatisfy(row -> assertThat(row.get("disk.indices").asLong())
                        .isBetween(1L, row.get("disk.used").asLong()));
        second.checkText("GET /_cat/nodes?h=name", "node-1\nnode-2\nnode-3\n");
        assertThat(second.sendRequest("GET /_nodes/stats/process").findValues("total_in_millis"))
                .hasSize(3)
                .allMatch(millis -> millis.asLong() > 0);
    }

    @Test
    void composesTemplates() {
        first.sendRequest(
                "PUT /_component_template/base {'template':{'settings':{'number_of_shards':2,'refresh_interval':'5s'}}}");
        first.sendRequest("PUT /_template/legacy {'index_patterns':'t*','settings':{'number_of_shards':3}}");
        first.sendRequest("""
                PUT /_index_template/composed {'index_patterns':['templated-*'],'composed_of':['base'],
                 'template':{'settings':{'refresh_interval':'2s'},'mappings':{'properties':{'a':{'type':'ip'}}},'aliases':{'all-templated':{}}}}""");
        second.checkError("PUT /_index_template/rival {'index_patterns':['temp*']}", 400, "same priority");
        second.checkError("DELETE /_component_template/base", 400, "in use by [composed]");
        second.sendRequest("POST /_bulk {'index':{'_index':'templated-1'}}\n{}\n{'index':{'_index':'t1'}}\n{}\n");
        first.checkResponse("GET /all-templated,t1", 200, """
                {'templated-1':{'mappings':{'properties':{'a':{'type':'ip'}}},'settings':{'index':{'number_of_shards':'2','refresh_interval':'2s'}}},
                 't1':{'settings':{'index':{'number_of_shards':'3'}}}}""");
        second.checkResponse(
                "GET /_template/legacy", 200, "{'legacy':{'settings':{'index':{'number_of_shards':'3'}}}}");
        second.checkResponse(
                "GET /_index_template/composed?flat_settings",
                200,
                "{'index_templates':[{'index_template':{'template':{'settings':{'index.refresh_interval':'2s'}}}}]}");
        second.checkText("GET /_cat/templates/comp*?h=n,t,o,c", "composed [templated-*] 0 [base]\n");
        first.sendRequest("DELETE /_index_template/composed");
        second.checkStatus("HEAD /_index_template/composed", 404);
    }

    @Test
    void switchesAliasesAtomically() {
        first.sendRequest("PUT /blue {'aliases':{'current':{}}}");
        first.sendRequest("PUT /green");
        second.checkResponse("PUT /current/_doc/1?require_alias=true {}", 201, "{'_index':'blue'}");
        second.checkError("PUT /green/_doc/1?require_alias=true {}", 404, "not an alias");
        first.checkError("PUT /green/_alias/current {'routing':'a'}", 400, "routing");
        first.checkError("PUT /green/_alias/blue", 400, "invalid_alias_name_exception");
        first.sendRequest("PUT /green/_alias/current");
        second.checkError("POST /current/_doc {}", 429, "no write index");
        first.checkStatus(
                "POST /_aliases {'actions':[{'remove_index':{'index':'blue'}},{'add':{'index':'absent','alias':'x'}}]}",
                404);
        second.checkResponse(
                "GET /_resolve/index/blue,curr*",
                200,
                "{'indices':[{'name':'blue','aliases':['current']}],'aliases':[{'name':'current','indices':['blue','green']}]}");
        first.sendRequest(
                "POST /_aliases {'actions':[{'add':{'index':'green','alias':'blue'}},{'remove_index':{'index':'blue'}}]}");
        second.checkText("GET /_alias/blue,current", "{'green':{'aliases':{'blue':{},'current':{}}}}");
        second.checkResponse("GET /green/_alias/_all", 200, "{'green':{'aliases':{'current':{}}}}");
        second.sendRequest("DELETE /green/_alias/current");
        first.checkStatus("HEAD /_alias/current", 404);
    }

    @Test
    void rollsOverWithoutFailingOrLosingWrites() throws Exception {
        String bulk = "POST /logs-rolling-default/_bulk?filter_path=errors "
                + "{'create':{}}\n{'message':'line'}\n".repeat(10);
        first.checkText(bulk, "{'errors':false}");
        first.checkError("PUT /logs-rolling-default/_doc/1 {}", 400, "append-only");
        first.checkResponse(
                "POST /logs-rolling-default/_rollover {'conditions':{'max_size':'1gb'}}",
                200,
                "{'rolled_over':false,'conditions':{'[max_size: 1gb]':false}}");
        CompletableFuture<?> rollovers = CompletableFuture.runAsync(
                () -> {
                    for (int i = 0; i < 4; i++) {
                        first.checkResponse("POST /logs-rolling-default/_rollover", 200, "{'rolled_over':true}");
                    }
                },
                Thread::startVirtualThread);
        long writtenCount = 10;
        for (; !rollovers.isDone(); writtenCount += 10) {
            second.checkText(bulk, "{'errors':false}");
        }
        rollovers.get();
        assertThat(second.countDocuments("logs-rolling-*")).isEqualTo(writtenCount);
        JsonNode description = second.checkResponse(
                "GET /_data_stream/logs-rolling-default", 200, "{'data_streams':[{'generation':5}]}");
        second.checkError(
                "DELETE /" + description.findValuesAsText("index_name").getLast(), 400, "write index");
        second.sendRequest("DELETE /_data_stream/logs-rolling-default");
        first.checkText("GET /.ds-logs-rolling-*", "{}");
    }

    @Test
    void keepsWriteIndexUntilSuccessorAcceptsWrites() {
        first.sendRequest("PUT /staged-000001 {'aliases':{'staged':{}}}");
        first.checkError("POST /staged/_rollover {'aliases':{'staged':{}}}", 400, "rollover alias");
        first.checkError(
                "POST /staged/_rollover?timeout=10ms {'settings':{'number_of_replicas':3,'min_in_sync_copies':4}}",
                503,
                "still the write index");
        second.checkResponse("POST /staged/_doc {}", 201, "{'_index':'staged-000001'}");
        first.sendRequest("PUT /staged-000002/_settings {'number_of_replicas':2,'min_in_sync_copies':null}");
        first.checkResponse("POST /staged/_rollover", 200, "{'new_index':'staged-000002'}");
        second.checkResponse("POST /staged/_doc {}", 201, "{'_index':'staged-000002'}");
    }

    @Test
    void showsOldestVariantInMapping() {
        first.sendRequest("POST /variants/_doc {'a':'x','b':true}");
        first.sendRequest("POST /variants/_doc {'a':true,'b':'x'}");
        second.checkResponse(
                "GET /variants/_mapping",
                200,
                "{'variants':{'mappings':{'properties':{'a':{'type':'text'},'b':{'type':'boolean'}}}}}");
    }

    @Test
    void matchesAliasesAndDataStreamsInIndexField() {
        first.sendRequest("PUT /aliased-index {'aliases':{'aliased-name':{}}}");
        first.sendRequest("POST /aliased-index/_doc?refresh=true {}");
        first.sendRequest("POST /logs-named-default/_doc?refresh=true {}");
        for (String query : List.of(
                "_index:aliased-name", "_index:aliased-n*", "_index:logs-named-default", "-_index:aliased-name")) {
            second.checkResponse("GET /aliased-index,logs-named-default/_count?q=" + query, 200, "{'count':1}");
        }
    }

    @Test
    void rollsOverBySizeAndAgeAndDeletesByAge() {
        String policy =
                "PUT /_ilm/policy/short {'policy':{'phases':{'hot':{'actions':{'rollover':{%s}}},'delete':{'min_age':'%s','actions':{'delete':{}}}}}}";
        first.sendRequest(policy.formatted("'max_primary_shard_size':'1b'", "1h"));
        first.sendRequest(
                "PUT /_index_template/aging {'index_patterns':'aging','data_stream':{},'template':{'settings':{'index.lifecycle.name':'short'}}}");
        first.sendRequest("POST /aging/_doc {}");
        first.sendRequest("POST /aging/_flush");
        waitForGenerations("000001", "000002");
        first.sendRequest(policy.formatted("'max_age':'1ms'", "1h"));
        first.sendRequest("POST /aging/_doc {}");
        waitForGenerations("000001", "000002", "000003");
        assertThat(second.countDocuments("aging")).isEqualTo(2);
        first.sendRequest(policy.formatted("'max_age':'1ms'", "1ms"));
        waitForGenerations("000003");
        first.checkError("DELETE /_ilm/policy/short", 400, "in use");
        first.checkError(
                "PUT /_ilm/policy/other {'policy':{'phases':{'cold':{'actions':{'searchable_snapshot':{}}}}}}",
                400,
                "searchable_snapshot");
    }

    @Test
    void keepsLinesWithConflictingTypesAndManyFieldNames() {
        StringBuilder bulk = new StringBuilder("POST /logs-conflicts-default/_bulk?filter_path=errors\n");
        List<String> values = List.of("1", "'text'", "{'nested':true}", "[1.5,'x',{}]", "null");
        for (int i = 0; i < 3000; i++) {
            bulk.append("{'create':{}}\n{'value':" + values.get(i % values.size()) + ",'field" + i
                    + "':1,'message':'kept'}\n");
        }
        first.checkText(bulk.toString(), "{'errors':false}");
        assertThat(second.countDocuments("logs-conflicts-default")).isEqualTo(3000);
        second.checkResponse("GET /logs-conflicts-default/_count?q=message:kept", 200, "{'count':3000}");
    }

    private void waitForGenerations(String... expectedSuffixes) {
        Polling.waitUntil(
                "backing indices " + List.of(expectedSuffixes),
                () -> second.sendRequest("GET /_data_stream/aging").findValuesAsText("index_name").stream()
                        .map(name -> name.substring(name.lastIndexOf('-') + 1))
                        .toList()
                        .equals(List.of(expectedSuffixes)));
    }

    @Test
    void storesReservedNamesAndFieldsPastTheLimit() {
        first.sendRequest(
                "PUT /reserved-names {'settings':{'mapping.total_fields.limit':0,'write.wait_for_active_shards':1}}");
        first.sendRequest("PUT /reserved-names/_doc/1?refresh {'_untyped':1,'extra':2}");

        JsonNode hit = first.sendRequest("POST /reserved-names/_search {'query':{'term':{'extra':2}}}")
                .at("/hits/hits/0");

        assertThat(hit.path("_source").has("_untyped")).isTrue();
        assertThat(hit.path("_ignored")).extracting(JsonNode::asText).containsExactly("_untyped");
    }
}
