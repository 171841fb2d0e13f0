package io.seqstore.node.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedQuotaTest {
    private final SharedQuota quota = new SharedQuota(500, "open scrolls", "setting");

    @Test
    void leavesAsMuchAsAnOwnerHolds() {
        assertThat(Stream.of("a", "b", "c").map(this::acquireAll)).containsExactly(250, 125, 63);
        assertThatThrownBy(() -> quota.acquireShare("a", 1)).hasMessageContaining("a has [250] open scrolls");

        quota.releaseShare("a", 250);
        assertThat(acquireAll("a")).isEqualTo(156);
    }

    @Test
    void givesEverythingToRequestsWithoutAnOwner() {
        assertThat(acquireAll(SearchRequest.NO_OWNER)).isEqualTo(500);
        assertThatThrownBy(() -> quota.acquireShare("a", 1)).hasMessageContaining("this node has [500] open scrolls");
    }

    private int acquireAll(String owner) {
        int acquiredCount = 0;
        while (catchThrowable(() -> quota.acquireShare(owner, 1)) == null) {
            acquiredCount++;
        }
        return acquiredCount;
    }
}
