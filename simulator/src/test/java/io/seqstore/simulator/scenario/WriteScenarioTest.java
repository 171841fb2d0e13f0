package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.port.StoredOperation;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteScenarioTest extends Scenario {
    @Test
    void repairsOneDroppedBatchAmongTwentyThousandReorderedOperations() {
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToReplica.Replicate);
        List<Reply<WriteResults>> replies = new ArrayList<>(List.of(startWrite(WriteAction.INDEX, "dropped")));
        network.discardHeldMessages();
        for (int writer = 0; writer < 64; writer++) {
            replies.add(sendWrite(Collections.nCopies(313, WriteItem.GENERATED)));
        }
        scheduler.runFor(10);
        assertThat(getStatus(primary).maxSeqNo() - getStatus(primary).globalCheckpoint())
                .isGreaterThan(20_000);

        network.stopHolding();
        network.deliverHeldMessages();
        cluster.runUntil("a replica has many gaps", () -> getStatus(replicaA).gapCount() > 5);
        replies.forEach(this::awaitResult);

        assertSeqNoOnAllCopies("dropped", 0);
        assertThat(cluster.getModel(shardId).getCommittedOperationCount()).isEqualTo(1 + 64 * 313);
        assertThat(cluster.getCoverage().getEventCount(Coverage.State.REMOVAL)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 250", "250, 1"})
    void slowUpdatesDoNotDelayTheTicksOfTheirHost(int requestCount, int itemCount) {
        indexDocument("a");
        primary.setUpdateMillis(10);
        // The requests queue behind the reconciliation of a new term.
        promoteCopy(replicaA);
        cluster.runUntilConverged();
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToReplica.Reconcile);
        promoteCopy(primary);
        scheduler.runFor(100);
        List<Reply<WriteResults>> replies = Stream.generate(
                        () -> sendWrite(Collections.nCopies(itemCount, WriteItem.of(WriteAction.UPDATE, "a", null))))
                .limit(requestCount)
                .toList();
        scheduler.runFor(100);
        network.stopHolding();

        cluster.runUntil("the first update runs", () -> primary.getBlockedMillis() > 0);
        assertThat(primary.getBlockedMillis()).isLessThan(Timeouts.LAG_MILLIS);
        assertThat(replies)
                .allSatisfy(
                        reply -> assertThat(awaitResult(reply).getOutcome(0)).isNotEqualTo(WriteOutcome.FAILED));
    }

    @Test
    void resendsTheLastOperationBeforeIdleness() {
        network.holdMessages(matchSlot(replicaA, 0));
        Reply<WriteResults> reply = startWrite(WriteAction.INDEX, "last");
        network.stopHolding();
        assertThat(reply.isDone()).isFalse();
        assertThat(measureMillis(() -> awaitResult(reply))).isLessThan(200);
    }

    @Test
    void acknowledgesAboveAGapAndHidesTheWriteUntilItIsStable() {
        network.holdMessages(matchSlot(replicaA, 0));
        Reply<WriteResults> first = startWrite(WriteAction.INDEX, "first");
        assertThat(indexDocument("second").getSeqNo(0)).isEqualTo(1);
        Reply<Optional<StoredOperation>> get = sendGet(replicaB, "second");
        Reply<Long> barrier = cluster.getClient().sendBarrier(replicaB, shardId);
        scheduler.runFor(300);
        assertThat(List.of(first, get, barrier)).noneMatch(Reply::isDone);

        network.stopHolding();
        assertThat(awaitResult(get)).isPresent();
        assertThat(awaitResult(barrier)).isEqualTo(1);
    }

    @Test
    void waitsForTheFsyncOfEveryCopy() {
        for (SimulatedNode node : cluster.getNodes()) {
            node.setSyncMillis(200);
            assertThat(measureMillis(() -> indexDocument("a"))).isGreaterThanOrEqualTo(200);
            node.setSyncMillis(1);
            scheduler.runFor(1_000);
        }
    }

    @Test
    void lateOperationDoesNotReviveADeletedDocument() {
        network.holdMessages(matchSlot(replicaA, 0));
        startWrite(WriteAction.INDEX, "a");
        awaitResult(startWrite(WriteAction.DELETE, "a"));
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToReplica.Checkpoint);
        network.deliverHeldMessages();
        scheduler.runFor(30);
        assertThat(readSeqNo(replicaA, "a")).isEqualTo(-1);
    }

    @Test
    void announcesTheCheckpointWithinMillisecondsThenSendsNothing() {
        indexDocument("a");
        scheduler.runFor(5);
        assertThat(cluster.getNodes()).allMatch(node -> getStatus(node).globalCheckpoint() == 0);

        scheduler.runFor(1_000);
        assertThat(cluster.getNodes()).allMatch(node -> getStatus(node).retentionFloor() == 0);
        long messageCount = network.getShardMessageCount();
        scheduler.runFor(60_000);
        assertThat(network.getShardMessageCount()).isEqualTo(messageCount);
    }

    @Test
    void resolvesTheItemsOfOneRequestInOrder() {
        WriteResults results = writeItems(Stream.of(
                        WriteAction.DELETE,
                        WriteAction.CREATE,
                        WriteAction.CREATE,
                        WriteAction.UPDATE,
                        WriteAction.UPDATE,
                        WriteAction.DELETE,
                        WriteAction.INDEX)
                .map(action -> WriteItem.of(action, "a", null))
                .toArray(WriteItem[]::new));

        assertThat(IntStream.range(0, 7).mapToObj(results::getOutcome))
                .containsExactly(
                        WriteOutcome.NOT_FOUND,
                        WriteOutcome.CREATED,
                        WriteOutcome.FAILED,
                        WriteOutcome.UPDATED,
                        WriteOutcome.NOOP,
                        WriteOutcome.DELETED,
                        WriteOutcome.CREATED);
        assertThat(results.getFailure(2).getReason())
                .isEqualTo("[a]: version conflict, document already exists (current version [1])");
        assertThat(results.getVersion(6)).isEqualTo(4);
        assertSeqNoOnAllCopies("a", 3);
    }

    @Test
    void appliesConditionsAndExternalVersions() {
        indexDocument("a");
        WriteResults results = writeItems(
                new WriteItem(WriteAction.INDEX, "a", null, 0, 2, VersionType.INTERNAL, 0),
                new WriteItem(WriteAction.INDEX, "a", null, 0, 1, VersionType.INTERNAL, 0),
                new WriteItem(WriteAction.DELETE, "b", null, -1, 0, VersionType.EXTERNAL, 7),
                new WriteItem(WriteAction.INDEX, "b", null, -1, 0, VersionType.EXTERNAL, 7),
                new WriteItem(WriteAction.INDEX, "b", null, -1, 0, VersionType.EXTERNAL_GTE, 7));

        assertThat(IntStream.range(0, 5).mapToObj(results::getOutcome))
                .containsExactly(
                        WriteOutcome.FAILED,
                        WriteOutcome.UPDATED,
                        WriteOutcome.NOT_FOUND,
                        WriteOutcome.FAILED,
                        WriteOutcome.CREATED);
        assertThat(results.getVersion(4)).isEqualTo(7);
    }
}
