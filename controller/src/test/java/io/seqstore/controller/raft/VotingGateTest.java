package io.seqstore.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.NodeAddress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class VotingGateTest {
    @Test
    void spareControllerThatSawTheClusterFormStartsInATerm() {
        NodeAddress voter = NodeAddress.parse("a@a.invalid:1");
        List<NodeAddress> voters = List.of(voter);
        var settings = new RaftSettings(NodeAddress.parse("spare@spare.invalid:1"), voters, Duration.ofMillis(-1), 16);
        var gate = new VotingGate(settings, 1, DirectoryState.REPLACED, true);
        var emptyStatus = new MemberStatus(1, 0, EntryId.NONE, DirectoryState.REPLACED, false, voters, voters);

        gate.recordStatus(voter, emptyStatus);
        gate.recordStatus(
                voter, new MemberStatus(1, 1, new EntryId(1, 1), DirectoryState.CURRENT, true, voters, voters));
        gate.evaluateStatuses(emptyStatus, 0);

        assertThat(gate.isOpen()).isTrue();
        assertThat(gate.getMinimumTerm()).isPositive();
    }
}
