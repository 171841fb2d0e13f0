package io.seqstore.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Release;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What release 0.3.0 could not read in a template or mapping is refused until the upgrade is finalized. */
class TemplateUpgradeIT {
    private static final String ANALYSIS =
            "'settings':{'analysis':{'analyzer':{'own':{'tokenizer':'keyword'}},'normalizer':{'own':{'filter':'trim'}}}}";

    /** The path and body of each PUT request. */
    private static final List<String> REQUESTS = """
            /_data_stream/stream/_lifecycle {'data_retention':'7d'}
            /_component_template/week {'template':{'lifecycle':{'data_retention':'7d'}}}
            /_index_template/week {'index_patterns':['week'],'data_stream':{},'template':{'lifecycle':{}}}
            /_index_template/ecs {'index_patterns':['ecs'],'composed_of':['ecs@mappings']}
            /analyzed {ANALYSIS,'mappings':{'properties':{'a':{'type':'text','analyzer':'own'}}}}
            /existing/_mapping {'properties':{'a':{'type':'keyword','fields':{'b':{'type':'keyword','normalizer':'own'}}}}}
            /_template/analyzed {'index_patterns':['t'],ANALYSIS,'mappings':{'dynamic_templates':[{'t':{'match':'*','mapping':{'type':'text','search_analyzer':'own'}}}]}}
            /pattern {'mappings':{'properties':{'message':{'type':'pattern_text'}}}}
            /existing/_settings {'index.lifecycle.origination_date':1700000000000}
            /_ilm/policy/fewer {'policy':{'phases':{'warm':{'actions':{'allocate':{'number_of_replicas':1}}}}}}
            /flat {'mappings':{'subobjects':false}}
            /existing/_mapping {'properties':{'attributes':{'type':'passthrough','priority':1}}}
            /_component_template/kept {'template':{'mappings':{'properties':{'a':{'type':'keyword','synthetic_source_keep':'none'}}}}}
            /dimension {'mappings':{'properties':{'a':{'time_series_dimension':true}}}}
            """.lines().toList();

    @Test
    void acceptsNewTemplateFeaturesOnlyAfterFinalization() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1).withHeap("256m").create()) {
            cluster.setClassPath("node-1", ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION));
            cluster.startAllNodes();
            cluster.killNodes("node-1");
            cluster.setClassPath("node-1", System.getProperty("java.class.path"));
            cluster.startAllNodes();
            JsonClient client = cluster.getClient();
            sendRequest(client, "/_index_template/stream {'index_patterns':['stream'],'data_stream':{}}")
                    .requireSuccess();
            sendRequest(client, "/_data_stream/stream ").requireSuccess();
            sendRequest(client, """
                    /existing {ANALYSIS,'mappings':{'properties':{'point':{'type':'geo_point','synthetic_source_keep':'all'}},
                     'dynamic_templates':[{'t':{'match':'t','mapping':{'time_series_dimension':true}}}]}}""").requireSuccess();

            sendRequest(client, "/_data_stream/logs-old.otel-default ").requireSuccess();
            assertThat(client.post("/v1/logs", "{}").text()).contains("feature level");

            for (String request : REQUESTS) {
                JsonResponse response = sendRequest(client, request);
                assertThat(response.status()).as(request).isEqualTo(400);
                assertThat(response.text()).as(request).contains("feature level");
            }
            client.put("/_cluster/feature_level/" + Release.FEATURE_LEVEL_0_4_0, null)
                    .requireSuccess();

            REQUESTS.forEach(request -> sendRequest(client, request).requireSuccess());
            client.post("/logs-old.otel-default/_rollover").requireSuccess();
            sendRequest(client, "/_data_stream/logs-new.otel-default ").requireSuccess();
            assertThat(client.get("/logs-old.otel-default/_mapping").text()).doesNotContain("passthrough");
            assertThat(client.get("/logs-new.otel-default/_mapping").text()).contains("passthrough");
        }
    }

    @Test
    void typesTheSiblingsOfAMapOnlyAfterFinalization() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1).withHeap("256m").create()) {
            cluster.setClassPath("node-1", ReleaseBuild.getClassPath("0.4.0"));
            cluster.startAllNodes();
            JsonClient client = cluster.getClient();
            indexAttributes(client, "old", "{'http':{'method':'GET'}}", "{'http.size':90}", "{'http.size':1000}");
            cluster.killNodes("node-1");
            cluster.setClassPath("node-1", ReleaseBuild.CURRENT_CLASS_PATH);
            cluster.startAllNodes();
            indexAttributes(client, "new", "{'http':{'method':'GET'}}", "{'http.size':90}");
            sendRequest(client, "/logs-old.otel-default/_mapping {}").requireSuccess();
            indexAttributes(client, "old", "{'http.size':2000}");
            assertThat(client.get("/logs-*/_mapping").requireSuccess().toString())
                    .doesNotContain("http.size");

            client.put("/_cluster/feature_level/" + Release.FEATURE_LEVEL_0_5_0, null)
                    .requireSuccess();
            sendRequest(client, "/logs-old.otel-default/_mapping {}").requireSuccess();
            indexAttributes(client, "old", "{'http.size':20000}");
            assertThat(client.get("/logs-old.otel-default/_count?q=http.size:%3E500")
                            .requireSuccess()
                            .path("count")
                            .asInt())
                    .isEqualTo(3);
        }
    }

    private static void indexAttributes(JsonClient client, String dataset, String... attributes) {
        for (String json : attributes) {
            client.post(
                            "/logs-" + dataset + ".otel-default/_doc?refresh=true",
                            ("{'@timestamp':0,'attributes':" + json + "}").replace('\'', '"'))
                    .requireSuccess();
        }
    }

    private static JsonResponse sendRequest(JsonClient client, String request) {
        String[] parts = request.split(" ", 2);
        return client.put(parts[0], parts[1].replace("ANALYSIS", ANALYSIS).replace('\'', '"'));
    }
}
