package io.seqstore.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.LocalDisk;
import io.seqstore.storage.io.MemoryDisk;
import io.seqstore.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailedCopyTest {
    private static final int SECTOR_BYTES = 64;
    private static final ShardId FAILED_SHARD_ID = new ShardId(1, 1);
    private static final long WAL_BYTES = StorageConfig.ofTiny().walBytes();

    private final CopyModel failedModel = new CopyModel();

    @Test
    void failedCopyKeepsItsRecordsWithoutPinningLog() throws IOException {
        TestStorage test = createStorageWithFailedCopy();
        assertThat(test.storage.getDurablePosition()).isGreaterThan(10 * WAL_BYTES);
        assertThat(computeLogFileBytes(test)).isLessThan(5 * WAL_BYTES);

        // The second restart precedes the copy's first flush.
        for (int restart = 0; restart < 2; restart++) {
            test.restartAfterPowerLoss();
            failedModel.verifyHistory(test.storage.getRecoveredCopies().get(FAILED_SHARD_ID));
            test.model.verifyHistory(test.copy);
        }

        test.storage.flushAll();
        assertThat(computeLogFileBytes(test)).isLessThan(WAL_BYTES / 2);
        test.restartAfterPowerLoss();
        failedModel.verifyHistory(test.storage.getRecoveredCopies().get(FAILED_SHARD_ID));
    }

    @Test
    void erasureRemovesOtherSourcesFromTheLogFilesOfAFailedCopy() throws IOException {
        TestStorage test = new TestStorage(1);
        StoredCopy failedCopy = test.storage.createCopy(FAILED_SHARD_ID, CopyModel.createEmptyState());
        failedModel.writeStableBatches(test.storage, failedCopy, 5, test.random);
        test.writeDocuments(10, "secret");
        failedModel.writeStableBatches(test.storage, failedCopy, 5, test.random);
        var _ = failedCopy.guard.failCopy(new IOException("injected"));
        test.storage.flushAll();
        assertThat(readLogText(test)).contains("secret");

        test.storage.eraseLog();
        assertThat(readLogText(test)).doesNotContain("secret");

        test.restartAfterPowerLoss();
        failedModel.verifyHistory(test.storage.getRecoveredCopies().get(FAILED_SHARD_ID));
        assertThat(test.copy.findVersion("secret")).isNotNull();
        assertThat(test.storage.listCorruptCopies()).isEmpty();
    }

    @Test
    void deletionOfFailedCopyReleasesItsLogFiles() throws IOException {
        TestStorage test = createStorageWithFailedCopy();
        test.storage.deleteCopy(FAILED_SHARD_ID);
        test.storage.flushAll();
        assertThat(test.findFiles(".wal")).hasSizeLessThanOrEqualTo(1);
    }

    /** Expected to fail. */
    @Test
    void deletionOnAFullDiskReleasesTheLogFiles() throws IOException {
        TestStorage test = new TestStorage(1);
        while (test.storage.getDurablePosition() < WAL_BYTES / 2) {
            test.writeStableBatches(1);
        }
        long fullBytes = computeLogFileBytes(test);
        test.disk.setFaultHook((operation, _) -> {
            if (operation.equals("write")) {
                throw new IOException("No space left on device");
            }
        });
        assertThatThrownBy(() -> test.writeStableBatches(1)).isInstanceOf(IOException.class);

        test.storage.deleteCopy(TestStorage.SHARD_ID);
        var _ = catchThrowableOfType(IOException.class, () -> test.storage.runFlushes(0));

        long remainingBytes = computeLogFileBytes(test);
        assertThatThrownBy(
                        () -> assertThat(remainingBytes).isLessThan(fullBytes / 2),
                        "known bug full-log no longer shows")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void reportsIoFailureUntilFailedCopyIsDeleted() throws IOException {
        TestStorage test = createStorageWithFailedCopy();
        assertThat(test.storage.hasIoFailure()).isTrue();
        assertThat(test.storage.probeDisk()).isTrue();
        test.disk.setUsableBytes(WAL_BYTES);
        assertThat(test.storage.probeDisk()).isFalse();

        test.storage.deleteCopy(FAILED_SHARD_ID);
        var _ = test.copy.guard.failCopy(new CorruptDataException("injected"));
        assertThat(test.storage.hasIoFailure()).isFalse();
    }

    @Test
    void readErrorRequestsRebuildButRestartRecoversCopy() throws IOException {
        TestStorage test = new TestStorage(1);
        test.writeStableBatches(5);
        test.copy.flush();
        test.disk.setReadsFailing(true);
        assertThatThrownBy(() -> test.copy.readBatches(0, 0, 1)).isInstanceOf(CorruptDataException.class);
        assertThat(test.storage.hasIoFailure()).isTrue();

        test.disk.setReadsFailing(false);
        test.restartProcess();
        test.model.verifyHistory(test.copy);
    }

    @Test
    void compactionWaitsForFreeSpace() throws IOException {
        TestStorage test = new TestStorage(1);
        test.writeStableBatches(100);
        test.disk.setUsableBytes(WAL_BYTES);
        assertThatThrownBy(test::compactThroughCheckpoint).hasMessageContaining("free space");
        test.storage.runMaintenance(0);
        assertThat(test.storage.getStatistics().compactionCount()).isZero();

        test.disk.setUsableBytes(Long.MAX_VALUE);
        test.storage.runMaintenance(0);
        assertThat(test.storage.getStatistics().compactionCount()).isOne();
    }

    @Test
    void lossOfRetainedLogFileMarksOnlyFailedCopyAsCorrupt() throws IOException {
        TestStorage test = createStorageWithFailedCopy();
        test.disk.deleteRecursively(test.findFiles(".wal").getFirst());
        test.restartProcess();
        assertThat(test.storage.listCorruptCopies()).containsExactly(FAILED_SHARD_ID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOfNewestLogFileMarksCopyAsCorrupt(boolean truncated) throws IOException {
        TestStorage test = new TestStorage(1);
        test.writeStableBatches(3);
        test.storage.context.wal.sealFile();
        test.writeStableBatches(1);
        Path newestPath = test.findFiles(".wal").getLast();
        if (truncated) {
            test.disk.openForWrite(newestPath).truncate(0);
        } else {
            test.disk.deleteRecursively(newestPath);
        }

        test.restartProcess();
        assertThat(test.storage.listCorruptCopies()).containsExactly(TestStorage.SHARD_ID);
    }

    @Test
    void detectsLossOfLogFileWhoseOnlyFrameWasRecovered() throws IOException {
        TestStorage test = new TestStorage(1);
        test.storage.context.wal.sealFile();
        test.copy.appendBatch(test.model.generateBatch(test.random));
        test.disk.setFaultHook((operation, path) -> {
            if (operation.equals("rename") || operation.equals("sync")) {
                throw new IOException("injected");
            }
        });
        assertThatThrownBy(test.storage::commitLog).hasMessageContaining("injected");
        test.disk.setFaultHook((operation, path) -> {});
        test.restartProcess();
        test.model.verifyTail(test.copy);

        test.disk.deleteRecursively(test.findFiles(".wal").getLast());
        test.restartProcess();
        assertThat(test.storage.listCorruptCopies()).containsExactly(TestStorage.SHARD_ID);
    }

    @ParameterizedTest
    @CsvSource({"openForRead, manifest", "openForRead, .idx", "openForWrite, .idx", "openForRead, .ids"})
    void ioErrorDuringRecoveryFailsOnlyItsCopy(String methodName, String suffix) throws IOException {
        TestStorage test = createStorageWithUnreadableCopy(methodName, suffix);
        assertThat(test.storage.getRecoveredCopies()).containsOnlyKeys(TestStorage.SHARD_ID);
        assertThat(test.storage.isUnreadable(FAILED_SHARD_ID)).isTrue();
        assertThat(test.storage.hasIoFailure()).isTrue();
        test.writeStableBatches(50);
        test.storage.flushAll();

        test.restartAfterPowerLoss();
        failedModel.verifyHistory(test.storage.getRecoveredCopies().get(FAILED_SHARD_ID));
        test.model.verifyHistory(test.copy);
    }

    @Test
    void unreadableCopyThatCannotBeDetachedNeedsNoRestart() throws IOException {
        TestStorage test = createStorageWithUnreadableCopy("openForRead", "manifest");
        test.disk.setFaultHook((_, _) -> {
            throw new IOException("Structure needs cleaning");
        });

        assertThatThrownBy(() -> test.storage.detachCopy(FAILED_SHARD_ID)).isInstanceOf(IOException.class);

        assertThat(test.storage.hasIoFailure()).isFalse();
        assertThat(test.storage.isUnreadable(FAILED_SHARD_ID)).isTrue();
    }

    /** The first fault prevents the deletion of the copy, and the second that of an incomplete detached directory. */
    @ParameterizedTest
    @CsvSource({"rename|delete, /data/copies", "sync|delete, /data/detached"})
    void repeatedDetachKeepsOneDirectory(String operationPattern, String directory) throws IOException {
        TestStorage test = createStorageWithFailedCopy();
        Path root = TestStorage.ROOT.resolve(NodeStorage.DETACHED_DIRECTORY);
        test.disk.setFaultHook((operation, path) -> {
            if (operation.matches(operationPattern) && path.startsWith(directory)) {
                throw new IOException("Structure needs cleaning");
            }
        });

        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(() -> test.storage.detachCopy(FAILED_SHARD_ID)).isInstanceOf(IOException.class);
        }
        assertThat(test.disk.listNames(root)).hasSize(1);

        test.disk.setFaultHook((_, _) -> {});
        test.storage.detachCopy(FAILED_SHARD_ID);
        assertThat(test.disk.listNames(root)).hasSize(1);
        assertThat(test.storage.listDetachedCopies()).hasSize(1);
        assertThat(test.findFiles("manifest")).anyMatch(path -> path.startsWith(root));

        StoredCopy nextCopy = test.storage.createCopy(FAILED_SHARD_ID, CopyModel.createEmptyState());
        new CopyModel().writeStableBatches(test.storage, nextCopy, 5, test.random);
        test.storage.detachCopy(FAILED_SHARD_ID);
        assertThat(test.storage.listDetachedCopies()).hasSize(2);
    }

    @Test
    void erasureFailsUntilAReleasedCopyIsGone() throws IOException {
        TestStorage test = createStorageWithUnreadableCopy("openForRead", "manifest");
        test.disk.setFaultHook((_, _) -> {
            throw new IOException("Structure needs cleaning");
        });
        assertThatThrownBy(() -> test.storage.detachCopy(FAILED_SHARD_ID)).isInstanceOf(IOException.class);
        test.disk.setFaultHook((_, _) -> {});

        assertThatThrownBy(test.storage::eraseLog).hasMessageContaining(FAILED_SHARD_ID.toString());

        test.storage.deleteCopy(FAILED_SHARD_ID);
        test.storage.eraseLog();
    }

    @Test
    void lossOfLogFileMarksUnreadableCopyAsCorrupt() throws IOException {
        TestStorage test = createStorageWithUnreadableCopy("openForRead", "manifest");
        test.disk.deleteRecursively(test.findFiles(".wal").getLast());
        TestStorage.openStorage(createFailingDisk(test.disk, "openForRead", "manifest"))
                .flushAll();

        test.restartProcess();
        assertThat(test.storage.listCorruptCopies()).contains(FAILED_SHARD_ID);
    }

    @ParameterizedTest
    @ValueSource(strings = {".wal", "control"})
    void badSectorInTheLogCountsAsCorruption(String suffix) throws IOException {
        TestStorage test = new TestStorage(1);
        test.writeStableBatches(10);
        test.disk.setBadSector(test.findFiles(suffix).getLast(), 10);

        test.restartProcess();
        assertThat(test.storage.listCorruptCopies()).containsExactly(TestStorage.SHARD_ID);
    }

    @Test
    void diskThatFailsEveryReadMarksNoCopyAsCorrupt() throws IOException {
        TestStorage test = new TestStorage(1);
        test.writeStableBatches(10);
        test.disk.setReadsFailing(true);
        assertThatThrownBy(test::restartProcess).hasMessageContaining("cannot read /data/wal/control");

        test.disk.setReadsFailing(false);
        test.restartProcess();
        test.model.verifyHistory(test.copy);
    }

    @Test
    void recoversOnAFullDisk() throws IOException {
        TestStorage test = new TestStorage(1);
        test.writeStableBatches(50);
        test.model.appendState(test.copy);
        test.storage.commitLog();
        // The disk filled up between the last frame and its end marker.
        Path logPath = test.findFiles(".wal").getLast();
        try (DiskFile file = test.disk.openForWrite(logPath)) {
            file.truncate(file.getSize() / SECTOR_BYTES * SECTOR_BYTES);
        }
        test.disk.setUsableBytes(0);
        AtomicInteger logWriteCount = new AtomicInteger();
        test.disk.setFaultHook((operation, path) -> {
            // The first write to the log repeats its last frame in place.
            if (operation.equals("create")
                    || (operation.equals("write") && (!path.equals(logPath) || logWriteCount.incrementAndGet() > 1))) {
                throw new IOException("No space left on device");
            }
        });

        test.restartProcess();
        test.model.verifyHistory(test.copy);
    }

    @Test
    void copyThatIsOlderThanTheLogIsCorrupt(@TempDir Path directory, @TempDir Path backups) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        Path copyPath;
        try (NodeStorage storage = NodeStorage.open(new LocalDisk(), directory, StorageConfig.ofTiny())) {
            StoredCopy copy = storage.createCopy(FAILED_SHARD_ID, CopyModel.createEmptyState());
            copyPath = copy.getDirectory();
            Files.copy(
                    copyPath.resolve(Manifest.FILE_NAME),
                    Files.createDirectory(backups.resolve("old")).resolve(Manifest.FILE_NAME));
            failedModel.writeStableBatches(storage, copy, 3, random);
        }

        // The log must remember the copy during a run without its directory.
        Files.move(copyPath, backups.resolve("current"));
        try (NodeStorage storage = NodeStorage.open(new LocalDisk(), directory, StorageConfig.ofTiny())) {
            StoredCopy other = storage.createCopy(TestStorage.SHARD_ID, CopyModel.createEmptyState());
            new CopyModel().writeStableBatches(storage, other, 3, random);
        }

        Files.move(backups.resolve("old"), copyPath);
        try (NodeStorage storage = NodeStorage.open(new LocalDisk(), directory, StorageConfig.ofTiny())) {
            assertThat(storage.listCorruptCopies()).containsExactly(FAILED_SHARD_ID);
        }
    }

    @Test
    void unreadableMappingFailsItsCopy(@TempDir Path directory) throws IOException {
        LocalDisk disk = new LocalDisk();
        try (NodeStorage storage = NodeStorage.open(disk, directory, StorageConfig.ofTiny())) {
            StoredCopy copy = storage.createCopy(FAILED_SHARD_ID, CopyModel.createEmptyState());
            failedModel.writeStableBatches(storage, copy, 3, new SplittableRandom(1));
            copy.flush();
            assertThat(copy.findVersion("absent")).isNull();

            // As after a media error, a read of the mapping raises SIGBUS.
            try (DiskFile run = disk.openForWrite(copy.getDirectory().resolve("1.ids"))) {
                run.truncate(0);
            }

            assertThatThrownBy(() -> copy.findVersion("absent")).isInstanceOf(CorruptDataException.class);
            assertThat(copy.guard.isUsable()).isFalse();
            // The error may be that of a briefly detached volume, so the next start decides.
            assertThat(copy.guard.isMarkedCorrupt()).isFalse();
        }
        try (NodeStorage storage = NodeStorage.open(disk, directory, StorageConfig.ofTiny())) {
            assertThat(storage.listCorruptCopies()).containsExactly(FAILED_SHARD_ID);
        }
    }

    @Test
    void copyWhoseFileCannotBeOpenedIsDetached() throws IOException {
        TestStorage test = createStorageWithUnreadableCopy("openForRead", "manifest");
        assertThat(test.storage.hasLogFailure()).isFalse();

        test.storage.detachCopy(FAILED_SHARD_ID);
        assertThat(test.findFiles("manifest")).anyMatch(path -> path.startsWith("/data/detached"));
        assertThat(test.storage.hasIoFailure()).isFalse();
    }

    @Test
    void markerOfAnEarlierLogIsIgnored() throws IOException {
        Path walPath = TestStorage.ROOT.resolve(NodeStorage.WAL_DIRECTORY);
        MemoryDisk earlierDisk = new MemoryDisk();
        try (WriteAheadLog earlierLog = new WriteAheadLog(
                earlierDisk, walPath, 1 << 20, StorageConfig.ofTiny().walSalt() + 1)) {
            while (earlierLog.getAppendedPosition() < 100_000) {
                var _ = BaseRecord.allocatePosition(earlierLog, FAILED_SHARD_ID);
            }
            earlierLog.commitThrough(earlierLog.getAppendedPosition());
        }
        String markerName = earlierDisk.listNames(walPath).stream()
                .filter(name -> name.startsWith("durable-"))
                .findAny()
                .orElseThrow();
        // Release 0.2.0 leaves the marker in place when it starts a new log.
        TestStorage test = new TestStorage(1);
        test.writeStableBatches(3);
        test.disk.openForWrite(walPath.resolve(markerName)).close();

        test.restartProcess();
        assertThat(test.storage.listCorruptCopies()).isEmpty();
        test.model.verifyHistory(test.copy);
    }

    @Test
    void deletionOfADetachedDirectoryErasesItsRecordsFromASharedLogFile() throws IOException {
        TestStorage test = new TestStorage(1);
        StoredCopy failedCopy = test.storage.createCopy(FAILED_SHARD_ID, CopyModel.createEmptyState());
        failedModel.writeStableBatches(test.storage, failedCopy, 5, test.random);
        test.writeDocuments(10, "secret");
        failedModel.writeStableBatches(test.storage, failedCopy, 5, test.random);
        var _ = failedCopy.guard.failCopy(new IOException("injected"));
        var _ = test.copy.guard.failCopy(new CorruptDataException("injected"));
        test.storage.detachCopy(TestStorage.SHARD_ID);
        test.storage.eraseLog();
        assertThat(readLogText(test)).contains("secret");

        test.disk.deleteRecursively(TestStorage.ROOT.resolve("detached/1-0.1"));
        test.storage.runMaintenance(0);

        assertThat(readLogText(test)).doesNotContain("secret");
        test.restartAfterPowerLoss();
        failedModel.verifyHistory(test.storage.getRecoveredCopies().get(FAILED_SHARD_ID));
    }

    @ParameterizedTest
    @ValueSource(strings = {"exists", "openForRead"})
    void unreadableDetachedDirectoryDoesNotPreventAStart(String methodName) throws IOException {
        TestStorage test = createStorageWithFailedCopy();
        test.storage.detachCopy(FAILED_SHARD_ID);

        NodeStorage storage = TestStorage.openStorage(createFailingDisk(test.disk, methodName, "detached"));

        test.model.verifyHistory(storage.getRecoveredCopies().get(TestStorage.SHARD_ID));
        assertThat(storage.listDetachedCopies()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"exists", "listNames"})
    void unreadableDetachedRootDoesNotPreventAStart(String methodName) throws IOException {
        TestStorage test = createStorageWithFailedCopy();
        test.storage.detachCopy(FAILED_SHARD_ID);
        Path root = TestStorage.ROOT.resolve(NodeStorage.DETACHED_DIRECTORY);
        Disk disk = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals(methodName) && arguments[0].equals(root)) {
                        throw new IOException("Structure needs cleaning");
                    }
                    return method.isDefault()
                            ? InvocationHandler.invokeDefault(proxy, method, arguments)
                            : method.invoke(test.disk, arguments);
                });

        NodeStorage storage = TestStorage.openStorage(disk);

        test.model.verifyHistory(storage.getRecoveredCopies().get(TestStorage.SHARD_ID));
        assertThat(test.disk.listNames(root)).hasSize(1);
        assertThat(CopySalvage.readsLog(disk, TestStorage.ROOT.resolve("copies/1-0")))
                .isTrue();
    }

    private TestStorage createStorageWithUnreadableCopy(String methodName, String suffix) throws IOException {
        TestStorage test = new TestStorage(1);
        StoredCopy failedCopy = test.storage.createCopy(FAILED_SHARD_ID, CopyModel.createEmptyState());
        failedModel.writeStableBatches(test.storage, failedCopy, 1, test.random);
        failedCopy.flush();
        failedModel.writeStableBatches(test.storage, failedCopy, 20, test.random);
        test.storage = TestStorage.openStorage(createFailingDisk(test.disk, methodName, suffix));
        test.copy = test.storage.getRecoveredCopies().get(TestStorage.SHARD_ID);
        return test;
    }

    /** Returns a view of {@code disk} on which one method fails for the files of one copy that end with {@code suffix}. */
    private static Disk createFailingDisk(Disk disk, String methodName, String suffix) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    String path = arguments == null ? "" : arguments[0].toString();
                    if (method.getName().equals(methodName)
                            && path.contains(CopyDirectories.formatName(FAILED_SHARD_ID))
                            && path.endsWith(suffix)) {
                        throw new IOException("Input/output error");
                    }
                    try {
                        return method.invoke(disk, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    /** Returns the content of the log files without the stamps of their sectors. */
    private static String readLogText(TestStorage test) throws IOException {
        StringBuilder text = new StringBuilder();
        for (Path path : test.findFiles(".wal")) {
            DiskFile file = test.disk.openForRead(path);
            for (int offset = 0; offset + SECTOR_BYTES <= file.getSize(); offset += SECTOR_BYTES) {
                text.append(new String(file.readBytes(offset + Long.BYTES, SECTOR_BYTES - 2 * Long.BYTES), ISO_8859_1));
            }
        }
        return text.toString();
    }

    private static long computeLogFileBytes(TestStorage test) throws IOException {
        long totalBytes = 0;
        for (Path path : test.findFiles(".wal")) {
            totalBytes += test.disk.openForRead(path).getSize();
        }
        return totalBytes;
    }

    /** Fails the flush of a copy whose operations are only in the log, then writes many times the log size to another. */
    private TestStorage createStorageWithFailedCopy() throws IOException {
        TestStorage test = new TestStorage(1);
        StoredCopy failedCopy = test.storage.createCopy(FAILED_SHARD_ID, CopyModel.createEmptyState());
        failedModel.writeStableBatches(test.storage, failedCopy, 20, test.random);
        test.disk.setFaultHook((operation, path) -> {
            if (path.startsWith(failedCopy.getDirectory())) {
                throw new IOException("Too many open files");
            }
        });
        assertThatThrownBy(failedCopy::flush).hasMessageContaining("Too many open files");
        test.disk.setFaultHook((operation, path) -> {});

        for (int round = 0; round < 200; round++) {
            test.writeStableBatches(3);
            test.storage.runMaintenance(0);
        }
        return test;
    }
}
