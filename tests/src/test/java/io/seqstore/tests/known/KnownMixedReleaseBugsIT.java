package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.rest.RestChecker;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Open bugs of a cluster in which {@code node-1} runs an earlier release, and {@code node-2} this build. */
@Tag("external")
class KnownMixedReleaseBugsIT {
    @Test
    void runsAPipelineEquallyOnBothReleases() throws Exception {
        try (TestCluster cluster = TestCluster.builder(2)
                .withClassPath(ReleaseBuild.getClassPath("0.4.0"))
                .start()) {
            RestChecker previous = new RestChecker(cluster.getClient("node-1"));
            RestChecker upgraded = new RestChecker(cluster.getClient("node-2"));
            previous.sendRequest("PUT /logs {'settings':{'number_of_shards':1,'number_of_replicas':1}}");
            putScript(previous, "equality", "'source':'ctx.result = ctx.list.contains(1.0)'");
            putScript(previous, "last-element", "'source':'ctx.result = ctx.list.get(-1)'");
            putScript(previous, "control", "'source':'ctx.result = ctx.list[-1]'");
            upgradeSecondNode(cluster);
            putScript(
                    upgraded, "condition", "'if':'def list = [0]; list[0] = 1; return true','source':'ctx.result = 1'");
            Polling.retryUntilSuccess(
                    "node-1 has the pipeline", () -> previous.sendRequest("GET /_ingest/pipeline/condition"));
            assertThat(fetchResult(previous, "control")).isEqualTo(fetchResult(upgraded, "control"));
            assertThat(writeDocument(previous, "last-element").status()).isEqualTo(201);
            assertThat(writeDocument(upgraded, "condition").status()).isEqualTo(201);

            JsonNode previousResult = fetchResult(previous, "equality");
            JsonNode upgradedResult = fetchResult(upgraded, "equality");
            int lastElementStatus = writeDocument(upgraded, "last-element").status();
            int conditionStatus = writeDocument(previous, "condition").status();

            expectFailure("second-2", () -> assertThat(upgradedResult).isEqualTo(previousResult));
            expectFailure("second-3", () -> assertThat(lastElementStatus).isEqualTo(201));
            expectFailure("second-5", () -> assertThat(conditionStatus).isEqualTo(201));
        }
    }

    @Test
    void sortsEpochSecondsOfADateFieldBesideRelease3() throws Exception {
        try (TestCluster cluster = TestCluster.builder(2)
                .withClassPath(ReleaseBuild.getClassPath("0.3.0"))
                .start()) {
            RestChecker rest = new RestChecker(cluster.getClient("node-1"));
            rest.sendRequest(
                    "PUT /logs {'settings':{'number_of_shards':2,'number_of_replicas':0},'mappings':{'properties':{'@timestamp':{'type':'date'}}}}");
            cluster.waitForGreen();
            rest.indexDocuments(
                    "logs",
                    IntStream.range(0, 20)
                            .mapToObj(id -> "{'@timestamp':" + (1_799_366_400 + id) + "}")
                            .toList());
            List<String> expectedIds =
                    IntStream.range(0, 20).mapToObj(Integer::toString).toList();
            String search = "POST /logs/_search {'size':20,'sort':{'@timestamp':'asc'}}";
            assertThat(rest.sendRequest(search).findValuesAsText("_id")).isEqualTo(expectedIds);
            assertThat(cluster.findPrimaryNode("logs", 0)).isNotEqualTo(cluster.findPrimaryNode("logs", 1));

            upgradeSecondNode(cluster);
            Polling.retryUntilSuccess("both shards are searchable", () -> rest.countDocuments("logs"));

            List<String> ids = rest.sendRequest(search).findValuesAsText("_id");
            assertThat(ids).containsExactlyInAnyOrderElementsOf(expectedIds);
            expectFailure("upgrade-2", () -> assertThat(ids).isEqualTo(expectedIds));
        }
    }

    private static void putScript(RestChecker rest, String pipelineName, String options) {
        rest.sendRequest("PUT /_ingest/pipeline/" + pipelineName + " {'processors':[{'script':{" + options + "}}]}");
    }

    private static JsonResponse writeDocument(RestChecker rest, String pipelineName) {
        return rest.exchangeRequest("POST /logs/_doc?pipeline=" + pipelineName + " {'list':[1]}");
    }

    private static JsonNode fetchResult(RestChecker rest, String pipelineName) {
        String id = writeDocument(rest, pipelineName)
                .requireSuccess()
                .required("_id")
                .asText();
        return rest.sendRequest("GET /logs/_source/" + id).required("result");
    }

    private static void upgradeSecondNode(TestCluster cluster) throws Exception {
        cluster.stopNodes("node-2");
        ReleaseBuild.selectThisBuild(cluster, "node-2");
        cluster.startNodes("node-2");
        cluster.waitForGreen();
    }
}
