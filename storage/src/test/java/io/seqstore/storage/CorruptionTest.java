package io.seqstore.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptionTest {
    @ParameterizedTest
    @ValueSource(strings = {".seg", ".idx", ".ids", "manifest"})
    void scrubFailsCopyWithFlippedByte(String suffix) throws IOException {
        TestStorage test = new TestStorage(1);
        test.writeStableBatches(6);
        test.storage.close();
        Path path = test.findFiles(suffix).getFirst();
        // Bytes 8 to 63 of an id run are padding.
        for (long offset = suffix.equals(".ids") ? 64 : 0;
                offset < test.disk.openForRead(path).getSize();
                offset += 3) {
            MemoryDisk disk = test.disk.copyAfterPowerLoss(test.random);
            NodeStorage storage = TestStorage.openStorage(disk);
            List<ShardId> failedShards = new ArrayList<>();
            storage.setFailureListener((shardId, cause) -> failedShards.add(shardId));
            StoredCopy copy = storage.getRecoveredCopies().get(TestStorage.SHARD_ID);
            disk.corruptByte(path, offset);

            assertThatThrownBy(() -> {
                        test.model.verifyHistory(copy);
                        copy.scrubFiles(byteCount -> {});
                    })
                    .as("offset=%d", offset)
                    .isInstanceOf(CorruptDataException.class);

            assertThat(failedShards).containsExactly(TestStorage.SHARD_ID);
            assertThatThrownBy(() -> copy.findVersion("id")).hasCauseInstanceOf(CorruptDataException.class);
            assertThat(TestStorage.openStorage(disk).listCorruptCopies()).containsExactly(TestStorage.SHARD_ID);
            assertThat(disk.exists(path)).isTrue();
        }
    }

    @Test
    void flippedByteInSyncedLogIsNeverTakenForTornTail() throws IOException {
        TestStorage test = new TestStorage(2);
        test.writeStableBatches(8);
        List<Path> files = test.findFiles(".wal");
        assertThat(files).hasSizeGreaterThan(1);
        for (Path path : files) {
            for (long offset = 0; offset < test.disk.openForRead(path).getSize(); offset++) {
                // The power loss may drop the end marker.
                test.disk.corruptByte(path, offset);
                NodeStorage storage = TestStorage.openStorage(test.disk.copyAfterPowerLoss(test.random));
                test.disk.corruptByte(path, offset);

                // Stamps and padding hold no content. LastFrameTest checks that only they are exempt.
                if (storage.listCorruptCopies().isEmpty()) {
                    assertThat(storage.getDurablePosition())
                            .as("path=%s, offset=%d", path, offset)
                            .isEqualTo(test.storage.getDurablePosition());
                    test.model.verifyHistory(storage.getRecoveredCopies().get(TestStorage.SHARD_ID));
                }
            }
        }
    }

    @Test
    void corruptRecordFailsOnlyItsCopyWhichCanBeRebuilt() throws IOException {
        TestStorage test = new TestStorage(3);
        ShardId otherShardId = new ShardId(1, 1);
        StoredCopy otherCopy = test.storage.createCopy(otherShardId, CopyModel.createEmptyState());
        // Trims the records of the creations, so that the log starts with a batch of otherCopy.
        test.storage.flushAll();
        new CopyModel().writeStableBatches(test.storage, otherCopy, 1, test.random);
        test.writeStableBatches(3);
        test.disk.corruptByte(test.findFiles(".wal").getFirst(), 80);

        test.restartProcess();
        assertThat(test.storage.listCorruptCopies()).containsExactly(otherShardId);
        CopyModel rebuiltModel = new CopyModel();
        rebuiltModel.writeStableBatches(
                test.storage, test.storage.createCopy(otherShardId, CopyModel.createEmptyState()), 2, test.random);
        test.restartAfterPowerLoss();

        test.model.verifyHistory(test.copy);
        rebuiltModel.verifyHistory(test.storage.getRecoveredCopies().get(otherShardId));
    }

    @ParameterizedTest
    @ValueSource(strings = {".wal", "control", ".seg", ".idx", ".ids", "manifest"})
    void missingFileFailsCopyAtStart(String suffix) throws IOException {
        TestStorage test = new TestStorage(4);
        test.writeStableBatches(5);
        test.storage.flushAll();
        test.writeStableBatches(10);
        test.disk.deleteRecursively(test.findFiles(suffix).getFirst());

        test.restartProcess();

        assertThat(test.storage.listCorruptCopies()).containsExactly(TestStorage.SHARD_ID);
    }

    @Test
    void failedLogSyncIsNeverRetried() throws IOException {
        TestStorage test = new TestStorage(5);
        test.writeStableBatches(1);
        long durablePosition = test.storage.getDurablePosition();
        AtomicInteger syncCount = new AtomicInteger();
        test.disk.setFaultHook((operation, path) -> {
            if (operation.equals("sync") && syncCount.incrementAndGet() == 1) {
                throw new IOException("injected EIO");
            }
        });

        for (int attempt = 0; attempt < 2; attempt++) {
            test.copy.appendBatch(test.model.generateBatch(test.random));
            assertThatThrownBy(test.storage::commitLog).hasMessageContaining("injected EIO");
        }

        assertThat(syncCount).hasValue(1);
        assertThat(test.storage.getDurablePosition()).isEqualTo(durablePosition);
    }
}
