package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.primary.AliasFence;
import io.seqstore.replication.primary.PrimaryConfirmation;
import io.seqstore.simulator.cluster.Reply;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AliasScenarioTest extends Scenario {
    @Test
    void moveIsNotConfirmedWhileCopiesWithoutAControllerAcceptWrites() {
        cluster.getNodes().forEach(this::cutOffFromController);
        assertThat(awaitResult(sendAliasWrite()).getOutcome(0)).isEqualTo(WriteOutcome.CREATED);
        waitUntilAbsent(primary, replicaA, replicaB);
        raiseEpoch();

        assertThat(getStatus(primary).primary()).isTrue();
        assertThat(PrimaryConfirmation.isConfirmed(controller.getMetadata(), List.of(shardId), _ -> Set.of()))
                .isFalse();

        network.unblockAllLinks();
        cluster.runUntilConverged();
        waitForMetadata(primary);
        assertThat(AliasFence.isRefusal(awaitResult(sendAliasWrite()), 0)).isTrue();
        assertThat(indexDocument("direct").getOutcome(0)).isEqualTo(WriteOutcome.CREATED);
    }

    /** The new primary cannot tell this write from one that its deposed predecessor stamped after the move was acknowledged. */
    @Test
    void writeThatSurvivesAPromotionDuringAMoveIsNotAcknowledged() {
        network.blockLink(primary.getName(), replicaA.getName());
        Reply<WriteResults> write = sendAliasWrite();
        scheduler.runFor(15);
        raiseEpoch();
        promoteCopy(replicaB);
        waitForMetadata(replicaB);
        network.unblockAllLinks();

        WriteResults results = awaitResult(write);

        assertThat(results.getOutcome(0)).isEqualTo(WriteOutcome.FAILED);
        assertThat(results.getFailure(0).getReason()).contains("outcome unknown");
    }

    @ParameterizedTest
    @CsvSource({"false,CREATED", "true,FAILED"})
    void writeThatSurvivesAPromotionDuringARolloverIsAcknowledgedUnlessItsIndexIsRemoved(
            boolean isRemoved, WriteOutcome expected) {
        network.blockLink(primary.getName(), replicaA.getName());
        Reply<WriteResults> write = sendAliasWrite();
        scheduler.runFor(15);
        controller.commitCommand(new Command.Transaction(
                3,
                List.of(AliasFence.createRolloverChange(controller.getMetadata().getIndex(shardId.indexId())))));
        if (isRemoved) {
            raiseEpoch();
        }
        promoteCopy(replicaB);
        waitForMetadata(replicaB);
        network.unblockAllLinks();

        assertThat(awaitResult(write).getOutcome(0)).isEqualTo(expected);
        assertThat(AliasFence.isRefusal(awaitResult(sendAliasWrite()), 0)).isTrue();
    }

    /** A conflict in the index that has lost the alias would tell a shipper that the document is stored. */
    @Test
    void itemWithoutAnOperationIsNotAnsweredFromTheFormerIndexAfterAPromotion() {
        indexDocument("a");
        network.blockLink(primary.getName(), replicaA.getName());
        Reply<WriteResults> write = sendAliasWrite(WriteItem.of(WriteAction.CREATE, "a", null), WriteItem.GENERATED);
        scheduler.runFor(15);
        raiseEpoch();
        promoteCopy(replicaB);
        waitForMetadata(replicaB);
        network.unblockAllLinks();

        assertThat(awaitResult(write).getFailure(0).getStatus()).isEqualTo(503);
    }

    private void raiseEpoch() {
        controller.commitCommand(new Command.Transaction(
                2, List.of(AliasFence.createEpochChange(controller.getMetadata().getIndex(shardId.indexId())))));
    }

    private Reply<WriteResults> sendAliasWrite() {
        return sendAliasWrite(WriteItem.GENERATED);
    }

    private Reply<WriteResults> sendAliasWrite(WriteItem... items) {
        return cluster.getClient()
                .sendWrite(
                        shardId,
                        cluster.getClient()
                                .createRequest(shardId, List.of(items))
                                .withAliasEpoch(0));
    }
}
