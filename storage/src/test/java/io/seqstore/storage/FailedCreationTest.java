package io.seqstore.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.ShardId;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The creation of a copy fails on a node that has another copy. */
class FailedCreationTest {
    @Test
    void trimAfterLogFailureKeepsOtherCopyIntact() throws IOException {
        TestStorage node = new TestStorage(1);
        node.writeStableBatches(20);
        node.copy.flush();
        node.model.appendState(node.copy);
        assertThat(node.storage.getAppendedPosition()).isGreaterThan(node.storage.getDurablePosition());
        node.disk.setFaultHook((_, path) -> {
            if (path.toString().endsWith(".wal")) {
                throw new IOException("injected log failure");
            }
        });
        assertThatThrownBy(() -> node.storage.createCopy(new ShardId(1, 1), CopyModel.createEmptyState()))
                .hasMessageContaining("injected log failure");
        node.disk.setFaultHook((_, _) -> {});

        node.storage.runFlushes();
        node.restartAfterPowerLoss();

        assertThat(node.storage.getRecoveredCopies()).containsOnlyKeys(TestStorage.SHARD_ID);
        node.model.verifyHistory(node.copy);
    }
}
