package io.seqstore.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class RejoinGateTest {
    private static final TermIndex NEWEST_ENTRY = TermIndex.valueOf(7, 90);

    @Test
    void replacedDirectoryNeverTimesOutAndSupportsOnlyCurrentCandidates() {
        RejoinGate gate = new RejoinGate();
        gate.recordStatus("b", new VoterStatus(0, 6, TermIndex.valueOf(6, 95), DirectoryState.CURRENT, false));
        assertThat(gate.tryOpen(Set.of("b", "c"), true)).isFalse();
        assertThat(gate.acceptsLeader(6)).isFalse();
        gate.recordStatus("c", new VoterStatus(0, 7, NEWEST_ENTRY, DirectoryState.CURRENT, false));
        assertThat(gate.tryOpen(Set.of("b", "c"), false)).isTrue();
        assertThat(gate.acceptsLeader(6)).isFalse();
        assertThat(gate.acceptsLeader(7)).isTrue();
        assertThat(gate.acceptsCandidate(7, false, NEWEST_ENTRY)).isFalse();
        assertThat(gate.acceptsCandidate(8, false, TermIndex.valueOf(6, 95))).isFalse();
        assertThat(gate.acceptsCandidate(8, false, NEWEST_ENTRY)).isTrue();
    }

    @Test
    void threeIntactVotersOfFiveSuffice() {
        RejoinGate gate = new RejoinGate();
        for (String voterName : List.of("b", "c", "d")) {
            gate.recordStatus(voterName, new VoterStatus(0, 7, NEWEST_ENTRY, DirectoryState.CURRENT, false));
            assertThat(gate.tryOpen(Set.of("b", "c", "d", "e"), false)).isEqualTo(voterName.equals("d"));
        }
    }
}
