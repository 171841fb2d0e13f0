package io.seqstore.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.replication.port.FileCopyInstaller;
import io.seqstore.replication.port.FileCopyStream;
import io.seqstore.storage.io.DiskFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A copy's directory is restored, beside the current log, from before a change that the log does not replay. */
class RestoredDirectoryTest {
    private final TestStorage source = new TestStorage(1);
    private final TestStorage target = new TestStorage(2);
    private final Path copyPath = target.copy.getDirectory();
    private final Map<Path, byte[]> backup = new HashMap<>();

    /** The backup's manifest is at the end of the log, so that no other record separates it from the change. */
    RestoredDirectoryTest() throws IOException {
        source.writeStableBatches(20);
        target.writeStableBatches(3);
        target.copy.flush();
        for (Path path : target.disk.listFiles()) {
            if (path.startsWith(copyPath)) {
                try (DiskFile file = target.disk.openForRead(path)) {
                    backup.put(path, file.readBytes(0, (int) file.getSize()));
                }
            }
        }
    }

    @Test
    void directoryThatTheLogBringsUpToDateIsRecovered() throws IOException {
        target.writeStableBatches(3);
        target.copy.flush();
        restoreDirectory();
        target.model.verifyHistory(target.copy);
    }

    @Test
    void directoryFromBeforeFileCopyIsCorrupt() throws IOException {
        copyFiles();
        assertRestoredDirectoryIsCorrupt();
    }

    @Test
    void directoryFromBeforeFileCopyThatCrashedAfterItsManifestIsCorrupt() throws IOException {
        AtomicBoolean isManifestWritten = new AtomicBoolean();
        target.disk.setFaultHook((operation, path) -> {
            if (path.getFileName().toString().startsWith(Manifest.FILE_NAME)) {
                isManifestWritten.set(true);
            } else if (isManifestWritten.get() && !path.startsWith(copyPath)) {
                throw new IOException("injected crash");
            }
        });
        assertThatThrownBy(this::copyFiles).hasMessageContaining("injected crash");
        target.restartAfterPowerLoss();
        source.model.writeStableBatches(target.storage, target.copy, 1, source.random);
        source.model.verifyHistory(target.copy);
        assertRestoredDirectoryIsCorrupt();
    }

    @Test
    void directoryFromBeforeRecreationIsCorrupt() throws IOException {
        recreateCopy();
        assertRestoredDirectoryIsCorrupt();
    }

    @Test
    void directoryFromBeforeRecreationIsCorruptAfterTrim() throws IOException {
        recreateCopy();
        target.storage.flushAll();
        assertRestoredDirectoryIsCorrupt();
    }

    @Test
    void directoryFromBeforeFileCopyIsCorruptAfterTrimWithoutDirectory() throws IOException {
        copyFiles();
        target.disk.deleteRecursively(copyPath);
        target.restartProcess();
        target.storage.flushAll();
        assertRestoredDirectoryIsCorrupt();
    }

    @Test
    void directoryOfDeletedCopyIsCorruptOnceItsRecordsAreTrimmed() throws IOException {
        target.writeStableBatches(3);
        target.storage.deleteCopy(TestStorage.SHARD_ID);
        target.storage.flushAll();
        assertRestoredDirectoryIsCorrupt();
    }

    private void recreateCopy() throws IOException {
        target.storage.deleteCopy(TestStorage.SHARD_ID);
        target.storage.createCopy(TestStorage.SHARD_ID, CopyModel.createEmptyState());
    }

    private void copyFiles() throws IOException {
        try (FileCopyStream snapshot = source.copy.openFileCopy()) {
            FileCopyInstaller installer = target.copy.beginInstall(snapshot.getDescriptor());
            while (installer.getNextOffset() < snapshot.getTotalBytes()) {
                installer.writeChunk(snapshot.readChunk(installer.getNextOffset(), 100));
            }
            installer.commit(target.copy.getState().historyId());
        }
    }

    private void restoreDirectory() throws IOException {
        target.disk.deleteRecursively(copyPath);
        target.disk.createDirectories(copyPath);
        for (Map.Entry<Path, byte[]> file : backup.entrySet()) {
            target.disk.writeAtomically(file.getKey(), file.getValue());
        }
        target.restartAfterPowerLoss();
    }

    private void assertRestoredDirectoryIsCorrupt() throws IOException {
        restoreDirectory();
        assertThat(target.storage.listCorruptCopies()).containsExactly(TestStorage.SHARD_ID);
    }
}
