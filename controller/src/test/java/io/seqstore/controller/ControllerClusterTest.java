package io.seqstore.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Checksums;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.client.NodeNameFile;
import io.seqstore.controller.client.WitnessStore;
import io.seqstore.controller.port.ControllerPorts;
import io.seqstore.controller.port.MemoryRuntimeRecord;
import io.seqstore.controller.port.Network;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.protocol.ControllerMembership;
import io.seqstore.controller.protocol.Heartbeat;
import io.seqstore.controller.protocol.MetadataLossReport;
import io.seqstore.controller.protocol.NodeUsage;
import io.seqstore.controller.raft.Raft;
import io.seqstore.controller.raft.StoredRaftLogs;
import io.seqstore.controller.server.FailureDetector;
import io.seqstore.controller.state.Command;
import io.seqstore.storage.io.LocalDisk;
import io.seqstore.storage.io.MemoryDisk;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ControllerClusterTest {
    private static final String RAFT_DIRECTORY = "raft";

    @TempDir
    Path directory;

    private EmbeddedControllers cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new EmbeddedControllers(directory, "a", "b", "c");
        putEntry("first", "1");
        List.of("a", "b", "c").forEach(this::awaitCaughtUp);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void survivesTheDeathOfSuccessiveLeaders() throws IOException {
        for (int round = 0; round < 3; round++) {
            String leader = cluster.findLeader();
            cluster.killMembers(leader);
            cluster.getAnyClient()
                    .waitForMetadata(metadata -> !metadata.getNode(leader).isReachable(), Duration.ofSeconds(30))
                    .join();
            putEntry("round-" + round, "1");
            cluster.startMembers(leader);
            cluster.awaitRegistrations();
            assertThat(cluster.getClient(leader).getMetadata().getEntries("test"))
                    .hasSize(round + 2);
        }
    }

    /** The parameter tells whether the log is emptied after the snapshot has arrived. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followerWithAnEmptyDiskReceivesASnapshotAndThenFormsAQuorum(boolean emptied) throws IOException {
        for (int entryNumber = 0; entryNumber < 40; entryNumber++) {
            putEntry("large", "1".repeat(100_000));
        }
        List<String> followers = cluster.findFollowers();
        cluster.killMembers(followers.getFirst());
        eraseDisk(followers.getFirst());
        cluster.startMembers(followers.getFirst());
        cluster.awaitRegistrations();
        awaitCaughtUp(followers.getFirst());
        cluster.killMembers(followers.getFirst());
        Path log = directory.resolve(followers.getFirst(), RAFT_DIRECTORY, "log");
        if (emptied) {
            Files.write(log, new byte[0]);
        }
        cluster.startMembers(followers.getFirst());
        cluster.awaitRegistrations();
        waitUntil(() -> log.toFile().length() > 100_000);
        awaitCaughtUp(followers.getFirst());
        cluster.killMembers(followers.getLast());
        assertThat(putEntry("last", "1").getEntries("test")).hasSize(3);
    }

    @Test
    void oneIntactDiskOfThreeRestoresTheMetadata() throws IOException {
        cluster.setRejoinTimeout("500ms");
        cluster.killMembers("a", "b", "c");
        // The leader can change until the kill, so the stored logs select the member that has every committed entry.
        List<String> names = Stream.of("a", "b", "c")
                .sorted(Comparator.comparing(name -> StoredRaftLogs.readLastEntry(
                        name, directory.resolve(name), directory.resolve("runtime-" + name))))
                .toList();
        eraseDisk(names.get(0));
        eraseDisk(names.get(1));
        cluster.startMembers(names.get(0), names.get(1));
        assertNoMetadataIsServed();
        cluster.startMembers(names.getLast());
        assertThat(putEntry("last", "1").getEntries("test")).hasSize(2);
    }

    @Test
    void laggingSurvivorOfTwoErasedDisksWaitsUntilOneOfThemReturns() throws IOException {
        cluster.killMembers("c");
        putEntry("only-on-a-and-b", "1");
        cluster.killMembers("a", "b");
        eraseDisk("a");
        eraseDisk("b");
        cluster.startMembers("a", "b", "c");
        assertNoMetadataIsServed();
        assertThat(awaitLossReport().readReport()).contains("have seen changes", "on node [c]");
        cluster.killMembers("a");
        replaceDirectory("a", "erased-a");
        cluster.startMembers("a");
        assertThat(putEntry("last", "1").findEntry("test", "only-on-a-and-b")).isNotNull();
    }

    /** The image includes the runtime directory, and the rolled-back metadata overtakes the version that c has seen. */
    @Test
    void nodeThatSawAnAbandonedVersionStopsTheLeaderUntilTheLossIsAccepted() throws IOException {
        cluster.killMembers("a", "b");
        takeBlockLevelImage("a");
        copyDirectory(directory.resolve("runtime-a"), directory.resolve("memory-image"));
        cluster.startMembers("a");
        cluster.awaitRegistrations();
        cluster.getClient("c").fetchLatestMetadata().join();
        cluster.killMembers("a", "c");
        restoreBlockLevelImage("a");
        replaceDirectory("runtime-a", "memory-image");
        Files.move(directory.resolve("c/raft"), directory.resolve("erased-c"));
        cluster.startMembers("a", "b");
        for (int round = 0; round < 20; round++) {
            putEntry("counter", String.valueOf(round));
        }

        cluster.startMembers("c");
        MetadataLossReport report = awaitLossReport();
        assertThat(report.readReport()).contains("nodes [c] have seen changes");
        assertThat(cluster.getClient("c").getMetadata().getVersion()).isZero();
        assertThatThrownBy(() -> cluster.getClient("a").fetchLatestMetadata().get(1, TimeUnit.SECONDS))
                .isInstanceOf(TimeoutException.class);
        report.acceptLoss();
        cluster.awaitRegistrations();
        assertThat(putEntry("last", "1").getEntries("test")).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tornLastEntryOnAllControllersNeedsNoOperatorButACorruptOneDoes(boolean torn) throws IOException {
        cluster.killMembers("a", "b", "c");
        for (String name : List.of("a", "b", "c")) {
            eraseRuntimeDirectory(name);
            // A frame is Base64, and starts with its length and two checksums. That of the content is wrong.
            WireWriter header = new WireWriter().writeInt(2_048).writeInt(0);
            header.writeInt(Checksums.computeCrc32c(header.getBuffer(), 0, header.getLength()));
            String frame = Base64.getEncoder().encodeToString(header.toByteArray())
                    + "A".repeat(600)
                    + (torn ? "\0" : "A").repeat(2_048 - 600);
            Files.writeString(directory.resolve(name, RAFT_DIRECTORY, "log"), frame, StandardOpenOption.APPEND);
        }
        cluster.startMembers("a", "b", "c");
        if (!torn) {
            awaitLossReport().acceptLoss();
        }
        assertThat(putEntry("last", "1").getEntries("test")).hasSize(2);
    }

    @Test
    void oldDiskAndLaggingFollowerDoNotFormAQuorum() throws IOException {
        cluster.setRejoinTimeout("500ms");
        cluster.killMembers("a", "b");
        copyDirectory(directory.resolve("a"), directory.resolve("image"));
        cluster.startMembers("a");
        putEntry("only-on-a-and-c", "1");
        cluster.killMembers("a", "c");
        eraseDisk("a");
        Files.move(directory.resolve("image"), directory.resolve("a"));
        cluster.startMembers("a", "b");
        assertNoMetadataIsServed();
        cluster.startMembers("c");
        assertThat(putEntry("last", "1").findEntry("test", "only-on-a-and-c")).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void blockLevelImageAndLaggingFollowerDoNotFormAQuorum(boolean rebooted) throws IOException {
        cluster.killMembers("a", "b");
        takeBlockLevelImage("a");
        cluster.startMembers("a");
        putEntry("only-on-a-and-c", "1");
        cluster.killMembers("a", "c");
        restoreBlockLevelImage("a");
        if (rebooted) {
            eraseRuntimeDirectory("a");
        }
        cluster.startMembers("a", "b");
        assertNoMetadataIsServed();
        cluster.killMembers("a");
        cluster.startMembers("a");
        assertNoMetadataIsServed();
        cluster.startMembers("c");
        assertThat(putEntry("last", "1").findEntry("test", "only-on-a-and-c")).isNotNull();
    }

    @Test
    void twoOfThreeResumeAfterARestartButNeedTheTimeoutAfterAReboot() throws IOException {
        cluster.killMembers("a", "b", "c");
        cluster.startMembers("a", "b");
        assertThat(putEntry("restarted", "1").getEntries("test")).hasSize(2);
        cluster.killMembers("a", "b");
        eraseRuntimeDirectory("a");
        cluster.startMembers("a", "b");
        assertNoMetadataIsServed();
        cluster.killMembers("a");
        cluster.setRejoinTimeout("500ms");
        cluster.startMembers("a");
        assertThat(putEntry("rebooted", "1").getEntries("test")).hasSize(3);
    }

    @Test
    void controllerWithACorruptLogRejoins() throws IOException {
        cluster.killMembers("a");
        Path log = directory.resolve("a", RAFT_DIRECTORY, "log");
        byte[] bytes = Files.readAllBytes(log);
        bytes[20] ^= 1;
        Files.write(log, bytes);
        Files.delete(findMarker("a").orElseThrow());
        cluster.startMembers("a");
        awaitCaughtUp("a");
        cluster.killMembers("b");
        assertThat(putEntry("last", "1").getEntries("test")).hasSize(2);
    }

    @Test
    void latestMetadataIsCurrentAndNeedsAQuorum() {
        String leader = cluster.findLeader();
        List<String> followers = cluster.findFollowers();
        for (int round = 0; round < 20; round++) {
            long version = putEntry("counter", String.valueOf(round)).getVersion();
            assertThat(cluster.getClient("c").fetchLatestMetadata().join().getVersion())
                    .isGreaterThanOrEqualTo(version);
        }
        cluster.killMembers(followers.toArray(String[]::new));
        assertThatThrownBy(() -> cluster.getClient(leader).fetchLatestMetadata().get(1, TimeUnit.SECONDS))
                .isInstanceOf(TimeoutException.class);
    }

    /** Each follower's queue holds a tick, then the read, then the last entries of the old leader. */
    @Test
    void newLeaderReadsTheVersionAfterItsQueuedEntries() throws InterruptedException {
        String leader = cluster.findLeader();
        List<String> followers = cluster.findFollowers();
        long registeredVersion =
                cluster.getClient(leader).fetchLatestMetadata().join().getVersion();
        waitUntil(() -> followers.stream()
                .allMatch(name -> cluster.getServer(name)
                                .getCore()
                                .getAppliedState()
                                .metadata()
                                .getVersion()
                        >= registeredVersion));
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        CountDownLatch blockedLoops = new CountDownLatch(followers.size());
        followers.forEach(
                name -> cluster.getServer(name).getCore().getEventLoop().execute(() -> {
                    blockedLoops.countDown();
                    released.join();
                }));
        blockedLoops.await();
        // The queue is ordered by due time, so a longer sleep changes nothing.
        Thread.sleep(3 * FailureDetector.TICK_MILLIS);
        List<CompletableFuture<Long>> versions = followers.stream()
                .map(name -> cluster.getTransport(name)
                        .request(
                                cluster.getAddress(name),
                                Lane.CONTROL,
                                MessageTypes.READ_VERSION,
                                new WireWriter(0),
                                Duration.ofSeconds(60))
                        .thenApply(WireReader::readVarLong))
                .toList();
        long committedVersion;
        try {
            committedVersion = putEntry("last", "1").getVersion();
            cluster.killMembers(leader);
            waitUntil(() -> followers.stream()
                    .anyMatch(name -> cluster.getServer(name).getCore().isElected()));
        } finally {
            released.complete(true);
        }
        // A controller that does not lead refuses the read.
        assertThat(versions)
                .map(version -> version.exceptionally(_ -> committedVersion).join())
                .allMatch(version -> version >= committedVersion);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "log.mirror"})
    void soleControllerSurvivesACorruptCopyOfItsLog(String fileNamePattern) throws IOException {
        restartSoleControllerWithCorruptFiles(fileNamePattern);
        assertThat(putEntry("next", "1").findEntry("test", "last").json()).isEqualTo("marker-text");
        cluster.killMembers("sole");
        cluster.startMembers("sole");
        assertThat(putEntry("final", "1").getEntries("test")).hasSize(3);
    }

    @Test
    void soleControllerDoesNotServeALogThatLostAnEntry() throws IOException {
        restartSoleControllerWithCorruptFiles("log|log.mirror");
        assertNoMetadataIsServed();
    }

    @Test
    void dataDirectoryRefusesAnotherNodeName() {
        assertThatThrownBy(() -> NodeNameFile.verifyName(new LocalDisk(), directory.resolve("a"), "b"))
                .hasMessageContainingAll("node.name [b]", "[a]");
    }

    @Test
    void replacesAController() throws IOException {
        cluster.killMembers("a");
        cluster.startMembers("d");
        cluster.awaitRegistrations();
        ControllerMembership membership = cluster.getAnyClient()
                .changeVoters(cluster.getAddress("d"), "a")
                .join();
        assertThat(membership.voters()).extracting(NodeAddress::name).containsExactly("b", "c", "d");
        awaitCaughtUp("d");
        cluster.killMembers("b");
        assertThat(putEntry("last", "1").getEntries("test")).hasSize(2);
    }

    @Test
    void startingNodeFindsALeaderThatIsNotInItsConfiguration() throws IOException {
        cluster.startMembers("d");
        cluster.awaitRegistrations();
        cluster.getClient("d").changeVoters(cluster.getAddress("d"), null).join();
        awaitCaughtUp("d");
        List.of("a", "b", "c")
                .forEach(name -> cluster.getClient("d").changeVoters(null, name).join());
        cluster.startMembers("e");
        cluster.awaitRegistrations();
        assertThat(cluster.getClient("e").getMetadata().getEntries("test")).hasSize(1);
    }

    @Test
    void concurrentChangesOfVotersAllTakeEffect() throws IOException {
        cluster.startMembers("d", "e");
        cluster.awaitRegistrations();
        List<CompletableFuture<ControllerMembership>> changes = List.of(
                cluster.getClient("a").changeVoters(cluster.getAddress("d"), null),
                cluster.getClient("b").changeVoters(cluster.getAddress("e"), null));
        changes.forEach(CompletableFuture::join);
        assertThat(cluster.getClient("a").changeVoters(null, null).join().voters())
                .extracting(NodeAddress::name)
                .containsExactly("a", "b", "c", "d", "e");
    }

    @Test
    void changedGroupAndModeAfterARebootNeedNoOperator() throws IOException {
        cluster.killMembers("a", "b", "c");
        for (String name : List.of("a", "b", "c")) {
            eraseRuntimeDirectory(name);
            try (Stream<Path> paths = Files.walk(directory.resolve(name))) {
                for (Path path : paths.toList()) {
                    Files.setAttribute(path, "unix:gid", Files.getAttribute(path, "unix:gid"));
                    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxrwx---"));
                }
            }
        }
        cluster.startMembers("a", "b", "c");
        assertThat(putEntry("last", "1").getEntries("test")).hasSize(2);
    }

    @Test
    void logInANewerFormatStopsTheStartAndIsKept() throws IOException {
        cluster.killMembers("a");
        WireWriter writer = new WireWriter().writeInt(0).writeInt(99);
        writer.writeInt(Checksums.computeCrc32c(writer.getBuffer(), 0, writer.getLength()));
        byte[] bytes = new WireWriter()
                .writeInt(writer.getLength())
                .writeRawBytes(writer.getBuffer(), 0, writer.getLength())
                .toByteArray();
        Path log = Files.write(directory.resolve("a", RAFT_DIRECTORY, "log"), bytes);
        cluster.startMembers("a");
        assertThatThrownBy(cluster.getServer("a").getStartup()::join).hasMessageContaining("formatVersion=99");
        assertThat(log).hasBinaryContent(bytes);
    }

    /** The server runs without a client, as it does in the first moments of a start. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void controllerOnTheDirectoryOfAnotherClusterIsRefused(boolean hasWitness) throws IOException {
        try (var foreign = new EmbeddedControllers(directory.resolve("foreign"), "a", "b")) {
            foreign.getClient("a").fetchLatestMetadata().join();
        }
        cluster.killMembers("a");
        replaceDirectory("a", "foreign/a");
        if (!hasWitness) {
            Files.delete(directory.resolve("a/cluster.witness"));
        }

        Settings settings = cluster.createSettings("a");
        try (Transport transport = Transport.start(settings, null);
                var _ = ControllerServer.start(settings, transport)) {
            var status = transport.request(
                    cluster.getAddress("b"),
                    Lane.CONTROL,
                    MessageTypes.RAFT_MEMBER_STATUS,
                    new WireWriter(0),
                    Duration.ofSeconds(30));
            assertThatThrownBy(status::join).hasMessageContaining("the clusters differ");
            assertThat(putEntry("last", "1").getEntries("test")).hasSize(2);
        }
    }

    @Test
    void soleVoterOfAnotherClusterStopsOnceItsListNamesTheControllers() throws IOException {
        createForeignDirectory();
        cluster.killMembers("a");
        replaceDirectory("a", "foreign/a");
        eraseRuntimeDirectory("a");

        cluster.startMembers("a");

        waitUntil(cluster.getServer("a").getFailure()::isDone);
        assertThatThrownBy(cluster.getServer("a").getFailure()::join).hasMessageContaining("belong to another cluster");
        assertThat(cluster.getClient("b").fetchLatestMetadata().join().getEntries("test"))
                .hasSize(1);
    }

    @Test
    void raftLogOfAnotherClusterStopsTheStartAndIsKept() throws IOException {
        createForeignDirectory();
        cluster.killMembers("a");
        byte[] bytes = Files.readAllBytes(directory.resolve("foreign/a/raft/log"));
        Path log = Files.write(directory.resolve("a/raft/log"), bytes);

        cluster.startMembers("a");

        assertThatThrownBy(cluster.getServer("a").getStartup()::join).hasMessageContaining("belongs to cluster");
        assertThat(log).hasBinaryContent(bytes);
    }

    @Test
    void nodeRegistersAtANewAddressAfterARestartOfAllNodes() throws IOException {
        cluster.startMembers("d");
        cluster.awaitRegistrations();
        cluster.killMembers("a", "b", "c", "d");
        cluster.changeAddress("d");

        cluster.startMembers("d", "a", "b", "c");
        cluster.awaitRegistrations();

        assertThat(putEntry("last", "1").getNode("d").getAddress()).isEqualTo(cluster.getAddress("d"));
    }

    @Test
    void processOnACopyOfARunningNodeStopsAndItsDirectoryIsNotTrustedLater() throws IOException {
        cluster.startMembers("d");
        cluster.awaitRegistrations();
        Path copy = Files.createDirectory(directory.resolve("copy"));
        Files.copy(directory.resolve("d/node.incarnation"), copy.resolve("node.incarnation"));
        cluster.changeAddress("d");
        Settings settings = cluster.createSettings("d")
                .withValue("path.data", copy)
                .withValue(
                        "cluster.controllers",
                        String.join(
                                ",",
                                Stream.of("a", "b", "c")
                                        .map(name -> name + "@localhost:"
                                                + cluster.getAddress(name)
                                                        .endpoint()
                                                        .port())
                                        .toList()));

        for (int startCount = 0; startCount < 2; startCount++) {
            assertThatThrownBy(() -> registerProcess(settings, "d")).hasMessageContaining("path.data is a copy");
        }

        cluster.killMembers("d");
        long incarnation = registerProcess(settings, "d");
        assertThat(putEntry("last", "1").getNode("d").oldestTrustedIncarnation())
                .isEqualTo(incarnation);
    }

    @Test
    void copyOfAWholeRunningClusterRegisters() throws IOException {
        Path original = directory.resolve("original/cluster");
        Path copy = Files.createDirectory(directory.resolve("copy")).resolve("cluster");
        try (var _ = new EmbeddedControllers(original, "s")) {
            Files.createDirectories(copy.resolve("s/raft"));
            for (String name : List.of("s/node.incarnation", "s/raft/log")) {
                Files.copy(original.resolve(name), copy.resolve(name));
            }
            try (var copiedCluster = new EmbeddedControllers(copy, "s")) {
                assertThat(copiedCluster
                                .getAnyClient()
                                .getMetadata()
                                .getNode("s")
                                .oldestTrustedIncarnation())
                        .isEqualTo(1);
                assertThat(copiedCluster
                                .getAnyClient()
                                .getMetadata()
                                .getNode("s")
                                .incarnation())
                        .isEqualTo(2);
            }
        }
    }

    /** The write would stall the node, whose absence and return would each need another write. */
    @Test
    void nodeOfASoleControllerFollowsItsAbsenceWithoutWaitingForItsDisk() throws IOException {
        try (var sole = new EmbeddedControllers(directory.resolve("sole"), "s")) {
            Settings settings = sole.createSettings("d").withValue("node.roles", "data");
            Files.createDirectories(directory.resolve("sole/d"));
            MemoryDisk disk = new MemoryDisk();
            CompletableFuture<Boolean> diskReleased = new CompletableFuture<>();
            try (Transport transport = Transport.start(settings, null);
                    var client = new ControllerClient(
                            settings,
                            new LocalPorts(settings, transport),
                            new WitnessStore(disk, Path.of("/data"), new MemoryRuntimeRecord()))) {
                client.registerNode(transport.getLocalEndpoint(), "d", () -> 0, _ -> List.of())
                        .join();
                disk.setFaultHook((_, _) -> diskReleased.join());

                client.setShardThreadStalled(() -> true);

                assertThat(client.waitForMetadata(
                                        metadata -> !metadata.getNode("d").isReachable(), Duration.ofSeconds(30))
                                .whenComplete((_, _) -> diskReleased.complete(true)))
                        .succeedsWithin(Duration.ofSeconds(60));
            }
        }
    }

    @Test
    void nodeIsAbsentWhileItsMetadataThreadIsBlocked() throws IOException {
        Settings settings = cluster.createSettings("d");
        Files.createDirectories(directory.resolve("d"));
        CompletableFuture<Boolean> threadReleased = new CompletableFuture<>();
        try (Transport transport = Transport.start(settings, null);
                ControllerClient client = ControllerClient.start(settings, transport)) {
            client.registerNode(transport.getLocalEndpoint(), "d", () -> 0, _ -> List.of())
                    .join();

            client.addListener((_, _) -> threadReleased.join());

            assertThat(cluster.getClient("a")
                            .waitForMetadata(
                                    metadata -> metadata.findNode("d") != null
                                            && !metadata.getNode("d").isReachable(),
                                    Duration.ofSeconds(20))
                            .whenComplete((_, _) -> threadReleased.complete(true)))
                    .succeedsWithin(Duration.ofSeconds(60));
            waitUntil(() -> cluster.getClient("a").getMetadata().getNode("d").isReachable());
        }
    }

    @Test
    void soleVoterContinuesWhileItsNewPeersHaveAnotherClusterName() throws IOException {
        try (var sole = new EmbeddedControllers(directory.resolve("sole"), "s")) {
            sole.killMembers("s");
            sole.setControllers("s", "t", "u");
            try (var _ = Transport.start(sole.createSettings("t").withValue("cluster.name", "wrong"), null);
                    var _ = Transport.start(sole.createSettings("u").withValue("cluster.name", "wrong"), null)) {
                sole.startMembers("s");

                assertThatThrownBy(() -> sole.getServer("s").getFailure().get(2, TimeUnit.SECONDS))
                        .isInstanceOf(TimeoutException.class);
                sole.awaitRegistrations();
            }
        }
    }

    /** A leader of 0.2.0 reads only the fraction. */
    @Test
    void reportOfAFailedDiskRepeatsTheLastUsedFraction() throws IOException {
        Settings settings = cluster.createSettings("d");
        Files.createDirectory(directory.resolve("d"));
        List<NodeUsage> reports = new CopyOnWriteArrayList<>();
        try (Transport transport = Transport.start(settings, null);
                var client = new ControllerClient(
                        settings,
                        recordUsageReports(new LocalPorts(settings, transport), reports),
                        ControllerSettings.openWitnessStore(settings))) {
            client.registerNode(transport.getLocalEndpoint(), "d", () -> 0, _ -> List.of())
                    .join();
            client.requestUsageReport();
            waitUntil(() -> !reports.isEmpty());

            client.setDiskFailed(() -> true);

            waitUntil(() -> reports.stream().anyMatch(NodeUsage::diskFailed));
            assertThat(reports).allMatch(usage -> usage.diskUsedFraction() > 0);
        }
    }

    private static ControllerPorts recordUsageReports(ControllerPorts ports, List<NodeUsage> reports) {
        ClassLoader loader = Network.class.getClassLoader();
        Object network = Proxy.newProxyInstance(loader, new Class<?>[] {Network.class}, (_, method, arguments) -> {
            if (method.getName().equals("send") && arguments[1].equals(MessageTypes.REPORT_USAGE)) {
                reports.add(NodeUsage.readFrom(((WireWriter) arguments[2]).toReader()));
            }
            return method.invoke(ports.getNetwork(), arguments);
        });
        return (ControllerPorts) Proxy.newProxyInstance(
                loader,
                new Class<?>[] {ControllerPorts.class},
                (_, method, arguments) ->
                        method.getName().equals("getNetwork") ? network : method.invoke(ports, arguments));
    }

    @Test
    void resumedProcessIsEvictedAfterEveryControllerHasRestarted() throws IOException {
        Settings settings = cluster.createSettings("d");
        Files.createDirectories(directory.resolve("d"));
        AtomicLong position = new AtomicLong(100);
        AtomicBoolean paused = new AtomicBoolean();
        try (Transport transport = Transport.start(settings, null);
                ControllerClient client = ControllerClient.start(settings, transport)) {
            client.setShardThreadStalled(paused::get);
            long incarnation = client.registerNode(transport.getLocalEndpoint(), "d", position::get, _ -> List.of())
                    .join();
            client.executeCommand(new Command.RecordLogPosition("d", incarnation, position.get()))
                    .join();
            paused.set(true);
            waitUntil(client::isStalled);
            cluster.killMembers("a", "b", "c");
            cluster.startMembers("a", "b", "c");
            cluster.awaitRegistrations();
            assertThat(client.getEviction()).isNotDone();

            position.set(50);
            paused.set(false);

            assertThat(client.getEviction().thenApply(StoreException::getReason))
                    .succeedsWithin(Duration.ofSeconds(30))
                    .asString()
                    .contains("resumed from a snapshot");
        }
    }

    private static long registerProcess(Settings settings, String diskId) throws IOException {
        try (Transport transport = Transport.start(settings, null);
                ControllerClient client = ControllerClient.start(settings, transport)) {
            return client.registerNode(transport.getLocalEndpoint(), diskId, () -> 0, _ -> List.of())
                    .orTimeout(60, TimeUnit.SECONDS)
                    .join();
        }
    }

    @Test
    void voterRemovalDoesNotCountALiveNodeThatDoesNotVote() {
        List<String> followers = cluster.findFollowers();
        cluster.getServer(followers.getFirst()).getCore().getRaft().stop().join();

        assertThatThrownBy(() -> cluster.getAnyClient()
                        .changeVoters(null, followers.getLast())
                        .join())
                .hasMessageContaining("not a majority");
        assertThat(putEntry("last", "1").getEntries("test")).hasSize(2);
    }

    @Test
    void refusesCommandAndVoterChangeWhoseConditionNoLongerHolds() {
        String follower = cluster.findFollowers().getFirst();
        ControllerClient client = cluster.getAnyClient();
        var conditions = EntryConditions.ofVersions(putEntry("user", "1"), List.of(new EntryKey("test", "user")));
        client.executeOperatorCommand(conditions, new Command.SetDraining(follower, true))
                .join();

        putEntry("user", "2");

        assertThatThrownBy(client.executeOperatorCommand(conditions, new Command.SetDraining(follower, false))::join)
                .hasMessageContaining("[user] changed");
        assertThatThrownBy(client.changeVoters(null, follower, conditions)::join)
                .hasMessageContaining("[user] changed");
        assertThat(client.fetchLatestMetadata().join().getNode(follower).draining())
                .isTrue();
        assertThat(client.changeVoters(null, null).join().voters()).hasSize(3);
    }

    @Test
    void configuredControllersOfAFormerSingleNodeBecomeVotersUntilTheyAreRemoved()
            throws IOException, InterruptedException {
        cluster.close();
        cluster = new EmbeddedControllers(directory, "x");
        putEntry("first", "1");
        cluster.killMembers("x");
        cluster.setControllers("x", "y", "z");
        cluster.startMembers("x", "y", "z");

        waitUntil(() -> cluster.getServer("x").getCore().getRaft().getVoters().size() == 3);

        List.of("y", "z").forEach(this::awaitCaughtUp);
        cluster.killMembers("x");
        assertThat(putEntry("last", "1").getEntries("test")).hasSize(2);
        cluster.getAnyClient().changeVoters(null, "x").join();
        eraseRuntimeDirectory("x");
        cluster.startMembers("x");
        cluster.awaitRegistrations();
        // A controller asks to be added once per second of its ticks.
        CountDownLatch ticks = new CountDownLatch((int) (2_000 / FailureDetector.TICK_MILLIS));
        cluster.getServer("x").getCore().getEventLoop().scheduleRepeated(FailureDetector.TICK_MILLIS, ticks::countDown);
        ticks.await();
        assertThat(cluster.getServer("x").getCore().getRaft().getLeaderToJoin()).isNull();
        assertThat(cluster.getAnyClient().changeVoters(null, null).join().voters())
                .hasSize(2);
    }

    @Test
    void controllerNameIsAddedAgainAtAnotherAddress() throws IOException {
        String reusedName = cluster.findFollowers().getLast();
        cluster.killMembers(reusedName);
        cluster.getAnyClient().changeVoters(null, reusedName).join();
        eraseDisk(reusedName);
        eraseRuntimeDirectory(reusedName);
        cluster.changeAddress(reusedName);
        cluster.startMembers(reusedName);
        cluster.awaitRegistrations();
        cluster.getAnyClient()
                .changeVoters(cluster.getAddress(reusedName), null)
                .join();
        awaitCaughtUp(reusedName);

        String leader = cluster.findLeader();
        cluster.killMembers(leader);

        assertThatCode(() -> putEntry("next", "1")).doesNotThrowAnyException();
        // The other nodes still have the old address in their configuration, and must find the leader at the new one.
        cluster.startMembers(leader);
        cluster.awaitRegistrations();
        Stream.of("a", "b", "c")
                .filter(name -> !name.equals(reusedName))
                .forEach(name ->
                        cluster.getClient(leader).changeVoters(null, name).join());
        assertThat(cluster.getClient(leader).changeVoters(null, null).join().leaderName())
                .isEqualTo(reusedName);
    }

    @Test
    void nodeThatMissedARecoveryDoesNotBlockTheNextElection() throws IOException {
        cluster.setSnapshotInterval(1_024);
        cluster.killMembers("a", "b", "c");
        cluster.startMembers("a", "b", "d");
        putLostEntries();
        cluster.getClient("d").fetchLatestMetadata().join();
        cluster.killMembers("d");
        recoverFromControllerC();
        cluster.killMembers("a", "b", "c");

        cluster.startMembers("d");
        for (String name : List.of("a", "b", "c")) {
            cluster.startMembers(name);
            // The witness of d must arrive before a quorum does. The pause then leaves time for an election.
            deliverWitness("d", name);
            LockSupport.parkNanos(1_000_000_000);
        }

        assertThatCode(() -> putEntry("last", "1")).doesNotThrowAnyException();
    }

    /** The lost log has later terms and a later snapshot than the recovered one. */
    @Test
    void controllerWithADiskFromBeforeARecoveryCatchesUp() throws IOException {
        cluster.killMembers("c");
        for (int round = 0; round < 4; round++) {
            cluster.killMembers("a", "b");
            cluster.startMembers("a", "b");
            cluster.awaitRegistrations();
        }
        putLostEntries();
        recoverFromControllerC();
        putEntry("recovered", "1");
        cluster.killMembers("a");
        replaceDirectory("a", "erased-a");
        eraseRuntimeDirectory("a");

        cluster.startMembers("a");

        waitUntil(() ->
                cluster.getServer("a").getCore().getAppliedState().metadata().findEntry("test", "recovered") != null);
        cluster.killMembers("b");
        assertThat(putEntry("last", "1").getEntries("test"))
                .extracting(entry -> entry.key().name())
                .containsExactlyInAnyOrder("first", "recovered", "last");
    }

    @Test
    void acceptedLossSurvivesARestartBeforeItsCommit() throws IOException {
        List<String> names = List.of("a", "b", "c");
        var loss = new Command.AcceptMetadataLoss(7);
        approveLossWithoutCommit(names, loss);

        cluster.killMembers("a", "b", "c");
        cluster.startMembers("a", "b", "c");
        cluster.awaitRegistrations();

        assertThat(loss.isAppliedIn(putEntry("last", "1"))).isTrue();
        waitUntil(
                () -> names.stream().noneMatch(name -> Files.exists(directory.resolve(name, "metadata-loss.pending"))));
    }

    /** Release 0.2.0 neither reads nor deletes the file, as if it had another name. */
    @Test
    void acceptedLossIsDiscardedIfThePreviousReleaseHasServedSince() throws IOException {
        List<String> names = List.of("a", "b", "c");
        var loss = new Command.AcceptMetadataLoss(7);
        approveLossWithoutCommit(names, loss);

        List<String> rollback = List.of("metadata-loss.pending", "ignored");
        for (List<String> rename : List.of(rollback, rollback.reversed())) {
            cluster.killMembers("a", "b", "c");
            for (String name : names) {
                Files.move(directory.resolve(name, rename.getFirst()), directory.resolve(name, rename.getLast()));
            }
            cluster.startMembers("a", "b", "c");
            cluster.awaitRegistrations();
        }

        assertThat(loss.isAppliedIn(putEntry("last", "1"))).isFalse();
        assertThat(names).noneMatch(name -> Files.exists(directory.resolve(name, "metadata-loss.pending")));
    }

    private void approveLossWithoutCommit(List<String> names, Command.AcceptMetadataLoss loss) {
        names.forEach(name -> cluster.getServer(name).getCore().getRaft().stop().join());
        for (String name : names) {
            WireWriter approval =
                    new WireWriter().writeLong(0).writeBoolean(true).writeLong(loss.acceptanceId());
            assertThatThrownBy(cluster.getTransport(name.equals("a") ? "b" : "a")
                            .request(
                                    cluster.getAddress(name),
                                    Lane.CONTROL,
                                    MessageTypes.APPROVE_RECOVERY,
                                    approval,
                                    Duration.ofSeconds(30))::join)
                    .hasMessageContaining("its Raft directory is not open");
        }
    }

    @Test
    void acceptedLossIsDiscardedOnceALeaderServesWithoutIt() throws IOException {
        String follower = cluster.findFollowers().getFirst();
        cluster.killMembers(follower);
        Path pendingPath = Files.createFile(directory.resolve(follower, "metadata-loss.pending"));
        ClusterMetadata before = putEntry("missed", "1");

        cluster.startMembers(follower);
        cluster.awaitRegistrations();

        waitUntil(() -> !Files.exists(pendingPath));
        assertThat(putEntry("last", "1").getVersion()).isLessThan(before.getVersion() + 1_000);
    }

    @Test
    void retriesAtTheNextLeaderUndoNoLaterRequest() {
        String leader = cluster.findLeader();
        String voter = cluster.findFollowers().getFirst();
        ControllerClient client = cluster.getClient(voter);
        Command drain = new Command.OperatorRequest(EntryConditions.NONE, new Command.SetDraining(voter, true), 1);
        Supplier<ControllerMembership> removeVoter = () -> ControllerMembership.readFrom(cluster.getTransport(voter)
                .request(
                        cluster.getAddress(cluster.findLeader()),
                        Lane.CONTROL,
                        MessageTypes.CHANGE_VOTERS,
                        EntryConditions.NONE
                                .writeTo(ControllerMembership.encodeChange(null, voter))
                                .writeLong(2),
                        Duration.ofSeconds(60))
                .join());
        client.executeCommand(drain).join();
        client.executeOperatorCommand(EntryConditions.NONE, new Command.SetDraining(voter, false))
                .join();
        assertThat(removeVoter.get().voters()).hasSize(2);
        client.changeVoters(cluster.getAddress(voter), null).join();
        awaitCaughtUp(voter);

        cluster.killMembers(leader);

        assertThat(client.executeCommand(drain).join().getNode(voter).draining())
                .isFalse();
        assertThat(removeVoter.get().voters()).hasSize(3);
        assertThat(client.changeVoters(null, null).join().voters()).hasSize(3);
    }

    /** A voter removal is resent after a change of the leader, when the result may have no live majority. */
    @Test
    void repeatedVoterRemovalIsNotRefused() {
        List<String> followers = cluster.findFollowers();
        String leader = cluster.findLeader();
        cluster.getClient(leader).changeVoters(null, followers.getFirst()).join();
        cluster.getClient(followers.getLast()).announceShutdown();
        waitUntil(() -> !cluster.getClient(leader)
                .getMetadata()
                .getNode(followers.getLast())
                .isLive());

        assertThat(cluster.getClient(leader).changeVoters(null, followers.getFirst()))
                .succeedsWithin(Duration.ofSeconds(30));
    }

    /** The follower's Raft loop is blocked, as it is in an fsync, while its status is still served. */
    @Test
    void voterWithABlockedDiskIsInactive() throws InterruptedException {
        String leader = cluster.findLeader();
        String blocked = cluster.findFollowers().getFirst();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        CountDownLatch blocking = new CountDownLatch(1);
        Raft raft = cluster.getServer(blocked).getCore().getRaft();
        Thread testThread = Thread.currentThread();
        // A future that is already complete runs its callback on this thread instead.
        do {
            raft.readLog().thenRun(() -> {
                if (!Thread.currentThread().equals(testThread)) {
                    blocking.countDown();
                    released.join();
                }
            });
        } while (!blocking.await(100, TimeUnit.MILLISECONDS));
        try {
            putEntry("last", "1");

            assertThat(cluster.getClient(leader).changeVoters(null, null).join().inactiveVoters())
                    .contains(blocked);
        } finally {
            released.complete(true);
        }
        waitUntil(() -> cluster.getClient(leader)
                .changeVoters(null, null)
                .join()
                .inactiveVoters()
                .isEmpty());
    }

    private void putLostEntries() {
        for (int round = 0; round < 100; round++) {
            putEntry("lost", String.valueOf(round));
        }
    }

    private void recoverFromControllerC() throws IOException {
        cluster.killMembers("a", "b");
        eraseDisk("a");
        eraseDisk("b");
        cluster.startMembers("a", "b", "c");
        awaitLossReport().acceptLoss();
        cluster.awaitRegistrations();
        putEntry("first", "2");
    }

    private void createForeignDirectory() throws IOException {
        new EmbeddedControllers(directory.resolve("foreign"), "a").close();
    }

    private ClusterMetadata putEntry(String name, String json) {
        return cluster.getAnyClient()
                .executeTransaction(List.of(new MetadataChange.PutEntry("test", name, json, MetadataEntry.ANY_VERSION)))
                .join();
    }

    private void assertNoMetadataIsServed() {
        var served =
                cluster.getAnyClient().waitForMetadata(metadata -> metadata.getVersion() > 0, Duration.ofSeconds(3));
        assertThatThrownBy(served::join).hasCauseInstanceOf(TimeoutException.class);
    }

    /** Lists before it copies and skips temporary files, so the source may be in use. */
    private static void copyDirectory(Path source, Path target) throws IOException {
        Files.copy(source, target);
        for (String name : Objects.requireNonNullElse(
                source.toFile().list((parent, child) -> !child.endsWith(".tmp")), new String[0])) {
            copyDirectory(source.resolve(name), target.resolve(name));
        }
    }

    private MetadataLossReport awaitLossReport() throws IOException {
        for (int attempt = 0; attempt < 3_000; attempt++) {
            for (String name : List.of("a", "b", "c")) {
                MetadataLossReport report = new MetadataLossReport(directory.resolve(name));
                if (report.readReport() != null) {
                    return report;
                }
            }
            LockSupport.parkNanos(10_000_000);
        }
        throw new AssertionError("no controller reports lost metadata");
    }

    /** The marker keeps its inode and creation time, as in an image of the file system. */
    private void takeBlockLevelImage(String name) throws IOException {
        copyDirectory(directory.resolve(name), directory.resolve("image"));
        Path marker = findMarker(name).orElseThrow();
        Path imageMarker = directory.resolve("image", RAFT_DIRECTORY).resolve(marker.getFileName());
        Files.delete(imageMarker);
        Files.createLink(imageMarker, marker);
    }

    private Optional<Path> findMarker(String name) {
        Path raftDirectory = directory.resolve(name, RAFT_DIRECTORY);
        return Stream.ofNullable(raftDirectory.toFile().list())
                .flatMap(Stream::of)
                .filter(fileName -> fileName.matches("marker-\\d+"))
                .map(raftDirectory::resolve)
                .findAny();
    }

    private void restoreBlockLevelImage(String name) throws IOException {
        Files.move(directory.resolve(name, RAFT_DIRECTORY), directory.resolve("newer-log"));
        Files.move(directory.resolve("image", RAFT_DIRECTORY), directory.resolve(name, RAFT_DIRECTORY));
        Files.delete(directory.resolve(name, "cluster.witness"));
    }

    private void replaceDirectory(String name, String sourceName) throws IOException {
        Files.move(directory.resolve(name), directory.resolve("replaced-" + name));
        Files.move(directory.resolve(sourceName), directory.resolve(name));
    }

    private void eraseDisk(String name) throws IOException {
        Files.move(directory.resolve(name), directory.resolve("erased-" + name));
    }

    private void eraseRuntimeDirectory(String name) throws IOException {
        Files.move(directory.resolve("runtime-" + name), directory.resolve("erased-runtime-" + name));
    }

    private void restartSoleControllerWithCorruptFiles(String fileNamePattern) throws IOException {
        cluster.close();
        cluster = new EmbeddedControllers(directory, "sole");
        int entryOffset = (int) Files.size(directory.resolve("sole", RAFT_DIRECTORY, "log"));
        putEntry("last", "marker-text");
        Path image = directory.resolve("image");
        copyDirectory(directory.resolve("sole"), image);
        cluster.killMembers("sole");
        eraseDisk("sole");
        try (Stream<Path> paths = Files.walk(Files.move(image, directory.resolve("sole")))) {
            for (Path file : paths.filter(path -> path.getFileName().toString().matches(fileNamePattern))
                    .toList()) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[entryOffset + 20] ^= 1;
                Files.write(file, bytes);
            }
        }
        cluster.startMembers("sole");
    }

    /** Returns once {@code receiver} has processed a heartbeat of the unregistered node {@code sender}. */
    private void deliverWitness(String sender, String receiver) {
        ClusterWitness witness = cluster.getTransport(sender)
                .request(
                        cluster.getAddress(sender),
                        Lane.CONTROL,
                        MessageTypes.READ_WITNESS,
                        new WireWriter(0),
                        Duration.ofSeconds(60))
                .thenApply(response -> {
                    assertThat(response.readString()).isEqualTo(sender);
                    return ClusterWitness.readFrom(response);
                })
                .join();
        assertThat(witness).isNotEqualTo(ClusterWitness.NONE);
        // A connection attempt from before the receiver's start can fail the first request.
        waitUntil(() -> cluster.getTransport(sender)
                .request(
                        cluster.getAddress(receiver),
                        Lane.CONTROL,
                        MessageTypes.HEARTBEAT,
                        new Heartbeat(0, false, 0, witness, false).encode(),
                        Duration.ofSeconds(60))
                .handle((_, failure) -> failure == null)
                .join());
    }

    /** A controller writes its progress record once it has caught up. */
    private void awaitCaughtUp(String name) {
        Path runtimeDirectory = directory.resolve("runtime-" + name);
        waitUntil(() -> findMarker(name).isPresent() && hasFiles(runtimeDirectory));
    }

    private static void waitUntil(BooleanSupplier condition) {
        for (int attempt = 0; !condition.getAsBoolean(); attempt++) {
            assertThat(attempt).as("polls of the condition").isLessThan(3_000);
            LockSupport.parkNanos(10_000_000);
        }
    }

    private static boolean hasFiles(Path directory) {
        return Objects.requireNonNullElse(directory.toFile().list(), new String[0]).length > 0;
    }
}
