package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What a deletion selects, and what it reports if its indices change. */
class DeletionScopeIT {
    private static TestCluster cluster;
    private static RestChecker node;

    @BeforeAll
    static void startNode() throws Exception {
        cluster = TestCluster.builder(1).start();
        node = new RestChecker(cluster.getClient());
        node.sendRequest(
                "PUT /_template/all {'index_patterns':'*','settings':{'number_of_replicas':0,'number_of_shards':1}}");
    }

    @AfterAll
    static void stopNode() {
        cluster.close();
    }

    @Test
    void selectingAllIndicesSkipsAHiddenIndexWithAnAlias() {
        node.sendRequest("PUT /hidden {'settings':{'hidden':true},'aliases':{'audit':{}}}");
        node.sendRequest("PUT /hidden/_doc/1?refresh {'level':'debug'}");

        for (String expression : List.of("*", "_all", "*,-other*")) {
            node.checkResponse("POST /" + expression + "/_delete_by_query?q=level:debug", 200, "{'deleted':0}");
        }
        for (String prefix : List.of("aud*/_count?", "*,audit/_count?", "_count?expand_wildcards=all&")) {
            node.checkResponse("GET /" + prefix + "q=level:debug", 200, "{'count':1}");
        }
        node.checkResponse("GET /_alias/audit", 200, "{'hidden':{'aliases':{'audit':{}}}}");
        for (String path : List.of("/_alias", "/_cat/aliases", "/_cat/shards")) {
            assertThat(cluster.getClient().get(path).text()).as(path).contains("hidden");
        }
    }

    @Test
    void refusesMalformedDeletions() {
        node.sendRequest("PUT /items/_doc/1?refresh {}");

        node.checkError("POST /items/_delete_by_query?q=*&max_docs=5 {'max_docs':1}", 400, "max_docs");
        node.checkError("POST /items/_delete_by_query?q=*&max_docs=-1", 400, "max_docs");
        node.checkError("DELETE //items", 400, "no handler");
        node.checkResponse("POST /items/_delete_by_query?q=*&max_docs=1 {'max_docs':1}", 200, "{'deleted':1}");
        node.checkStatus("POST /items/_delete_by_query?q=absent {'max_docs':null}", 200);
    }
}
