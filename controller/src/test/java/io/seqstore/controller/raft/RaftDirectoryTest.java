package io.seqstore.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.NodeAddress;
import io.seqstore.controller.port.MemoryRuntimeRecord;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftDirectoryTest {
    private static final Path DATA_DIRECTORY = Path.of("/data");
    private static final Path LOG_PATH = DATA_DIRECTORY.resolve("raft/log");
    private static final List<NodeAddress> VOTERS =
            Stream.of("a@a:1", "b@b:1", "c@c:1").map(NodeAddress::parse).toList();

    private final MemoryDisk disk = new MemoryDisk();
    private byte[] bytes;
    private int lastFrameOffset;

    /** Writes a file with one entry, and appends two more in a frame each. */
    @BeforeEach
    void writeLog() throws IOException {
        RaftDirectory directory = openAfterReboot(disk);
        directory.writeLog(createLog(1), DirectoryState.CURRENT);
        directory.appendChanges(createLog(2), 1);
        lastFrameOffset = (int) directory.getFileBytes();
        directory.appendChanges(createLog(3), 2);
        bytes = disk.openForRead(LOG_PATH).readBytes(0, (int) directory.getFileBytes());
    }

    @Test
    void everyFlippedBitIsCorruptionAndNeverATornFrame() throws IOException {
        for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
            byte[] flipped = bytes.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThat(readState(flipped, bytes.length)).as("bit=%d", bit).isEqualTo(DirectoryState.REPLACED);
        }
    }

    @Test
    void voteWithAnyFlippedBitIsRebuiltAndLaterEntriesAreKept() throws IOException {
        RaftDirectory directory = openAfterReboot(disk);
        RaftLog log = createLog(1);
        directory.writeLog(log, DirectoryState.CURRENT);
        int start = (int) directory.getFileBytes();
        directory.appendChanges(new RaftLog(2, "b", log.snapshot(), log.entries()), 1);
        int end = (int) directory.getFileBytes();
        directory.appendChanges(createLog(2), 1);
        bytes = disk.openForRead(LOG_PATH).readBytes(0, (int) directory.getFileBytes());

        for (int bit = start * Byte.SIZE; bit < end * Byte.SIZE; bit++) {
            byte[] flipped = bytes.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThat(readState(flipped, bytes.length)).as("bit=%d", bit).isEqualTo(DirectoryState.UNVERIFIED);
            assertThat(openAfterReboot(disk).readLog(VOTERS))
                    .usingRecursiveComparison()
                    .isEqualTo(createLog(2));
        }
    }

    @Test
    void zeroedLastFrameIsCorruptionOnceItsSyncIsRecorded() throws IOException {
        assertThat(readState(Arrays.copyOf(Arrays.copyOf(bytes, lastFrameOffset), bytes.length), bytes.length))
                .isEqualTo(DirectoryState.REPLACED);

        RaftDirectory directory = openAfterReboot(disk);
        directory.writeLog(directory.readLog(VOTERS), DirectoryState.CURRENT);
        RaftDirectory reopened = openAfterReboot(disk);
        reopened.readLog(VOTERS);
        assertThat(reopened.getState()).isEqualTo(DirectoryState.UNVERIFIED);
    }

    @Test
    void everyPartOfTheLastFrameIsTorn() throws IOException {
        // The last frame's sync has not returned.
        disk.rename(
                LOG_PATH.resolveSibling("marker-durable-0000000000000004"),
                LOG_PATH.resolveSibling("marker-durable-0000000000000003"));

        for (int end = lastFrameOffset; end <= bytes.length; end++) {
            for (int start = lastFrameOffset; start <= end; start++) {
                byte[] torn = new byte[bytes.length];
                System.arraycopy(bytes, 0, torn, 0, lastFrameOffset);
                System.arraycopy(bytes, start, torn, start, end - start);
                assertThat(List.of(readState(torn, end), readState(torn, bytes.length)))
                        .as("start=%d end=%d", start, end)
                        .containsOnly(DirectoryState.UNVERIFIED);
            }
        }
    }

    @Test
    void zeroBeforeTheLastFrameIsCorruptionAndTheFileIsKept() throws IOException {
        for (int offset = 0; offset < lastFrameOffset; offset++) {
            byte[] damaged = bytes.clone();
            damaged[offset] = damaged[offset] == 0 ? (byte) 1 : 0;
            assertThat(readState(damaged, bytes.length)).as("offset=%d", offset).isEqualTo(DirectoryState.REPLACED);
        }
        RaftDirectory directory = openAfterReboot(disk);
        RaftLog prefix = directory.readLog(VOTERS);
        assertThat(prefix).usingRecursiveComparison().isEqualTo(createLog(1));
        directory.writeLog(prefix, directory.getState());
        assertThat(disk.listNames(LOG_PATH.getParent())).anyMatch(name -> name.startsWith("log.corrupt-"));
    }

    @Test
    void powerLossKeepsTheOldOrTheNewLogAndNothingUnsynced() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        RaftDirectory directory = openAfterReboot(disk);
        directory.readLog(VOTERS);
        List<MemoryDisk> images = new ArrayList<>();
        disk.setFaultHook((_, _) -> IntStream.range(0, 20).forEach(_ -> images.add(disk.copyAfterPowerLoss(random))));
        directory.writeLog(createLog(4), DirectoryState.CURRENT);
        for (MemoryDisk image : images) {
            RaftDirectory reopened = openAfterReboot(image);
            assertThat(reopened.readLog(VOTERS).term()).isIn(3L, 4L);
            assertThat(reopened.getState()).isEqualTo(DirectoryState.UNVERIFIED);
        }
        for (int round = 0; round < 20; round++) {
            assertThat(openAfterReboot(disk.copyAfterPowerLoss(random)).readLog(VOTERS))
                    .usingRecursiveComparison()
                    .isEqualTo(createLog(4));
        }
    }

    @Test
    void soleVoterPrefersAnIntactMirrorToANewerCorruptLog() throws IOException {
        RaftLog log = new RaftLog(
                3,
                "a",
                new RaftLog.Snapshot(EntryId.NONE, VOTERS.subList(0, 1), new byte[0]),
                createLog(3).entries());
        RaftDirectory directory = openAfterReboot(disk);
        directory.writeLog(log, DirectoryState.CURRENT);
        disk.setFaultHook((operation, path) -> {
            if (operation.equals("rename") && path.endsWith("log.mirror")) {
                throw new IOException("injected failure");
            }
        });
        assertThatIOException().isThrownBy(() -> directory.writeLog(log, DirectoryState.CURRENT));
        disk.corruptByte(LOG_PATH, directory.getFileBytes() - 1);
        assertThat(openAfterReboot(disk).readLog(VOTERS))
                .usingRecursiveComparison()
                .isEqualTo(log);
    }

    @Test
    void crashDuringATruncationLeavesTheDirectoryCurrent() throws IOException {
        var directory = new RaftDirectory(disk, DATA_DIRECTORY, new MemoryRuntimeRecord(), _ -> "");
        RaftLog log = createLog(3);
        directory.writeLog(log, DirectoryState.CURRENT);
        disk.setFaultHook((operation, _) -> {
            if (operation.equals("sync")) {
                throw new IOException("injected failure");
            }
        });
        assertThatIOException()
                .isThrownBy(() -> directory.appendChanges(new RaftLog(4, null, log.snapshot(), List.of()), 0));
        assertThat(directory.readLog(VOTERS).entries()).isEmpty();
        assertThat(directory.getState()).isEqualTo(DirectoryState.CURRENT);
    }

    @Test
    void backupThatIsCopiedOverTheDirectoryIsDetectedAfterAReboot(@TempDir Path root) throws Exception {
        Path dataDirectory = root.resolve("data");
        RaftDirectory directory = RaftDirectory.createLocal("a", dataDirectory, root.resolve("runtime"));
        directory.writeLog(createLog(1), DirectoryState.CURRENT);
        copyFiles(directory.getPath(), Files.createDirectory(root.resolve("backup")));
        directory.writeLog(createLog(2), DirectoryState.CURRENT);
        RaftDirectory rebooted = RaftDirectory.createLocal("a", dataDirectory, root.resolve("new-runtime"));
        rebooted.readLog(VOTERS);
        assertThat(rebooted.getState()).isEqualTo(DirectoryState.UNVERIFIED);

        // The kernel's clock for file times advances in ticks, and the inode number may be reused.
        Thread.sleep(20);
        copyFiles(root.resolve("backup"), directory.getPath());
        rebooted.readLog(VOTERS);
        assertThat(rebooted.getState()).isEqualTo(DirectoryState.REPLACED);
    }

    @Test
    void logThatThePreviousReleaseRebuiltIsNotComparedWithTheLostOne() throws IOException {
        // Release 0.2.0 numbers a rebuilt log from 0, and deletes only the other files named marker-*.
        MemoryDisk rebuilt = new MemoryDisk();
        RaftDirectory directory = openAfterReboot(rebuilt);
        directory.writeLog(createLog(1), DirectoryState.CURRENT);
        for (String name : disk.listNames(directory.getPath())) {
            if (name.startsWith("marker-") && !rebuilt.exists(LOG_PATH.resolveSibling(name))) {
                disk.deleteRecursively(LOG_PATH.resolveSibling(name));
            }
        }
        byte[] content = rebuilt.openForRead(LOG_PATH).readBytes(0, (int) directory.getFileBytes());

        assertThat(readState(content, content.length)).isEqualTo(DirectoryState.UNVERIFIED);
    }

    /** A stated limit: without the marker, the bytes equal those of a power loss just before the fsync. */
    @Test
    void zeroedLastFrameCountsAsTornIfAPowerLossUndidTheRename() throws IOException {
        disk.syncDirectory(LOG_PATH.getParent());
        RaftDirectory directory = openAfterReboot(disk);
        directory.writeLog(directory.readLog(VOTERS), DirectoryState.CURRENT);
        long earlierBytes = directory.getFileBytes();
        directory.appendChanges(createLog(4), 3);
        SplittableRandom random = new SplittableRandom(1);
        List<DirectoryState> states = new ArrayList<>();
        for (int count = 0; count < 20; count++) {
            MemoryDisk image = disk.copyAfterPowerLoss(random);
            image.openForWrite(LOG_PATH)
                    .write(earlierBytes, ByteBuffer.allocate((int) (directory.getFileBytes() - earlierBytes)));
            RaftDirectory reopened = openAfterReboot(image);
            reopened.readLog(VOTERS);
            states.add(reopened.getState());
        }

        assertThat(states).containsOnly(DirectoryState.REPLACED, DirectoryState.UNVERIFIED);
    }

    /** Other files take every byte that an operation leaves free. */
    @Test
    void fullDiskTakesAppendsAndReplacementsFromTheReserve() throws IOException {
        RaftDirectory directory = new RaftDirectory(disk, DATA_DIRECTORY, new MemoryRuntimeRecord(), _ -> "", 4 << 20);
        directory.writeLog(directory.readLog(VOTERS), DirectoryState.CURRENT);
        long initialBytes = getReserveBytes();
        AtomicLong exhaustedReserveBytes = new AtomicLong();
        disk.setUsableBytes(0);
        disk.setFaultHook((operation, _) -> {
            if (operation.equals("write") && getReserveBytes() >= exhaustedReserveBytes.get()) {
                throw new IOException("No space left on device");
            }
        });

        for (int entryCount = 4; entryCount < 20; entryCount++) {
            exhaustedReserveBytes.set(getReserveBytes());
            if (entryCount % 4 == 0) {
                directory.writeLog(createLog(entryCount), DirectoryState.CURRENT);
            } else {
                directory.appendChanges(createLog(entryCount), entryCount - 1);
            }
        }
        assertThat(openAfterReboot(disk).readLog(VOTERS))
                .usingRecursiveComparison()
                .isEqualTo(createLog(19));
        assertThat(getReserveBytes()).isLessThan(initialBytes);

        disk.setUsableBytes(1L << 30);
        disk.setFaultHook((_, _) -> {});
        directory.appendChanges(createLog(20), 19);
        assertThat(getReserveBytes()).isEqualTo(initialBytes);

        disk.setFaultHook((_, _) -> {
            throw new IOException("Input/output error");
        });
        assertThatThrownBy(() -> directory.appendChanges(createLog(21), 20)).hasMessage("Input/output error");
        assertThat(getReserveBytes()).isEqualTo(initialBytes);
    }

    private long getReserveBytes() throws IOException {
        return disk.openForRead(LOG_PATH.resolveSibling("reserve")).getSize();
    }

    private DirectoryState readState(byte[] content, int length) throws IOException {
        try (DiskFile file = disk.openForWrite(LOG_PATH)) {
            file.truncate(0);
            file.write(0, ByteBuffer.wrap(content, 0, length));
        }
        RaftDirectory directory = openAfterReboot(disk);
        directory.readLog(VOTERS);
        return directory.getState();
    }

    private static RaftDirectory openAfterReboot(MemoryDisk disk) {
        return new RaftDirectory(disk, DATA_DIRECTORY, new MemoryRuntimeRecord(), _ -> "");
    }

    private static RaftLog createLog(int entryCount) {
        return new RaftLog(
                entryCount,
                "b",
                new RaftLog.Snapshot(new EntryId(1, 7), VOTERS, new byte[] {1, 0, 2}),
                IntStream.rangeClosed(1, entryCount)
                        .mapToObj(term -> new RaftLog.Entry(term, new byte[20], List.of()))
                        .toList());
    }

    /** Overwrites existing files in place. */
    private static void copyFiles(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.list(source)) {
            for (Path path : paths.toList()) {
                Files.write(target.resolve(path.getFileName()), Files.readAllBytes(path));
            }
        }
    }
}
