package io.seqstore.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.seqstore.common.CorruptDataException;
import io.seqstore.replication.port.FileCopyInstaller;
import io.seqstore.replication.port.FileCopyStream;
import io.seqstore.replication.port.InsufficientSpaceException;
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
        try (FileCopyStream stream = source.copy.openFileCopy()) {
            for (int operationCount = 0;
                    target.copy.getState().historyId() != NEW_HISTORY_ID || operationCount < 60;
                    operationCount++) {
                target = new TestStorage(operationCount);
                target.writeStableBatches(5);
                target.copy.flush();
                target.writeStableBatches(5);
                FileCopyInstaller installer = transferBytes(stream, stream.getTotalBytes());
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
    void resumesFromNewerStreamAfterRestart() throws IOException {
        try (FileCopyStream stream = source.copy.openFileCopy()) {
            transferBytes(stream, 1000);
        }
        target.restartProcess();
        source.writeStableBatches(5);

        try (FileCopyStream stream = source.copy.openFileCopy()) {
            assertThat(target.copy.beginInstall(stream.getDescriptor()).getNextOffset())
                    .isGreaterThanOrEqualTo(1000);
            transferBytes(stream, stream.getTotalBytes()).commit(NEW_HISTORY_ID);
        }

        source.model.writeStableBatches(target.storage, target.copy, 10, source.random);
        target.restartAfterPowerLoss();
        source.model.verifyHistory(target.copy);
    }

    @Test
    void fileCopyReleasesItsFilesOnceTheRemainderNoLongerFits() throws IOException {
        source.writeStableBatches(100);
        try (FileCopyStream stream = source.copy.openFileCopy()) {
            FileCopyInstaller installer = transferBytes(stream, 1000);
            byte[] chunk = stream.readChunk(installer.getNextOffset(), 100);
            target.disk.setUsableBytes(0);

            assertThatThrownBy(() -> installer.writeChunk(chunk)).isInstanceOf(InsufficientSpaceException.class);

            target.disk.setUsableBytes(
                    stream.getTotalBytes() - target.copy.getStatistics().sizeBytes());
            assertThat(target.copy.beginInstall(stream.getDescriptor()).getNextOffset())
                    .isZero();
        }
    }

    @Test
    void fileCopyPausesAtTheFloodStage() throws IOException {
        try (FileCopyStream stream = source.copy.openFileCopy()) {
            FileCopyInstaller installer = transferBytes(stream, 1000);
            long offset = installer.getNextOffset();
            target.storage.setFloodStageFreeBytes(stream.getTotalBytes() - offset);
            target.disk.setUsableBytes(stream.getTotalBytes() - offset - 1);

            assertThatCode(() -> installer.writeChunk(stream.readChunk(offset, 100)))
                    .doesNotThrowAnyException();
            target.storage.runMaintenance(0);

            assertThat(installer.getNextOffset()).isEqualTo(offset);
            target.disk.setUsableBytes(Long.MAX_VALUE);
            assertThat(target.copy.beginInstall(stream.getDescriptor()).getNextOffset())
                    .isEqualTo(offset);
        }
    }

    @Test
    void fileCopyThatEndsWithinTheReserveContinues() throws IOException {
        target.writeStableBatches(100);
        try (FileCopyStream stream = source.copy.openFileCopy()) {
            FileCopyInstaller installer = transferBytes(stream, 1000);
            long offset = installer.getNextOffset();
            target.storage.setFloodStageFreeBytes(stream.getTotalBytes() + 1);
            target.disk.setUsableBytes(stream.getTotalBytes());

            installer.writeChunk(stream.readChunk(offset, 100));

            assertThat(installer.getNextOffset()).isGreaterThan(offset);
        }
    }

    @Test
    void detachedFilesThatMustBeKeptDoNotCountAsFreeSpace() throws IOException {
        target.writeStableBatches(100);
        target.storage.detachCopy(TestStorage.SHARD_ID);
        StoredCopy copy = target.storage.createCopy(TestStorage.SHARD_ID, CopyModel.createEmptyState());
        target.disk.setUsableBytes(1000);
        try (FileCopyStream stream = source.copy.openFileCopy()) {
            copy.beginInstall(stream.getDescriptor()).close();

            target.storage.setReleasableCopyFilter(_ -> false);

            assertThatThrownBy(() -> copy.beginInstall(stream.getDescriptor()))
                    .isInstanceOf(InsufficientSpaceException.class);
        }
    }

    @Test
    void fileCopyIsRefusedIfItNeedsTheReserveBesideTheKeptFiles() throws IOException {
        target.writeStableBatches(100);
        target.storage.detachCopy(TestStorage.SHARD_ID);
        StoredCopy copy = target.storage.createCopy(TestStorage.SHARD_ID, CopyModel.createEmptyState());
        target.storage.setReleasableCopyFilter(_ -> false);
        try (FileCopyStream stream = source.copy.openFileCopy()) {
            target.disk.setUsableBytes(2 * stream.getTotalBytes());
            target.storage.setFloodStageFreeBytes(stream.getTotalBytes());
            copy.beginInstall(stream.getDescriptor()).close();
            target.storage.setFloodStageFreeBytes(stream.getTotalBytes() + 1);

            Throwable failure = catchThrowable(
                    () -> copy.beginInstall(stream.getDescriptor()).close());

            assertThat(failure).isInstanceOf(InsufficientSpaceException.class);
        }
    }

    @Test
    void interruptedFileCopyDoesNotKeepTheDiskAtTheFloodStage() throws IOException {
        try (FileCopyStream stream = source.copy.openFileCopy()) {
            transferBytes(stream, 1000);
            target.restartProcess();
            target.storage.setFloodStageFreeBytes(1_000_000);
            target.disk.setUsableBytes(999_999);

            target.storage.runMaintenance(0);

            target.disk.setUsableBytes(Long.MAX_VALUE);
            assertThat(target.copy.beginInstall(stream.getDescriptor()).getNextOffset())
                    .isZero();
        }
    }

    @Test
    void snapshotPinsFilesThatCompactionReplaces() throws IOException {
        CopyModel expected = source.model.copyModel();
        int pinnedFileCount;
        try (FileCopyStream stream = source.copy.openFileCopy()) {
            source.writeStableBatches(50);
            source.compactThroughCheckpoint();
            transferBytes(stream, stream.getTotalBytes()).commit(NEW_HISTORY_ID);
            pinnedFileCount = source.findFiles(".seg").size();
        }
        expected.verifyHistory(target.copy);
        assertThat(source.findFiles(".seg")).hasSizeLessThan(pinnedFileCount);
    }

    @Test
    void damagedTransferIsDiscardedAndRepeated() throws IOException {
        try (FileCopyStream stream = source.copy.openFileCopy()) {
            transferBytes(stream, 100).writeChunk(new byte[] {1, 2, 3, 4});
            FileCopyInstaller installer = transferBytes(stream, stream.getTotalBytes());
            assertThatThrownBy(() -> installer.commit(NEW_HISTORY_ID)).hasMessageContaining("checksum mismatch");
            target.model.verifyHistory(target.copy);
            transferBytes(stream, stream.getTotalBytes()).commit(NEW_HISTORY_ID);
        }
        source.model.verifyHistory(target.copy);
    }

    @Test
    void corruptSourceSendsNothing() throws IOException {
        try (FileCopyStream stream = source.copy.openFileCopy()) {
            for (Path path : source.findFiles(".seg")) {
                source.disk.corruptByte(path, 50);
            }
            assertThatThrownBy(() -> stream.readChunk(0, 10)).isInstanceOf(CorruptDataException.class);
        }
    }

    private FileCopyInstaller transferBytes(FileCopyStream stream, long endOffset) throws IOException {
        FileCopyInstaller installer = target.copy.beginInstall(stream.getDescriptor());
        while (installer.getNextOffset() < endOffset) {
            installer.writeChunk(stream.readChunk(installer.getNextOffset(), 100));
        }
        return installer;
    }
}
