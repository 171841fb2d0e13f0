package io.seqstore.tests.faults;

import static io.seqstore.tests.faults.FieldTypeWorkload.INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.workload.WorkloadOptions;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** New fields of conflicting types appear during faults. {@code -Dfaults.rounds=N} adds N - 1 rounds of random faults. */
class FieldTypeFaultIT {
    private static final String[] CONTROLLERS = {"controller-1", "controller-2", "controller-3"};

    @Test
    void answersAsTheModelDoesOnEveryCopy(@TempDir Path repository) throws Exception {
        TestCluster.Builder builder =
                TestCluster.builder(3).withDedicatedControllers().withSetting("path.repo", repository.toString());
        try (FaultScenario scenario = FaultScenario.start(builder, new WorkloadOptions())) {
            TestCluster cluster = scenario.cluster;
            cluster.getClient()
                    .put(
                            "/" + INDEX,
                            "{\"settings\":{\"number_of_shards\":5},\"mappings\":" + FieldTypeWorkload.MAPPINGS + "}")
                    .requireSuccess();
            cluster.getClient()
                    .put("/" + FirstValueWorkload.INDEX, Map.of("settings", Map.of("number_of_shards", 5)))
                    .requireSuccess();
            cluster.waitForGreen();
            try (FieldTypeWorkload workload = new FieldTypeWorkload(cluster, FaultScenario.SEED);
                    FirstValueWorkload firstValues = new FirstValueWorkload(cluster, FaultScenario.SEED)) {
                injectFaults(scenario);
                workload.finishWrites();
                Map<Integer, String> expectedTypes = firstValues.finishWrites();
                setFieldLimit(cluster, 10_000);

                Map<Integer, String> types = workload.readTypes(INDEX);
                workload.checkObservations(types);
                workload.checkCopies(INDEX, types);
                assertThat(workload.readTypes(FirstValueWorkload.INDEX)).isEqualTo(expectedTypes);

                restoreSnapshot(cluster);
                assertThat(workload.readTypes("restored")).isEqualTo(types);
                workload.checkCopies("restored", types);
            }
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    private static void injectFaults(FaultScenario scenario) throws Exception {
        TestCluster cluster = scenario.cluster;
        scenario.runWorkload(1_500);

        // This node imports segments with fields that its metadata lacks.
        scenario.blockBothWays("node-3", CONTROLLERS);
        scenario.runWorkload(2_500);
        scenario.healNetwork();
        scenario.runWorkload(1_000);

        scenario.pauseNode("controller-1");
        scenario.killNodes("controller-2");
        scenario.runWorkload(4_500);
        scenario.killNodes("node-1");
        scenario.launchNodes("controller-2", "node-1");
        scenario.resumeNode("controller-1");
        cluster.startAllNodes();
        cluster.waitForGreen();

        setFieldLimit(cluster, 10);
        scenario.runWorkload(2_000);
        cluster.getClient().post("/" + INDEX + "/_forcemerge").requireSuccess();
        scenario.killNodes("node-2");
        scenario.eraseDisk("node-2");
        scenario.launchNodes("node-2");
        setFieldLimit(cluster, 80);
        RandomFaults faults = new RandomFaults(scenario, new Random(FaultScenario.SEED));
        for (int round = 1; round < FaultScenario.ROUND_COUNT; round++) {
            cluster.startAllNodes();
            cluster.waitForGreen();
            setFieldLimit(cluster, round % 2 == 0 ? 10 : 60 * (round + 1));
            faults.runRound();
        }
        cluster.startAllNodes();
        cluster.waitForGreen();
    }

    private static void setFieldLimit(TestCluster cluster, int limit) {
        Polling.retryUntilSuccess(
                "the field limit is set",
                () -> cluster.getClient()
                        .put(
                                "/" + INDEX + "," + FirstValueWorkload.INDEX + "/_settings",
                                Map.of("index.mapping.total_fields.limit", limit))
                        .requireSuccess());
    }

    private static void restoreSnapshot(TestCluster cluster) {
        JsonClient client = cluster.getClient();
        client.put("/_snapshot/backup", Map.of("type", "fs", "settings", Map.of("location", "backup")))
                .requireSuccess();
        client.put("/_snapshot/backup/first?wait_for_completion=true", Map.of("indices", INDEX))
                .requireSuccess();
        client.post(
                        "/_snapshot/backup/first/_restore?wait_for_completion=true",
                        Map.of("indices", INDEX, "rename_pattern", INDEX, "rename_replacement", "restored"))
                .requireSuccess();
        cluster.waitForGreen();
    }
}
