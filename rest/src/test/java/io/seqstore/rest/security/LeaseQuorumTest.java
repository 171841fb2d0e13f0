package io.seqstore.rest.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LeaseQuorumTest {
    private static final List<String> FIRST_NODES = List.of("a", "b", "c");
    private static final List<String> ALL_NODES = List.of("a", "b", "c", "d", "e");

    @Test
    void countsAReplacedSetUntilHalfOfItHasConfirmedItsSuccessor() {
        List<String> cutOffNodes = List.of("a", "b");
        LeaseQuorum grown = new LeaseQuorum(FIRST_NODES, List.of(), List.of()).computeSuccessor(ALL_NODES, List.of());

        assertThat(grown.enforcesAnnouncement(cutOffNodes)).isFalse();
        assertThat(grown.computeSuccessor(List.of("d", "e"), cutOffNodes)).isEqualTo(grown);
        assertThat(grown.computeSuccessor(ALL_NODES, List.of("a")).enforcesAnnouncement(cutOffNodes))
                .isTrue();
    }

    @Test
    void requiresEachNodeThatMayNeedNoLease() {
        LeaseQuorum quorum = new LeaseQuorum(ALL_NODES, List.of(), ALL_NODES).computeSuccessor(ALL_NODES, List.of("a"));

        assertThat(quorum.enforcesAnnouncement(List.of("a"))).isFalse();
        assertThat(quorum.enforcesAnnouncement(List.of("b"))).isTrue();
    }
}
