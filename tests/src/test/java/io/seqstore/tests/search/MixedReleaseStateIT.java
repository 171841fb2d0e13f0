package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.search.StateRequests.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * On the corpus and requests of {@link PhysicalStateIT}, a mixed cluster gives the answer of one of its releases. Without replicas, each
 * search of all indices merges the results of both.
 */
@Tag("external")
class MixedReleaseStateIT {
    /** Release 0.3.0 truncates or omits the values of a later type, so its shards differ from the others. */
    private static final Pattern FIELDS_WITH_SEVERAL_TYPES = Pattern.compile("\\b(count|mixed)\\b|\"c\\*\"");

    private final StateCorpus corpus = new StateCorpus(PhysicalStateIT.SEED);
    private List<Request> requests;
    private TestCluster cluster;

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0"})
    void givesTheAnswerOfOneRelease(String earlierVersion) throws Exception {
        // Release 0.3.0 has neither ES|QL nor objects without subobjects.
        boolean isRelease3 = earlierVersion.equals("0.3.0");
        String mapping = isRelease3 ? StateCorpus.MAPPING.replace("\"subobjects\":false,", "") : StateCorpus.MAPPING;
        requests = PhysicalStateIT.createRequests(corpus).stream()
                .filter(request -> !isRelease3 || isComparableWithRelease3(request))
                .toList();
        List<JsonNode> earlierAnswers;
        List<JsonNode> upgradedAnswers;
        Map<String, List<JsonNode>> answersByCoordinator = new LinkedHashMap<>();
        try (TestCluster started = TestCluster.builder(2)
                .withHeap("1g")
                .withClassPath(ReleaseBuild.getClassPath(earlierVersion))
                .start()) {
            cluster = started;
            PhysicalStateIT.fillIndices(cluster.getClient(), corpus, mapping);
            assertThat(StateCorpus.INDICES.stream().map(index -> cluster.findPrimaryNode(index, 0)))
                    .contains("node-1", "node-2");
            earlierAnswers = fetchAnswers("node-1");
            upgradeNode("node-2");
            cluster.getDataNodeNames().forEach(name -> answersByCoordinator.put(name, fetchAnswers(name)));
            upgradeNode("node-1");
            upgradedAnswers = fetchAnswers("node-1");
        }

        List<String> differences = new ArrayList<>();
        answersByCoordinator.forEach((coordinator, answers) -> {
            for (int index = 0; index < requests.size(); index++) {
                String fromEarlier = JsonComparison.findDifference("", earlierAnswers.get(index), answers.get(index));
                String fromUpgraded = JsonComparison.findDifference("", upgradedAnswers.get(index), answers.get(index));
                if (fromEarlier != null && fromUpgraded != null) {
                    differences.add("%s through %s\n    earlier %s\n    upgraded %s"
                            .formatted(requests.get(index), coordinator, fromEarlier, fromUpgraded));
                }
            }
        });
        assertThat(differences.size())
                .as(
                        "differences from both releases with seed=%d:\n%s\n",
                        PhysicalStateIT.SEED, differences.stream().limit(40).collect(Collectors.joining("\n")))
                .isZero();
        assertThat(earlierAnswers.stream().filter(JsonNode::isObject).count())
                .as("successful requests")
                .isGreaterThan(requests.size() * 3L / 4);
    }

    private static boolean isComparableWithRelease3(Request request) {
        return request.path().endsWith("/_search")
                && !FIELDS_WITH_SEVERAL_TYPES.matcher(request.body()).find();
    }

    private void upgradeNode(String name) throws Exception {
        cluster.stopNodes(name);
        ReleaseBuild.selectThisBuild(cluster, name);
        cluster.startNodes(name);
        cluster.waitForGreen();
    }

    private List<JsonNode> fetchAnswers(String coordinator) {
        Polling.retryUntilSuccess(
                "all shards are searchable through " + coordinator,
                () -> cluster.getClient(coordinator)
                        .get("/corpus-*/_count?q=line:first")
                        .requireSuccess());
        return requests.stream()
                .gather(Gatherers.mapConcurrent(
                        2, request -> PhysicalStateIT.fetchAnswer(cluster.getClient(coordinator), request)))
                .toList();
    }
}
