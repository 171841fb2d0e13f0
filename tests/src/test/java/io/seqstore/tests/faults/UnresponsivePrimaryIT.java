package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;

import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.Fault;
import org.junit.jupiter.api.Test;

/** A primary that serves no request, although its process runs and reaches the controllers. */
class UnresponsivePrimaryIT {
    private static final String INDEX = "idle";

    @Test
    void failsOverIfABlockedDiskStopsTheMetadataUpdatesOfItsNode() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            String primary = createIdleIndex(scenario);
            String observer = scenario.getDataNodesExcept(primary)[0];
            scenario.injectFault(new Fault.SlowDisk(3_600_000), primary);
            scenario.cluster.getClient(observer).put("/other?timeout=1s", null);

            waitForFailover(scenario, observer);
        }
    }

    @Test
    void failsOverIfNoReplicaReachesAnIdlePrimary() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            String primary = createIdleIndex(scenario);
            String[] replicas = scenario.getDataNodesExcept(primary);
            scenario.blockBothWays(primary, replicas);

            waitForFailover(scenario, replicas[0]);
        }
    }

    @Test
    void failsOverToTheOnlyReplicaIfNoNodeReachesAnIdlePrimary() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            scenario.cluster
                    .getClient()
                    .put("/" + INDEX, "{\"settings\": {\"number_of_shards\": 1, \"number_of_replicas\": 1}}")
                    .requireSuccess();
            String primary = createIdleIndex(scenario);
            String[] otherNodes = scenario.getDataNodesExcept(primary);

            scenario.blockBothWays(primary, otherNodes);

            waitForFailover(scenario, otherNodes[0]);
        }
    }

    /** Returns the node of the primary, once no shard has anything left to send. */
    private static String createIdleIndex(FaultScenario scenario) throws Exception {
        scenario.cluster.getClient().put("/" + INDEX + "/_doc/1", "{}").requireSuccess();
        scenario.stopWorkload();
        scenario.cluster.waitForGreen();
        scenario.runWorkload(3_000);
        return scenario.cluster.findPrimaryNode(INDEX, 0);
    }

    private static void waitForFailover(FaultScenario scenario, String observer) {
        JsonClient client = scenario.cluster.getClient(observer);
        waitUntil(
                "a write through " + observer + " is acknowledged",
                () -> client.post("/" + INDEX + "/_doc?timeout=1s", "{}").status() == 201);
        client.get("/" + INDEX + "/_doc/1").requireSuccess();
    }
}
