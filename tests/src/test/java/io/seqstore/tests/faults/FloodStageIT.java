package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.faults.FaultScenario.LOGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.Fault;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Disks below the flood-stage watermark. */
class FloodStageIT {
    @Test
    void writesContinueWhileTheMinimumOfCopiesHasSpace() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            String first = scenario.findPrimaryNode();
            String[] others = scenario.getDataNodesExcept(first);
            JsonClient client = scenario.cluster.getClient(others[1]);

            scenario.injectFault(new Fault.NearlyFullDisk(), first);
            scenario.waitUntilOutOfSync(first, others[1]);
            scenario.waitForWrites();
            assertThat(scenario.getRejectedBulkCount()).isZero();
            assertThat(getHealth(client)).isEqualTo("yellow");
            client.put("/created-at-flood-stage/_doc/1", Map.of()).requireSuccess();

            scenario.injectFault(new Fault.NearlyFullDisk(), others[0]);
            waitUntil("writes are refused", () -> writeDocument(client).status() == 429);
            assertThat(writeDocument(client).text()).contains(others[0], "flood-stage", "retained_history_bytes=");
            assertThat(getHealth(client)).isEqualTo("red");

            scenario.injectFault(new Fault.None(), first);
            scenario.waitUntilOutOfSync(others[0], others[1]);
            scenario.waitForWrites();

            scenario.killNodes(first);
            waitUntil(
                    "the error names the disk",
                    () -> writeDocument(client).text().contains("[" + others[0] + "] is at its flood-stage watermark"));

            scenario.injectFault(new Fault.None(), others[0]);
            scenario.recoverCluster();
            scenario.checkPromises();
        }
    }

    private static JsonResponse writeDocument(JsonClient client) {
        return client.put("/created-at-flood-stage/_doc/1?timeout=20s", Map.of());
    }

    private static String getHealth(JsonClient client) {
        return client.get("/_cluster/health/" + LOGS)
                .requireSuccess()
                .get("status")
                .asText();
    }
}
