package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.primary.WriteBlock;
import io.seqstore.simulator.cluster.NodeProcess;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WriteBlockScenarioTest extends Scenario {
    @Test
    void blockSettlesOnlyAfterTheWritesInFlight() {
        network.holdMessages(matchSlot(replicaA, 0));
        Reply<WriteResults> write = startWrite(WriteAction.INDEX, "a");
        addBlock();
        waitForMetadata(primary);
        assertThat(isSettled()).isFalse();

        network.stopHolding();
        network.deliverHeldMessages();
        cluster.runUntil("the block settles", this::isSettled);

        assertThat(awaitResult(write).getOutcome(0)).isEqualTo(WriteOutcome.CREATED);
        assertThat(indexDocument("b").getFailure(0).getStatus()).isEqualTo(403);
        assertThat(getStatus(primary).maxSeqNo()).isZero();
    }

    @Test
    void retryOfAStoredWriteGetsItsResultAfterAFailover() {
        network.blockLink(primary.getName(), replicaA.getName());
        Reply<WriteResults> write = startWrite(WriteAction.CREATE, "a");
        addBlock();
        promoteCopy(replicaB);
        waitForMetadata(replicaB);
        network.unblockAllLinks();

        assertThat(awaitResult(write).getOutcome(0)).isEqualTo(WriteOutcome.CREATED);
        assertSeqNoOnAllCopies("a", 0);
    }

    /** The deposed primary has no block, and has sent a write to a copy that is promoted after the new primary. */
    @Test
    void writeOfADeposedPrimaryIsVoidedBeforeTheBlockSettles() {
        cutOffFromController(primary);
        network.blockLink(primary.getName(), replicaB.getName());
        Runnable unblockLink = network.blockLink(replicaB.getName(), replicaA.getName());
        startWrite(WriteAction.INDEX, "late");
        blockClients();
        addBlock();
        promoteCopy(replicaB);
        waitForMetadata(replicaB);
        scheduler.runFor(50);
        assertThat(isSettled()).isFalse();

        unblockLink.run();
        cluster.runUntil("the block settles", this::isSettled);
        promoteCopy(replicaA);
        network.unblockAllLinks();

        assertSeqNoOnAllCopies("late", -1);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 100);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void documentsNeverChangeOnceTheBlockHasSettled(int seed) {
        Random random = new Random(seed);
        List<String> ids =
                IntStream.range(0, 12).mapToObj(number -> "id-" + number).toList();
        long settledSeqNo = -2;
        for (String id : ids) {
            injectFault(random);
            startWrite(WriteAction.INDEX, id);
            if (id.equals("id-3")) {
                addBlock();
            }
            for (int step = random.nextInt(60); step > 0; step--) {
                scheduler.runFor(20);
                if (settledSeqNo == -2 && isSettled()) {
                    settledSeqNo =
                            getStatus(cluster.getNode(getShard().primaryNode())).globalCheckpoint();
                }
            }
        }
        network.unblockAllLinks();
        cluster.runUntilConverged();
        cluster.runUntil("the block settles", this::isSettled);

        for (String id : settledSeqNo == -2 ? List.<String>of() : ids) {
            assertThat(readSeqNo(replicaA, id)).as(id).isLessThanOrEqualTo(settledSeqNo);
        }
    }

    private void injectFault(Random random) {
        SimulatedNode node = cluster.getNodes().get(random.nextInt(3));
        switch (random.nextInt(5)) {
            case 0 -> cutOffFromController(node);
            case 1 ->
                network.blockLink(
                        node.getName(),
                        cluster.getNodes().get(random.nextInt(3)).getName());
            case 2 -> {
                node.killProcess();
                node.startProcess();
            }
            default -> network.unblockAllLinks();
        }
    }

    private void addBlock() {
        controller.commitCommand(new Command.Transaction(
                2,
                List.of(new MetadataChange.UpdateSettings(
                        shardId.indexId(), Map.of(IndexSettings.BLOCKS_WRITE.key(), "true"), List.of()))));
    }

    /** As a coordinator decides. */
    private boolean isSettled() {
        String nodeName = getShard().primaryNode();
        NodeProcess process =
                nodeName == null ? null : cluster.getNode(nodeName).findProcess();
        return process != null
                && controller
                        .getMetadata()
                        .getIndex(shardId.indexId())
                        .settings()
                        .isWriteBlocked()
                && process.getMetadataVersion() >= controller.getMetadata().getVersion()
                && WriteBlock.isSettled(getShard(), process.findStatus(shardId));
    }
}
