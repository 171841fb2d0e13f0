package io.seqstore.replication.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlowControlTest {
    private static final long WINDOW_BYTES = 1_000;

    private final FlowControl flowControl = new FlowControl(WINDOW_BYTES);
    private final HealthPolicy healthPolicy = new HealthPolicy();
    private final List<String> resumedNames = new ArrayList<>();

    @Test
    void stalledNodeDoesNotStopAShardWithoutACopyOnIt() {
        ShardFlow stalled = createShard("stalled");
        CopyProgress silentCopy = stalled.addCopy("silent", 1, () -> true);
        silentCopy.recordBatch(0, WINDOW_BYTES, 0);
        ShardFlow healthy = createShard("healthy");
        healthy.addCopy("responsive", 1, () -> true);

        assertThat(stalled.tryStartWrite(1, 1)).isFalse();
        assertThat(healthy.tryStartWrite(2, 2)).isFalse();
        flowControl.serveWaitingShards(
                2, () -> assertThat(healthy.tryStartWrite(2, 2)).isTrue());
        assertThat(resumedNames).containsExactly("healthy");

        silentCopy.close();
        flowControl.serveWaitingShards(3, () -> {});
        assertThat(resumedNames).containsExactly("healthy", "stalled");
    }

    @Test
    void returnedCreditGoesToTheOldestWrite() {
        ShardFlow busy = createShard("busy");
        busy.recordBatch(0, WINDOW_BYTES, 0);
        assertThat(createShard("newer").tryStartWrite(2, 3)).isFalse();
        assertThat(createShard("older").tryStartWrite(1, 3)).isFalse();
        flowControl.serveWaitingShards(3, () -> {});
        assertThat(resumedNames).isEmpty();

        busy.close();
        flowControl.serveWaitingShards(4, () -> {});

        assertThat(resumedNames).containsExactly("older", "newer");
    }

    private ShardFlow createShard(String name) {
        return new ShardFlow(flowControl, healthPolicy, 1, "primary", () -> resumedNames.add(name));
    }
}
