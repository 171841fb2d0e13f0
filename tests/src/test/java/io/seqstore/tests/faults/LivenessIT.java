package io.seqstore.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.Fault;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** During a fault that lasts, a shard that was idle accepts writes within its documented time, or its health is red. */
class LivenessIT {
    private static final String INDEX = "idle";

    /** Twice the sum of a missed keep-alive, a resignation and the removal of a copy below the minimum. */
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    enum LastingFault {
        BROKEN_LINK_WITH_EVERY_COPY_REQUIRED,
        BROKEN_LINK_BETWEEN_THE_LAST_TWO_COPIES,
        BLOCKED_DISK_OF_THE_LAST_REPLICA,
        NO_LINK_BETWEEN_DATA_NODES
    }

    @ParameterizedTest
    @EnumSource
    void shardAcceptsWritesOrIsRed(LastingFault fault) throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            int minCopyCount = fault == LastingFault.BROKEN_LINK_WITH_EVERY_COPY_REQUIRED ? 3 : 2;
            scenario.cluster
                    .getClient()
                    .put(
                            "/" + INDEX,
                            "{\"settings\": {\"number_of_shards\": 1, \"min_in_sync_copies\": " + minCopyCount + "}}")
                    .requireSuccess();
            scenario.stopWorkload();
            scenario.cluster.waitForGreen();
            scenario.runWorkload(3_000);
            String primary = scenario.cluster.findPrimaryNode(INDEX, 0);
            String[] replicas = scenario.getDataNodesExcept(primary);

            switch (fault) {
                case BROKEN_LINK_WITH_EVERY_COPY_REQUIRED -> scenario.blockBothWays(primary, replicas[0]);
                case BROKEN_LINK_BETWEEN_THE_LAST_TWO_COPIES -> {
                    scenario.killNodes(replicas[1]);
                    scenario.blockBothWays(primary, replicas[0]);
                }
                case BLOCKED_DISK_OF_THE_LAST_REPLICA -> {
                    scenario.killNodes(replicas[1]);
                    scenario.injectFault(new Fault.SlowDisk(3_600_000), replicas[0]);
                }
                case NO_LINK_BETWEEN_DATA_NODES -> {
                    scenario.blockBothWays(primary, replicas);
                    scenario.blockBothWays(replicas[0], replicas[1]);
                }
            }

            JsonClient client = scenario.cluster.getClient(primary);
            long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
            while (client.post("/" + INDEX + "/_doc?timeout=1s", "{}").status() != 201 && !isRed(client)) {
                assertThat(deadlineNanos - System.nanoTime())
                        .as("the shard refuses writes after %s, and is not red", TIMEOUT)
                        .isPositive();
            }
        }
    }

    private static boolean isRed(JsonClient client) {
        return client.get("/_cluster/health/" + INDEX)
                .requireSuccess()
                .path("status")
                .asText()
                .equals("red");
    }
}
