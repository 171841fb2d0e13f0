package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import java.util.List;
import org.junit.jupiter.api.Test;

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
        }
        String policy = "PUT /_ilm/policy/placed {'policy':{'phases':{'warm':{'actions':{'allocate':%s}}}}}";
        first.checkError(
                policy.formatted("{'number_of_replicas':1}"), 400, "[number_of_replicas] of action [allocate]");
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
}
