package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.http.JsonClient;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ControllerLinkIT {
    @Test
    void controllersThatCannotReachEachOtherKeepNoQuorum() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            scenario.stopWorkload();
            String leader = scenario.findControllerLeader("node-1");
            List<String> followers = Stream.of("controller-1", "controller-2", "controller-3")
                    .filter(name -> !name.equals(leader))
                    .toList();
            Predicate<String> isSafeToStop = name -> scenario.cluster
                    .getClient("node-1")
                    .get("/_cluster/safe_to_stop?nodes=" + name)
                    .requireSuccess()
                    .required("safe")
                    .asBoolean();
            waitUntil("the leader can be stopped", () -> isSafeToStop.test(leader));

            scenario.blockBothWays(followers.getFirst(), followers.getLast());

            assertThat(isSafeToStop.test(leader)).isFalse();
            assertThat(scenario.cluster
                            .getClient(followers.getFirst())
                            .get("/_cluster/safe_to_stop?nodes=" + leader)
                            .requireSuccess()
                            .required("safe")
                            .asBoolean())
                    .isFalse();
            waitUntil("a follower can be stopped", () -> followers.stream().anyMatch(isSafeToStop));
        }
    }

    @Test
    void stopOfTheOnlyRelayBetweenTwoCopiesIsUnsafe() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            scenario.stopWorkload();
            Supplier<JsonNode> fetchAnswer = () -> scenario.cluster
                    .getClient("controller-1")
                    .get("/_cluster/safe_to_stop?nodes=node-1")
                    .requireSuccess();
            BooleanSupplier isSafe = () -> fetchAnswer.get().required("safe").asBoolean();
            waitUntil("node-1 can be stopped", isSafe);

            scenario.blockBothWays("node-2", "node-3");

            JsonNode answer = fetchAnswer.get();
            assertThat(answer.required("safe").asBoolean()).isFalse();
            assertThat(answer.required("reasons").toString()).contains("[node-2, node-3] do not reach each other");
            scenario.healNetwork();
            waitUntil("node-1 can be stopped again", isSafe);

            scenario.blockConnections("node-2", "node-3");

            assertThat(fetchAnswer.get().required("reasons").toString()).contains("do not reach each other");
        }
    }

    @Test
    void twoControllersWithASlowLinkKeepTheirQuorum() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            scenario.stopWorkload();
            scenario.delayOneWay("node-1", 350, "node-2");
            scenario.delayOneWay("node-2", 350, "node-1");
            scenario.killNodes("node-3");

            for (String name : List.of("node-1", "node-2")) {
                JsonClient client = scenario.cluster.getClient(name);
                waitUntil(
                        name + " confirms the metadata",
                        () -> client.get("/_cluster/health").isSuccessful());
                // The proxy delivers in bursts, so single requests are fast.
                waitUntil(
                        name + " stays ready",
                        () -> IntStream.range(0, 15)
                                .allMatch(_ -> client.get("/_health/ready").isSuccessful()));
            }
        }
    }
}
