package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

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

class AliasScenarioTest extends Scenario {
    @Test
    void moveIsNotConfirmedWhileCopiesWithoutAControllerAcceptWrites() {
        cluster.getNodes().forEach(this::cutOffFromController);
        assertThat(awaitResult(sendAliasWrite()).getOutcome(0)).isEqualTo(WriteOutcome.CREATED);
        waitUntilAbsent(primary, replicaA, replicaB);
        controller.commitCommand(new Command.Transaction(
                2, List.of(AliasFence.createEpochChange(controller.getMetadata().getIndex(shardId.indexId())))));

        assertThat(getStatus(primary).primary()).isTrue();
        assertThat(PrimaryConfirmation.isConfirmed(controller.getMetadata(), List.of(shardId), _ -> Set.of()))
                .isFalse();

        network.unblockAllLinks();
        cluster.runUntilConverged();
        waitForMetadata(primary);
        assertThat(AliasFence.isRefusal(awaitResult(sendAliasWrite()), 0)).isTrue();
        assertThat(indexDocument("direct").getOutcome(0)).isEqualTo(WriteOutcome.CREATED);
    }

    private Reply<WriteResults> sendAliasWrite() {
        return cluster.getClient()
                .sendWrite(
                        shardId,
                        cluster.getClient()
                                .createRequest(shardId, List.of(WriteItem.GENERATED))
                                .withAliasEpoch(0));
    }
}
