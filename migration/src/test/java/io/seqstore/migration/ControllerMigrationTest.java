package io.seqstore.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.protocol.RuntimeFile;
import io.seqstore.controller.raft.DirectoryState;
import io.seqstore.controller.raft.RaftDirectory;
import io.seqstore.controller.raft.RaftLog;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.ControllerState;
import io.seqstore.controller.state.Planner;
import io.seqstore.controller.state.StateChange;
import io.seqstore.migration.ratis.RatisDirectory;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.LocalDisk;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The fixture holds the directories of three killed controllers of release 0.1.0. Their logs are equal, and remove and add
 * the voter node-3. node-1 has a snapshot at index 9, node-2 at index 25, and node-3 has none.
 */
class ControllerMigrationTest {
    private static final String GROUP = "controller/00000000-0000-0000-0000-000000000001/";
    private static final Disk DISK = new LocalDisk();

    @TempDir
    Path root;

    @BeforeEach
    void extractFixture() throws IOException {
        extractFixture(root);
    }

    @Test
    void controllersWithDifferentSnapshotsReachOneState() throws IOException {
        RaftLog wholeLog = convertLog("node-3");
        ControllerState expected = applyLog(wholeLog);
        assertThat(expected.getMetadata().getIndices())
                .map(IndexMetadata::name)
                .containsExactly("fourth", "second", "third");
        assertThat(wholeLog.entries().stream()
                        .filter(entry -> !entry.voters().isEmpty())
                        .map(entry -> entry.voters().stream()
                                .map(NodeAddress::name)
                                .sorted()
                                .toList()))
                .containsExactly(List.of("node-1", "node-2"), List.of("node-1", "node-2", "node-3"));

        for (String nodeName : List.of("node-1", "node-2")) {
            RaftLog log = convertLog(nodeName);
            assertThat(log.snapshot().lastEntry().index()).isPositive();
            assertThat(log.getLastEntry()).isEqualTo(wholeLog.getLastEntry());
            assertThat(log.entries())
                    .usingRecursiveComparison()
                    .isEqualTo(wholeLog.entries()
                            .subList(
                                    (int) log.snapshot().lastEntry().index(),
                                    wholeLog.entries().size()));
            assertThat(encodeState(applyLog(log))).isEqualTo(encodeState(expected));
        }
    }

    /** Controllers of both releases can convert the logs of one cluster. The hashes come from the build of 0.2.0. */
    @ParameterizedTest
    @CsvSource({"node-2, -959319798", "node-3, 1148302462"})
    void convertsExactlyAsTheEarlierRelease(String nodeName, int expectedHash) throws IOException {
        RaftLog log = convertLog(nodeName);
        Object[] payloads = Stream.concat(
                        Stream.of(log.snapshot().state()),
                        log.entries().stream().map(RaftLog.Entry::payload))
                .toArray();

        assertThat(Arrays.deepHashCode(payloads)).isEqualTo(expectedHash);
    }

    @Test
    void firstRegistrationAddsAMappingVersionForLaterOperations() throws IOException {
        ControllerState converted = applyLog(convertLog("node-3"));
        ControllerState state = converted;
        for (String name : List.of("first", "second")) {
            var endpoint = new Endpoint(name + ".invalid", 1);
            var registration = new Command.RegisterNode(
                    new NodeDescriptor(name, "rack", name, endpoint, endpoint, false, true), 0, 1, "disk", 0, 0);
            state = state.applyChange(new Planner(PlacementRule.DEFAULT)
                    .planChange(state, state.getTimeMillis(), List.of(registration))
                    .change());
        }

        ClusterMetadata metadata = state.getMetadata();
        assertThat(converted.getMetadata().getIndices()).hasSize(3).allSatisfy(index -> {
            assertThat(metadata.getIndex(index.indexId()).getMappingVersion())
                    .isEqualTo(index.mappings().size());
            assertThat(metadata.findEntry("index_fields", Long.toString(index.indexId()))
                            .json())
                    .contains("\"releaseMappingCount\":" + index.mappings().size() + "}");
        });
    }

    @Test
    void replacesACorruptSnapshotByTheLog() throws IOException {
        byte[] expected = encodeState(applyLog(convertLog("node-2")));
        flipByte(root.resolve("node-2/" + GROUP + "sm/snapshot.1_25"), 100);

        assertThat(readDirectory("node-2").getDefects()).isEmpty();
        assertThat(encodeState(applyLog(convertLog("node-2")))).isEqualTo(expected);
    }

    @Test
    void tellsATornEntryFromCorruption() throws IOException {
        long lastIndex = readDirectory("node-1").getLastIndex();
        Path segment = root.resolve("node-1/" + GROUP + "current/log_inprogress_40");
        byte[] bytes = Files.readAllBytes(segment);
        int endOffset = bytes.length;
        while (bytes[endOffset - 1] == 0) {
            endOffset--;
        }
        // The first sector of an entry of 16,383 bytes.
        Arrays.fill(bytes, endOffset, endOffset + 20, (byte) 0x7F);
        bytes[endOffset] = (byte) 0xFF;
        Files.write(segment, bytes);
        assertThat(readDirectory("node-1").getDefects()).isEmpty();
        assertThat(readDirectory("node-1").getLastIndex()).isEqualTo(lastIndex);

        recordFingerprint("node-1");
        flipByte(segment, 30);
        assertThat(readDirectory("node-1").getLastIndex()).isEqualTo(39);
        assertThat(classifyDirectory("node-1")).isEqualTo(DirectoryState.REPLACED);
    }

    @Test
    void trustsADirectoryOnlyAsFarAsTheReleaseWould() throws IOException {
        assertThat(classifyDirectory("node-1")).isEqualTo(DirectoryState.REPLACED);

        recordFingerprint("node-1");
        Files.setPosixFilePermissions(
                root.resolve("node-1/controller/marker"), PosixFilePermissions.fromString("rw-rw----"));
        assertThat(classifyDirectory("node-1")).isEqualTo(DirectoryState.UNVERIFIED);

        RatisDirectory directory = readDirectory("node-1");
        RuntimeFile progress = new RuntimeFile(root.resolve("runtime"), "node-1", root.resolve("node-1/controller"));
        for (int missingCount : List.of(1, 0)) {
            progress.writeRecord(new WireWriter()
                    .writeLong(directory.getTerm())
                    .writeLong(directory.getLastTerm())
                    .writeLong(directory.getLastIndex() + missingCount));
            assertThat(classifyDirectory("node-1"))
                    .isEqualTo(missingCount == 0 ? DirectoryState.CURRENT : DirectoryState.REPLACED);
        }

        createMigration("node-1").migrateDirectory(List.of());
        assertThat(progress.readRecord()).isNull();
    }

    /** As a current member it would never learn a term, which it needs to be added. */
    @Test
    void controllerThatWasNeverAVoterRejoins() throws IOException {
        recordFingerprint("node-2");
        Path directory = root.resolve("node-2/controller");
        var disk = new LocalDisk();
        disk.deleteRecursively(directory.resolve("00000000-0000-0000-0000-000000000001"));
        assertThat(createMigration("node-2").classifyDirectory(RatisDirectory.read(disk, directory)))
                .isEqualTo(DirectoryState.REPLACED);
    }

    @Test
    void completesAfterAFailureOfAnyFileOperation() throws IOException {
        createMigration("node-2").migrateDirectory(List.of());
        byte[] expectedLog = Files.readAllBytes(root.resolve("node-2/raft/log"));
        boolean interrupted = true;
        int operationCount = 0;
        for (; interrupted; operationCount++) {
            Path attempt = root.resolve("attempt-" + operationCount);
            extractFixture(attempt);
            Path data = attempt.resolve("node-2");
            Disk disk = createFailingDisk(operationCount);
            var record = new RuntimeFile(attempt, "node-2", data);
            try {
                new ControllerMigration(
                                disk,
                                data,
                                attempt.resolve("progress"),
                                new RaftDirectory(disk, data, record, Path::toString))
                        .migrateDirectory(List.of());
                interrupted = false;
            } catch (IOException e) {
                assertThat(e).hasMessageContainingAll(data.resolve("controller").toString(), "injected failure");
                ControllerMigration.create("node-2", data, attempt).migrateDirectory(List.of());
            }
            assertThat(data.resolve("raft/log")).hasBinaryContent(expectedLog);
            assertThat(data.resolve("controller")).doesNotExist();
            assertThat(data.resolve("controller-0.1.0/marker")).exists();
        }
        assertThat(operationCount).isGreaterThan(10);
    }

    /** The parameter tells whether the log of the earlier conversion has fallen behind, or has grown. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsTheMoreAdvancedOfTwoLogs(boolean stale) throws IOException {
        RaftLog log = convertLog("node-3");
        List<RaftLog.Entry> entries = new ArrayList<>(log.entries());
        if (stale) {
            entries.removeLast();
        } else {
            entries.add(new RaftLog.Entry(log.term(), new byte[0], List.of()));
        }
        Path data = root.resolve("node-3");
        RaftDirectory target = RaftDirectory.createLocal("node-3", data, root.resolve("runtime"));
        target.writeLog(new RaftLog(log.term(), log.votedFor(), log.snapshot(), entries), DirectoryState.REPLACED);
        byte[] earlierLog = Files.readAllBytes(data.resolve("raft/log"));

        createMigration("node-3").migrateDirectory(List.of());

        assertThat(data.resolve(stale ? "raft-stale/log" : "raft/log")).hasBinaryContent(earlierLog);
        assertThat(target.isBehind(log)).isFalse();
    }

    /** Every operation after the first {@code successCount} fails, as after the death of the process. */
    private static Disk createFailingDisk(int successCount) {
        AtomicInteger count = new AtomicInteger();
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (proxy, method, arguments) -> {
                    if (method.isDefault()) {
                        return InvocationHandler.invokeDefault(proxy, method, arguments);
                    } else if (count.getAndIncrement() >= successCount) {
                        throw new IOException("injected failure of " + method.getName());
                    }
                    try {
                        return method.invoke(DISK, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    private ControllerMigration createMigration(String nodeName) {
        return ControllerMigration.create(nodeName, root.resolve(nodeName), root.resolve("runtime"));
    }

    private DirectoryState classifyDirectory(String nodeName) throws IOException {
        return createMigration(nodeName).classifyDirectory(readDirectory(nodeName));
    }

    private RatisDirectory readDirectory(String nodeName) throws IOException {
        return RatisDirectory.read(DISK, root.resolve(nodeName, "controller"));
    }

    private RaftLog convertLog(String nodeName) throws IOException {
        return LogConverter.convertLog(readDirectory(nodeName), List.of());
    }

    private void recordFingerprint(String nodeName) throws IOException {
        Path marker = root.resolve(nodeName, "controller", "marker");
        String fingerprint = new TreeMap<>(Files.readAttributes(marker, "unix:ino,ctime")).toString();
        FileFormat.CLUSTER_STATE.writeFile(
                DISK, marker.resolveSibling("marker.fingerprint"), writer -> writer.writeString(fingerprint));
    }

    private static ControllerState applyLog(RaftLog log) {
        byte[] snapshot = log.snapshot().state();
        ControllerState state =
                snapshot.length == 0 ? ControllerState.EMPTY : ControllerState.readSnapshot(new WireReader(snapshot));
        for (RaftLog.Entry entry : log.entries()) {
            if (entry.payload().length > 0) {
                state = state.applyChange(StateChange.readFrom(new WireReader(entry.payload())));
            }
        }
        return state;
    }

    private static byte[] encodeState(ControllerState state) {
        WireWriter writer = new WireWriter();
        state.writeSnapshot(writer);
        return writer.toByteArray();
    }

    private static void flipByte(Path path, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        bytes[offset] ^= 1;
        Files.write(path, bytes);
    }

    private static void extractFixture(Path directory) throws IOException {
        try (var zip = FileSystems.newFileSystem(Path.of("src/test/resources/controllers-0.1.0.zip"));
                Stream<Path> paths = Files.walk(zip.getPath("/"))) {
            for (Path source : paths.filter(Files::isRegularFile).toList()) {
                Path target = directory.resolve(source.toString().substring(1));
                Files.createDirectories(target.getParent());
                Files.copy(source, target);
            }
        }
    }
}
