package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Settings and policies take effect, are refused, or say why they cannot proceed. */
class LifecycleApiIT extends SharedCluster {
    @Test
    void refusesPlacementAndDurabilityOptionsThatHaveNoEffect() {
        first.sendRequest("PUT /placed {'settings':{'routing.allocation.include._tier_preference':'data_hot'}}");
        for (String request : List.of(
                "PUT /other {'settings':%s}",
                "PUT /placed/_settings %s", "PUT /_component_template/placed {'template':{'settings':%s}}")) {
            first.checkError(request.formatted("{'routing.allocation.require.region':'eu'}"), 400, "require.region");
            first.checkError(
                    request.formatted("{'write.wait_for_active_shards':'all'}"), 400, "wait_for_active_shards");
            first.checkError(request.formatted("{'auto_expand_replicas':'yes'}"), 400, "auto_expand_replicas");
            first.checkError(request.formatted("{'mapping.ignore_malformed':false}"), 400, "ignore_malformed");
            first.checkError(request.formatted("{'search.default_pipeline':'redact'}"), 400, "search.default_pipeline");
        }
        first.checkError(
                "PUT /_ilm/policy/placed {'policy':{'phases':{'warm':{'actions':{'shrink':{'number_of_shards':1}}}}}}",
                400,
                "action [shrink] in phase [warm]");
        String policy = "PUT /_ilm/policy/placed {'policy':{'phases':{'warm':{'actions':{'allocate':%s}}}}}";
        first.checkError(policy.formatted("{'number_of_replicas':-1}"), 400, "number_of_replicas");
        first.checkError(policy.formatted("{'require':{'box':'warm'}}"), 400, "[require] of action [allocate]");
        first.sendRequest(policy.formatted("{'require':{}}"));
    }

    @Test
    void expandsReplicasToTheDataNodes() {
        first.sendRequest("PUT /expanded {'settings':{'number_of_replicas':0,'auto_expand_replicas':'0-1'}}");
        first.checkText("GET /_cat/indices/expanded?h=rep", "1\n");

        first.sendRequest("PUT /expanded/_settings {'auto_expand_replicas':'0-all'}");

        Polling.waitUntil(
                "each node has a copy",
                () -> first.client().get("/_cat/indices/expanded?h=rep").text().equals("2\n"));
    }

    @Test
    void explainsWhatAPolicyWaitsFor() {
        first.sendRequest(
                "PUT /_ilm/policy/daily {'policy':{'phases':{'hot':{'actions':{'rollover':{'max_age':'1d'}}},'delete':{'min_age':'7d','actions':{'delete':{}}}}}}");
        first.sendRequest(
                "PUT /_index_template/explained {'index_patterns':['explained-*'],'template':{'settings':{'lifecycle.name':'daily','lifecycle.rollover_alias':'explained'}}}");
        first.sendRequest("PUT /explained-1 {'aliases':{'explained':{'is_write_index':true}}}");
        first.sendRequest("POST /explained/_rollover");
        first.sendRequest("PUT /explained-stray");
        first.sendRequest("PUT /explained-typo {'settings':{'lifecycle.name':'dayly'}}");
        first.sendRequest("PUT /explainedplain");

        second.checkResponse("GET /explained*/_ilm/explain", 200, """
                {'indices':{'explained-1':{'managed':true,'policy':'daily','step':'complete'},
                            'explained-000002':{'phase':'hot','action':'rollover','step':'check-rollover-ready'},
                            'explainedplain':{'managed':false}}}""");
        assertThat(second.sendRequest("GET /explained*/_ilm/explain?only_errors")
                        .findValuesAsText("reason"))
                .satisfiesExactly(
                        reason -> assertThat(reason).contains("rollover_alias"),
                        reason -> assertThat(reason).contains("[dayly] does not exist"));
    }

    @Test
    void refusesLifecycleInputThatItDoesNotUnderstand() {
        String policy = "PUT /_ilm/policy/unclear {'policy':{'phases':{'delete':%s}}}";
        first.checkError(policy.formatted("{'min_age':'1M','actions':{'delete':{}}}"), 400, "1M");
        first.checkError(policy.formatted("{'actions':{'delete':{'min_age':'30d'}}}"), 400, "min_age");
        first.checkError(policy.formatted("{'min_age':null,'actions':{'delete':{}}}"), 400, "min_age");
        first.checkError(policy.formatted("{'actions':{'delete':false}}"), 400, "must be an object");
        first.sendRequest(policy.formatted("{'actions':{'delete':{'delete_searchable_snapshot':true}}}"));
        first.checkError("PUT /unclear {'settings':{'history.retention_period':'1M'}}", 400, "1M");
        first.checkError("PUT /unclear {'settings':{'lifecycle.min_age':'30d'}}", 400, "lifecycle.min_age");
        first.checkError("PUT /unclear {'settings':{'lifecycle.rollover_date':'x'}}", 400, "rollover_date");
    }

    @Test
    void keepsSkippedIndicesAndWriteIndices() {
        first.sendRequest("PUT /kept-skipped {'settings':{'lifecycle.skip':true}}");
        first.sendRequest("PUT /kept-explicit {'aliases':{'explicit':{'is_write_index':true}}}");
        first.sendRequest("PUT /replaced {'aliases':{'implicit':{}}}");
        first.sendRequest("POST /implicit/_rollover/kept-implicit");
        first.sendRequest("PUT /_ilm/policy/at-once {'policy':{'phases':{'delete':{'actions':{'delete':{}}}}}}");
        first.sendRequest("PUT /kept-*,replaced/_settings {'lifecycle.name':'at-once'}");
        Polling.waitUntil(
                "a poll has run", () -> first.client().get("/replaced").status() == 404);
        first.sendRequest("PUT /expiring {'settings':{'lifecycle.name':'at-once'},'aliases':{'readers':{}}}");
        Polling.waitUntil(
                "another poll has run", () -> first.client().get("/expiring").status() == 404);

        first.checkText("GET /_cat/indices/kept-*?h=index&s=index", "kept-explicit\nkept-implicit\nkept-skipped\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            skipped | PUT /%1$s-1/_settings {'lifecycle.skip':true}
            raised  | PUT /_ilm/policy/%1$s {'policy':{'phases':{'hot':{'actions':{'rollover':{'max_docs':9}}}}}}
            moved   | POST /_aliases {'actions':[{'remove':{'index':'%1$s-1','alias':'%1$s'}},{'add':{'index':'other-%1$s-1','alias':'%1$s'}}]}
            """)
    void abandonsARolloverWhosePolicyNoLongerApplies(String alias, String change) {
        for (String request : List.of(
                "PUT /_ilm/policy/%s {'policy':{'phases':{'hot':{'actions':{'rollover':{'max_docs':1}}}}}}",
                "PUT /%1$s-1 {'aliases':{'%1$s':{}},'settings':{'lifecycle.name':'%1$s','lifecycle.rollover_alias':'%1$s'}}",
                "PUT /_template/%1$s {'index_patterns':['%1$s-*'],'settings':{'number_of_replicas':4,'min_in_sync_copies':5}}",
                "PUT /other-%1$s-1/_doc/1?refresh=true {}",
                "PUT /%1$s/_doc/1?refresh=true {}")) {
            first.sendRequest(request.formatted(alias));
        }
        String successorPath = "/" + alias + "-000002";
        Polling.waitUntil(
                "the rollover waits for shards",
                () -> first.client().get(successorPath).status() == 200);
        first.sendRequest(change.formatted(alias));
        JsonNode expectedIndices = first.sendRequest("GET /_alias/" + alias);

        first.sendRequest("PUT " + successorPath + "/_settings {'number_of_replicas':1,'min_in_sync_copies':1}");
        Polling.waitUntil("the step has ended", () -> {
            String log = contentOf(cluster.getNode("node-1").getLogFile().toFile());
            return log.contains("rolled [" + alias + "] over") || log.contains("step for index [" + alias + "-1]");
        });

        assertThat(first.sendRequest("GET /_alias/" + alias)).isEqualTo(expectedIndices);
    }

    @Test
    void givesBuiltInPolicyOnlyToDataStreams() {
        first.sendRequest("PUT /logs-audit-archive");

        first.checkResponse(
                "GET /logs-audit-archive/_ilm/explain", 200, "{'indices':{'logs-audit-archive':{'managed':false}}}");
    }

    @Test
    void adoptsOnlyTheSuccessorOfAnEqualRollover() {
        first.sendRequest(
                "PUT /tenants-1 {'aliases':{'tenant-a':{'is_write_index':true},'tenant-b':{'is_write_index':true}}}");
        String unassignable = "?timeout=10ms {'settings':{'number_of_replicas':4,'min_in_sync_copies':5}}";
        first.checkError("POST /tenant-a/_rollover" + unassignable, 503, "tenants-000002");
        first.checkError("POST /tenant-a/_rollover" + unassignable, 503, "tenants-000002");
        first.sendRequest("PUT /tenants-000002/_settings {'number_of_replicas':1,'min_in_sync_copies':1}");

        first.checkResponse("POST /tenant-b/_rollover/tenant-b-2", 200, "{'new_index':'tenant-b-2'}");
        first.checkResponse("POST /tenant-a/_rollover?dry_run", 200, "{'new_index':'tenants-000002'}");
        first.checkResponse("POST /tenant-a/_rollover/named?dry_run", 200, "{'new_index':'named'}");
        first.checkResponse(
                "POST /tenant-a/_rollover {'settings':{'number_of_shards':2}}", 200, "{'new_index':'tenants-000003'}");
        first.checkText("GET /_cat/indices/tenants-000003?h=pri", "2\n");
    }

    @ParameterizedTest
    @CsvSource({"unchanged,short", "changed,long"})
    void rollsOverToAnIndexWithTheCurrentTemplateAndDate(String name, String policyName) {
        String template =
                "PUT /_index_template/%1$s {'index_patterns':'%1$s','data_stream':{},'template':{'settings':{'lifecycle.name':'%2$s'}}}";
        first.sendRequest(template.formatted(name, "absent-short"));
        first.sendRequest("PUT /_data_stream/" + name);
        first.checkStatus(
                "POST /" + name
                        + "/_rollover?timeout=10ms {'settings':{'number_of_replicas':4,'min_in_sync_copies':5}}",
                503);
        first.sendRequest("PUT /.ds-" + name
                + "-*-000002/_settings?expand_wildcards=all {'number_of_replicas':1,'min_in_sync_copies':1}");
        first.sendRequest(template.formatted(name, "absent-" + policyName));
        long startMillis = System.currentTimeMillis();

        String indexName = first.sendRequest("POST /" + name + "/_rollover")
                .required("new_index")
                .asText();

        JsonNode explanation = first.sendRequest("GET /" + indexName + "/_ilm/explain");
        assertThat(explanation.findValuesAsText("policy")).containsExactly("absent-" + policyName);
        assertThat(explanation.findPath("lifecycle_date_millis").asLong()).isGreaterThanOrEqualTo(startMillis);
    }

    @Test
    void explainsRolloverThatCannotCreateItsIndex() {
        first.sendRequest(
                "PUT /_ilm/policy/stuck {'policy':{'phases':{'hot':{'actions':{'rollover':{'max_docs':1}}}}}}");
        first.sendRequest("PUT /stuck-000002");
        first.sendRequest(
                "PUT /stuck-000001 {'aliases':{'stuck':{}},'settings':{'lifecycle.name':'stuck','lifecycle.rollover_alias':'stuck'}}");

        assertThat(second.sendRequest("GET /stuck-*/_ilm/explain?only_errors").findValuesAsText("reason"))
                .singleElement()
                .asString()
                .contains("[stuck-000002] already exists");
    }

    @Test
    void refusesTemplateUpdateThatDetachesADataStream() {
        first.sendRequest("PUT /_index_template/attached {'index_patterns':['attached*'],'data_stream':{}}");
        first.sendRequest("PUT /_data_stream/attached");

        first.checkError(
                "PUT /_index_template/attached {'index_patterns':['elsewhere*'],'data_stream':{}}",
                400,
                "data stream [attached]");
        first.checkError(
                "PUT /_index_template/higher {'index_patterns':['attached'],'priority':'1'}",
                400,
                "data stream [attached]");
        first.sendRequest("PUT /_index_template/attached {'index_patterns':['attached'],'data_stream':{}}");
    }

    @Test
    void rollsOverDataStreamWhoseNameHasALineSeparator() {
        String name = "logs-line%E2%80%A8separator-default";
        first.sendRequest("PUT /_data_stream/" + name);

        first.checkStatus("POST /" + name + "/_rollover", 200);
    }

    @Test
    void refusesResetOfAnUnknownSetting() {
        first.sendRequest("PUT /reset {'settings':{'lifecycle.name':'absent','merge.policy.floor_segment':'2mb'}}");

        first.checkError("PUT /reset/_settings {'index':{'lifecycle':null}}", 400, "[index.lifecycle]");
        first.checkError("PUT /reset/_settings {'lifecycle.policy':null}", 400, "[index.lifecycle.policy]");
        first.checkError("PUT /reset/_settings {'merge.policy':null}", 400, "[index.merge.policy]");
        first.sendRequest("PUT /reset/_settings {'lifecycle.name':null,'refresh_interval':null,'blocks.write':null}");
    }

    @Test
    void appliesNullSettingsOverTemplates() {
        String reset = "'settings':{'index.lifecycle.name':null}";
        first.sendRequest("PUT /_component_template/expiring {'template':{'settings':{'lifecycle.name':'absent'}}}");
        first.sendRequest("PUT /_component_template/unexpiring {'template':{%s}}".formatted(reset));
        first.sendRequest("PUT /_index_template/null-a {'index_patterns':['null-a*'],'composed_of':['expiring']}");
        first.sendRequest(
                "PUT /_index_template/null-b {'index_patterns':['null-b*'],'composed_of':['expiring'],'template':{%s}}"
                        .formatted(reset));
        first.sendRequest(
                "PUT /_index_template/null-c {'index_patterns':['null-c*'],'composed_of':['expiring','unexpiring']}");
        first.sendRequest(
                "PUT /_template/null-low {'index_patterns':['null-d*'],'settings':{'lifecycle.name':'absent'}}");
        first.sendRequest("PUT /_template/null-high {'index_patterns':['null-d*'],'order':1,%s}".formatted(reset));

        first.sendRequest("PUT /null-a-1 {'aliases':{'nulls':{}}}");
        first.sendRequest("POST /nulls/_rollover {%s}".formatted(reset));
        first.sendRequest("PUT /null-a {%s}".formatted(reset));
        List.of("b", "c", "d").forEach(suffix -> first.sendRequest("PUT /null-" + suffix));

        assertThat(first.sendRequest("GET /null-*/_ilm/explain?only_managed").findValuesAsText("index"))
                .containsExactly("null-a-1");
        assertThat(first.sendRequest("GET /_template/null-high").toString()).contains("\"index.lifecycle.name\":null");
        first.checkError("PUT /null-a-2 {'settings':{'lifecycle.policy':null}}", 400, "[index.lifecycle.policy]");
        first.checkError(
                "PUT /_index_template/null-e {'index_patterns':['null-e'],'template':{'settings':{'lifecycle':null}}}",
                400,
                "[index.lifecycle]");
    }
}
