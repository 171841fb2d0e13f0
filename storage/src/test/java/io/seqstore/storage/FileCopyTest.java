package io.seqstore.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.seqstore.common.CorruptDataException;
import io.seqstore.replication.port.FileSnapshot;
import io.seqstore.replication.port.InsufficientSpaceException;
import io.seqstore.replication.port.SnapshotInstaller;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FileCopyTest {
    private static final long NEW_HISTORY_ID = 99;

    private final TestStorage source = new TestStorage(1);
    private TestStorage target = new TestStorage(2);

    FileCopyTest() throws IOException {
        source.writeStableBatches(150);
        source.compactThroughCheckpoint();
        source.writeStableBatches(20);
    }

    @Test
    void installationIsAtomicAtEveryCrashPoint() throws IOException {
        try (FileSnapshot snapshot = source.copy.openSnapshot()) {
            for (int operationCount = 0;
                    target.copy.getState().historyId() != NEW_HISTORY_ID || operationCount < 60;
                    operationCount++) {
                target = new TestStorage(operationCount);
                target.writeStableBatches(5);
                target.copy.flush();
                target.writeStableBatches(5);
                SnapshotInstaller installer = transferBytes(snapshot, snapshot.getTotalBytes());
                AtomicInteger remainingCount = new AtomicInteger(operationCount);
                target.disk.setFaultHook((operation, path) -> {
                    if (remainingCount.decrementAndGet() < 0) {
                        throw new IOException("injected crash");
                    }
                });
                Throwable failure = catchThrowable(() -> installer.commit(NEW_HISTORY_ID));
                target.restartAfterPowerLoss();

                boolean installed = target.copy.getState().historyId() == NEW_HISTORY_ID;
                assertThat(installed || (failure != null && remainingCount.get() < 0))
                        .isTrue();
                (installed ? source : target).model.verifyHistory(target.copy);
            }
        }
    }

    @Test
    void resumesFromNewerSnapshotAfterRestart() throws IOException {
        try (FileSnapshot snapshot = source.copy.openSnapshot()) {
            transferBytes(snapshot, 1000);
        }
        target.restartProcess();
        source.writeStableBatches(5);

        try (FileSnapshot snapshot = source.copy.openSnapshot()) {
            assertThat(target.copy.beginInstall(snapshot.getDescriptor()).getNextOffset())
                    .isGreaterThanOrEqualTo(1000);
            transferBytes(snapshot, snapshot.getTotalBytes()).commit(NEW_HISTORY_ID);
        }

        source.model.writeStableBatches(target.storage, target.copy, 10, source.random);
        target.restartAfterPowerLoss();
        source.model.verifyHistory(target.copy);
    }

    @Test
    void fileCopyReleasesItsFilesOnceTheRemainderNoLongerFits() throws IOException {
        source.writeStableBatches(100);
        try (FileSnapshot snapshot = source.copy.openSnapshot()) {
            SnapshotInstaller installer = transferBytes(snapshot, 1000);
            byte[] chunk = snapshot.readChunk(installer.getNextOffset(), 100);
            target.disk.setUsableBytes(0);

            assertThatThrownBy(() -> installer.writeChunk(chunk)).isInstanceOf(InsufficientSpaceException.class);

            target.disk.setUsableBytes(
                    snapshot.getTotalBytes() - target.copy.getStatistics().sizeBytes());
            assertThat(target.copy.beginInstall(snapshot.getDescriptor()).getNextOffset())
                    .isZero();
        }
    }

    @Test
    void fileCopyPausesAtTheFloodStage() throws IOException {
        try (FileSnapshot snapshot = source.copy.openSnapshot()) {
            SnapshotInstaller installer = transferBytes(snapshot, 1000);
            long offset = installer.getNextOffset();
            target.storage.setFloodStageFreeBytes(snapshot.getTotalBytes() - offset);
            target.disk.setUsableBytes(snapshot.getTotalBytes() - offset - 1);

            assertThatCode(() -> installer.writeChunk(snapshot.readChunk(offset, 100)))
                    .doesNotThrowAnyException();
            target.storage.runMaintenance(0);

            assertThat(installer.getNextOffset()).isEqualTo(offset);
            target.disk.setUsableBytes(Long.MAX_VALUE);
            assertThat(target.copy.beginInstall(snapshot.getDescriptor()).getNextOffset())
                    .isEqualTo(offset);
        }
    }

    @Test
    void fileCopyThatEndsWithinTheReserveContinues() throws IOException {
        target.writeStableBatches(100);
        try (FileSnapshot snapshot = source.copy.openSnapshot()) {
            SnapshotInstaller installer = transferBytes(snapshot, 1000);
            long offset = installer.getNextOffset();
            target.storage.setFloodStageFreeBytes(snapshot.getTotalBytes() + 1);
            target.disk.setUsableBytes(snapshot.getTotalBytes());

            installer.writeChunk(snapshot.readChunk(offset, 100));

            assertThat(installer.getNextOffset()).isGreaterThan(offset);
        }
    }

    @Test
    void detachedFilesThatMustBeKeptDoNotCountAsFreeSpace() throws IOException {
        target.writeStableBatches(100);
        target.storage.detachCopy(TestStorage.SHARD_ID);
        StoredCopy copy = target.storage.createCopy(TestStorage.SHARD_ID, CopyModel.createEmptyState());
        target.disk.setUsableBytes(1000);
        try (FileSnapshot snapshot = source.copy.openSnapshot()) {
            copy.beginInstall(snapshot.getDescriptor()).close();

            target.storage.setReleasableCopyFilter(_ -> false);

            assertThatThrownBy(() -> copy.beginInstall(snapshot.getDescriptor()))
                    .isInstanceOf(InsufficientSpaceException.class);
        }
    }

    @Test
    void fileCopyIsRefusedIfItNeedsTheReserveBesideTheKeptFiles() throws IOException {
        target.writeStableBatches(100);
        target.storage.detachCopy(TestStorage.SHARD_ID);
        StoredCopy copy = target.storage.createCopy(TestStorage.SHARD_ID, CopyModel.createEmptyState());
        target.storage.setReleasableCopyFilter(_ -> false);
        try (FileSnapshot snapshot = source.copy.openSnapshot()) {
            target.disk.setUsableBytes(2 * snapshot.getTotalBytes());
            target.storage.setFloodStageFreeBytes(snapshot.getTotalBytes());
            copy.beginInstall(snapshot.getDescriptor()).close();
            target.storage.setFloodStageFreeBytes(snapshot.getTotalBytes() + 1);

            Throwable failure = catchThrowable(
                    () -> copy.beginInstall(snapshot.getDescriptor()).close());

            assertThat(failure).isInstanceOf(InsufficientSpaceException.class);
        }
    }

    @Test
    void interruptedFileCopyDoesNotKeepTheDiskAtTheFloodStage() throws IOException {
        try (FileSnapshot snapshot = source.copy.openSnapshot()) {
            transferBytes(snapshot, 1000);
            target.restartProcess();
            target.storage.setFloodStageFreeBytes(1_000_000);
            target.disk.setUsableBytes(999_999);

            target.storage.runMaintenance(0);

            target.disk.setUsableBytes(Long.MAX_VALUE);
            assertThat(target.copy.beginInstall(snapshot.getDescriptor()).getNextOffset())
                    .isZero();
        }
    }

    @Test
    void snapshotPinsFilesThatCompactionReplaces() throws IOException {
        CopyModel expected = source.model.copyModel();
        int pinnedFileCount;
        try (FileSnapshot snapshot = source.copy.openSnapshot()) {
            source.writeStableBatches(50);
            source.compactThroughCheckpoint();
            transferBytes(snapshot, snapshot.getTotalBytes()).commit(NEW_HISTORY_ID);
            pinnedFileCount = source.findFiles(".seg").size();
        }
        expected.verifyHistory(target.copy);
        assertThat(source.findFiles(".seg")).hasSizeLessThan(pinnedFileCount);
    }

    @Test
    void damagedTransferIsDiscardedAndRepeated() throws IOException {
        try (FileSnapshot snapshot = source.copy.openSnapshot()) {
            transferBytes(snapshot, 100).writeChunk(new byte[] {1, 2, 3, 4});
            SnapshotInstaller installer = transferBytes(snapshot, snapshot.getTotalBytes());
            assertThatThrownBy(() -> installer.commit(NEW_HISTORY_ID)).hasMessageContaining("checksum mismatch");
            target.model.verifyHistory(target.copy);
            transferBytes(snapshot, snapshot.getTotalBytes()).commit(NEW_HISTORY_ID);
        }
        source.model.verifyHistory(target.copy);
    }

    @Test
    void corruptSourceSendsNothing() throws IOException {
        try (FileSnapshot snapshot = source.copy.openSnapshot()) {
            for (Path path : source.findFiles(".seg")) {
                source.disk.corruptByte(path, 50);
            }
            assertThatThrownBy(() -> snapshot.readChunk(0, 10)).isInstanceOf(CorruptDataException.class);
        }
    }

    private SnapshotInstaller transferBytes(FileSnapshot snapshot, long endOffset) throws IOException {
        SnapshotInstaller installer = target.copy.beginInstall(snapshot.getDescriptor());
        while (installer.getNextOffset() < endOffset) {
            installer.writeChunk(snapshot.readChunk(installer.getNextOffset(), 100));
        }
        return installer;
    }
}
