package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.Reply;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WindowScenarioTest extends Scenario {
    @Override
    ClusterSpec getSpec() {
        return ClusterSpec.DEFAULT.withLimits(new ReplicationLimits(4, 4_000, 1 << 20, 1 << 20, 1 << 20, 16_384));
    }

    @Test
    void queuesWritesBeyondTheWindowAndRefusesTheExcess() {
        network.holdMessages(matchSlot(replicaA, 0));
        List<Reply<WriteResults>> replies = IntStream.range(0, 12)
                .mapToObj(number -> startWrite(WriteAction.INDEX, "id-" + number))
                .toList();
        assertThat(getStatus(primary).maxSeqNo()).isEqualTo(3);
        assertThat(awaitFailure(replies.getLast()).getStatus()).isEqualTo(429);

        network.stopHolding();
        assertThat(awaitResult(replies.get(4)).getSeqNo(0)).isEqualTo(4);
        assertSeqNoOnAllCopies("id-11", -1);
    }
}
