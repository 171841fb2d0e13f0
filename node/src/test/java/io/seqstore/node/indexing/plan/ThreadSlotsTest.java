package io.seqstore.node.indexing.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ThreadSlotsTest {
    private final ThreadSlots<String> slots = new ThreadSlots<>(2);

    @Test
    void pausesOnlyTheRecoveriesForWhichNoCallerWaits() {
        slots.setRecoveryPaused(true);
        slots.setBlockedPriorities("returning", Set.of(Priority.RECOVERY));
        assertThat(Arrays.stream(Priority.values()).filter(priority -> !slots.hasThread(priority)))
                .containsExactly(Priority.RECOVERY);
        assertThat(slots.pollUnblockedCopy()).isNull();

        slots.setRecoveryPaused(false);
        assertThat(slots.pollUnblockedCopy()).isEqualTo("returning");
    }

    @Test
    void givesAReleasedThreadToASearchedCopyAndThenInOrderOfArrival() {
        slots.acquireThread(Priority.RECOVERY);
        for (String copy : new String[] {"first", "searched", "second", "first"}) {
            slots.setBlockedPriorities(copy, Set.of(Priority.RECOVERY));
        }
        slots.setBlockedPriorities("searched", Set.of(Priority.REQUESTED_RECOVERY));
        assertThat(slots.pollUnblockedCopy()).isNull();
        assertThat(slots.hasThread(Priority.MERGE)).isTrue();

        slots.releaseThread(Priority.RECOVERY);
        assertThat(slots.pollUnblockedCopy()).isEqualTo("searched");
        assertThat(slots.pollUnblockedCopy()).isEqualTo("first");
        assertThat(slots.pollUnblockedCopy()).isEqualTo("second");
        assertThat(slots.pollUnblockedCopy()).isNull();
    }
}
