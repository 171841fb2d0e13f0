package io.seqstore.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Before the finalization, a snapshot with a feature of level 3 is refused, and nothing of it is restored. */
@Tag("external")
@EnabledIfEnvironmentVariable(named = "SEQSTORE_TEST_TOOLS", matches = ".+")
class RestoreFeatureLevelIT {
    private static final String REPOSITORY = "/_snapshot/backups";
    private static final String WAIT = "?wait_for_completion=true";
    private static final String REGISTRATION = REPOSITORY + " {'type':'fs','settings':{'location':'backups'}}";

    /** @param putRequests one line for each request, with its path and its body */
    private record Feature(String snapshotName, String putRequests, String deletePath) {}

    private static final List<Feature> FEATURES = List.of(
            new Feature("pipeline", "/_ingest/pipeline/p {'processors':[]}", "/_ingest/pipeline/p"),
            new Feature("index-setting", "/app {'settings':{'default_pipeline':'p'}}", "/app"),
            new Feature(
                    "template-setting",
                    "/_template/t {'index_patterns':['t'],'settings':{'final_pipeline':'p'}}",
                    "/_template/t"),
            new Feature(
                    "built-in-component",
                    "/_index_template/t {'index_patterns':['t'],'composed_of':['ecs@mappings']}",
                    "/_index_template/t"),
            new Feature("write-block", "/app {'settings':{'blocks.write':true}}", "/app"),
            new Feature(
                    "readonly",
                    "/_ilm/policy/p {'policy':{'phases':{'warm':{'actions':{'readonly':{}}}}}}",
                    "/_ilm/policy/p"),
            new Feature(
                    "searchable-snapshot",
                    "/_ilm/policy/p {'policy':{'phases':{'cold':{'actions':{'searchable_snapshot':{'snapshot_repository':'backups'}}}}}}",
                    "/_ilm/policy/p"),
            new Feature(
                    "wait-for-snapshot",
                    "/_ilm/policy/p {'policy':{'phases':{'delete':{'actions':{'wait_for_snapshot':{'policy':'daily'}}}}}}",
                    "/_ilm/policy/p"),
            new Feature("later-mapping", """
                    /app {'settings':{'analysis.analyzer.words.tokenizer':'whitespace'}}
                    /app/_doc/1 {}
                    /app/_mapping {'properties':{'message':{'type':'text','analyzer':'words'}}}""", "/app"),
            new Feature("retention", """
                    /_index_template/s {'index_patterns':['s'],'data_stream':{}}
                    /s/_create/1 {}
                    /_data_stream/s/_lifecycle {'data_retention':'7d'}""", "/_data_stream/s"));

    @Test
    void refusesEachFeatureBeforeRestoringAnything(@TempDir Path repository) throws Exception {
        createSnapshots(repository);
        // The two nodes of the previous release keep the controller leadership, and know no level 3.
        try (TestCluster cluster = TestCluster.builder(3)
                .withSetting("path.repo", repository.toString())
                .withClassPath(ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION))
                .start()) {
            cluster.stopNodes("node-1");
            ReleaseBuild.selectThisBuild(cluster, "node-1");
            cluster.startNodes("node-1");
            cluster.waitForGreen();
            JsonClient client = cluster.getClient("node-1");
            sendPutRequests(client, REGISTRATION);
            List<String> emptyCatalog = readCatalog(client);

            SoftAssertions.assertSoftly(softly -> FEATURES.forEach(feature -> {
                JsonResponse response = restoreSnapshot(client, feature.snapshotName);
                softly.assertThat(response.status()).as(feature.snapshotName).isEqualTo(400);
                softly.assertThat(response.text()).as(feature.snapshotName).contains("needs feature level 3");
            }));

            assertThat(client.post(REPOSITORY + "/write-block/_mount" + WAIT, Map.of("index", "app"))
                            .text())
                    .contains("needs feature level 3");
            assertThat(readCatalog(client)).isEqualTo(emptyCatalog);
            restoreSnapshot(client, "compatible").requireSuccess();
            assertThat(client.get("/_index_template/optional").status()).isEqualTo(200);
        }
    }

    /** Each snapshot also has the templates of the first one, which name built-in components without needing them. */
    private static void createSnapshots(Path repository) throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("path.repo", repository.toString())
                .start()) {
            JsonClient client = cluster.getClient();
            sendPutRequests(client, REGISTRATION);
            sendPutRequests(client, """
                    /_component_template/logs@mappings {'template':{'settings':{'default_pipeline':'_none','write.rate_limit':'1mb'}}}
                    /_index_template/optional {'index_patterns':['o'],'composed_of':['logs@mappings','logs@settings'],\
                    'ignore_missing_component_templates':['logs@settings']}""");
            client.put(REPOSITORY + "/compatible" + WAIT, null).requireSuccess();
            for (Feature feature : FEATURES) {
                sendPutRequests(client, feature.putRequests);
                client.put(REPOSITORY + "/" + feature.snapshotName + WAIT, null).requireSuccess();
                client.delete(feature.deletePath).requireSuccess();
            }
        }
    }

    private static void sendPutRequests(JsonClient client, String requests) {
        requests.lines()
                .map(line -> line.replace('\'', '"').split(" ", 2))
                .forEach(parts -> client.put(parts[0], parts[1]).requireSuccess());
    }

    private static JsonResponse restoreSnapshot(JsonClient client, String name) {
        return client.post(REPOSITORY + "/" + name + "/_restore" + WAIT, Map.of("include_global_state", true));
    }

    private static List<String> readCatalog(JsonClient client) {
        return Stream.of(
                        "/_cat/indices?expand_wildcards=all",
                        "/_cat/templates",
                        "/_component_template",
                        "/_ingest/pipeline")
                .map(path -> client.get(path).text())
                .toList();
    }
}
