package io.seqstore.node.snapshot;

import static io.seqstore.node.KnownBug.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.node.archive.ArchiveKeys;
import io.seqstore.node.snapshot.blob.BlobStore;
import io.seqstore.node.snapshot.blob.FaultyStore;
import io.seqstore.node.snapshot.blob.FaultyStore.Fault;
import io.seqstore.node.snapshot.blob.FaultyStore.Kind;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The store fails, gives a false answer or pauses at each call in turn. No completed snapshot may vanish unless its deletion was requested, and each
 * snapshot with state {@code SUCCESS} must have all files that its restore reads.
 */
class StoreFaultTest {
    private static final IOConsumer<Scenario> NO_WORK = _ -> {};

    @TempDir(factory = MemoryDirectoryFactory.class)
    Path directory;

    /** On a disk, the tests would spend most of their time in fsync. */
    static final class MemoryDirectoryFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            Path parent = Path.of("/dev/shm");
            return Files.isWritable(parent)
                    ? Files.createTempDirectory(parent, "store-")
                    : Files.createTempDirectory("store-");
        }
    }

    @ParameterizedTest
    @EnumSource
    void deletionKeepsOtherSnapshotsAndALaterOneOfItsName(Kind kind) throws IOException {
        checkDeletionOfAReusedName(kind, Release.FEATURE_LEVEL_0_5_0);
    }

    @Test
    void deletionBelowLevel4KeepsALaterSnapshotOfItsName() throws IOException {
        checkDeletionOfAReusedName(Kind.DIRECTORY, Release.FEATURE_LEVEL_0_4_0);

        expectFailure("archive-5", () -> checkDeletionOfAReusedName(Kind.BUCKET, Release.FEATURE_LEVEL_0_4_0))
                .hasMessageStartingWith("fault=PAUSE");
    }

    @Test
    void deletionKeepsTheFilesOfASnapshotThatListingsOmit() throws IOException {
        Scenario scenario = new Scenario(new ArchiveModel(Kind.BUCKET, directory));
        List.of("a", "b", "omitted").forEach(scenario::takeSnapshot);
        assertThat(scenario.deleteSnapshot("a")).isTrue();
        scenario.checkSnapshots();

        scenario.model.faults.filterListings(key -> !key.contains("omitted"));
        assertThat(scenario.takeSnapshot("c")).isTrue();
        assertThat(scenario.deleteSnapshot("b")).isTrue();
        assertThat(scenario.deleteSnapshot("c")).isTrue();
        scenario.model.faults.filterListings(_ -> true);

        scenario.checkSnapshots();
        assertThat(scenario.deleteSnapshot("omitted")).isTrue();
        assertThat(scenario.model.listFiles()).noneMatch(name -> name.endsWith(".batches"));
    }

    @Test
    void deletionKeepsTheFilesOfAnOmittedSnapshotOfAnEarlierReleaseThatWasListedOnce() throws IOException {
        Scenario scenario = new Scenario(new ArchiveModel(Kind.BUCKET, directory));
        List.of("a", "b", "omitted").forEach(scenario::takeSnapshot);
        scenario.repository.getStore().updateBlob("snapshots.names", _ -> new byte[0]);
        assertThat(scenario.deleteSnapshot("a")).isTrue();

        scenario.model.faults.filterListings(key -> !key.contains("omitted"));
        assertThat(scenario.deleteSnapshot("b")).isTrue();
        scenario.model.faults.filterListings(_ -> true);

        scenario.checkSnapshots();
        assertThat(scenario.repository.getStore().readBlob("snapshots.names"))
                .asString(UTF_8)
                .isEqualTo("b\nomitted");
    }

    @Test
    void snapshotStaysDuringARestoreWithReadOnlyCredentials() throws IOException {
        assertThat(tryDeleteDuringRestore(/* isReadOnly= */ false)).isFalse();

        boolean isDeleted = tryDeleteDuringRestore(/* isReadOnly= */ true);

        expectFailure("read-only-restore", () -> assertThat(isDeleted).isFalse());
    }

    private boolean tryDeleteDuringRestore(boolean isReadOnly) throws IOException {
        Scenario scenario = new Scenario(new ArchiveModel(Kind.BUCKET, directory));
        scenario.takeSnapshot("a");
        scenario.model.faults.setReadOnly(isReadOnly);
        new RestorePins(scenario.repository, "a").tryCreatePin("elsewhere", "restore");
        try (var _ = scenario.repository.acquireRestoreLock(scenario.repository.readSnapshot("a"))) {
            scenario.model.faults.setReadOnly(false);
            return scenario.tryDeleteSnapshot("a");
        }
    }

    private void checkDeletionOfAReusedName(Kind kind, int featureLevel) throws IOException {
        injectEachFault(
                kind,
                featureLevel,
                scenario -> List.of("a", "b", "c", "d").forEach(scenario::takeSnapshot),
                scenario -> scenario.deleteSnapshot("a"),
                scenario -> {
                    boolean hasBegun = scenario.listSuccesses().size() < 4;
                    scenario.deleteSnapshot("a");
                    scenario.takeSnapshot("a");
                    if (!hasBegun) {
                        // The paused request has had no effect yet, so it can count as a deletion of the later
                        // snapshot.
                        scenario.requiredUuids.remove("a");
                    }
                },
                NO_WORK);
    }

    @ParameterizedTest
    @EnumSource
    void snapshotSucceedsOnlyWithItsFiles(Kind kind) throws IOException {
        injectEachFault(
                kind,
                scenario -> scenario.takeSnapshot("a"),
                scenario -> scenario.takeSnapshot("b"),
                scenario -> List.of("a", "b").forEach(scenario::deleteSnapshot),
                NO_WORK);
    }

    @ParameterizedTest
    @EnumSource
    void snapshotReplacesNoneOfItsName(Kind kind) throws IOException {
        injectEachFault(
                kind,
                scenario -> scenario.takeSnapshot("a"),
                scenario -> assertThat(scenario.takeSnapshot("a")).isFalse(),
                NO_WORK,
                NO_WORK);
    }

    /** Both runs have read the same metadata version and clock. */
    @ParameterizedTest
    @EnumSource
    void laterRunOfAPolicyHasAHigherNumber(Kind kind) throws IOException {
        Snapshot.PolicyRun run = new Snapshot.PolicyRun("nightly", 7, 0);
        injectEachFault(
                kind,
                scenario -> scenario.takeSnapshot("a", run),
                scenario -> scenario.takeSnapshot("b", run),
                NO_WORK,
                scenario -> assertThat(scenario.listSuccesses())
                        .allSatisfy(snapshot -> assertThat(snapshot.policyRun().sequenceNumber())
                                .isEqualTo(snapshot.name().equals("a") ? 7 : 8)));
    }

    @ParameterizedTest
    @EnumSource
    void snapshotStaysWhileAnotherClusterHasPinnedItsRestore(Kind kind) throws IOException {
        injectEachFault(
                kind,
                scenario -> {
                    scenario.takeSnapshot("a");
                    new RestorePins(scenario.repository, "a").tryCreatePin("elsewhere", "restore");
                },
                scenario -> assertThat(scenario.tryDeleteSnapshot("a")).isFalse(),
                NO_WORK,
                scenario -> {
                    scenario.checkSnapshots();
                    new RestorePins(scenario.repository, "a").deletePin("restore");
                    assertThat(scenario.deleteSnapshot("a")).isTrue();
                    assertThat(scenario.repository.listAllNames()).isEmpty();
                });
    }

    @Test
    void deletionLeavesTheFilesOfARestoreThatStartsDuringIt() throws IOException {
        List<Closeable> restoreLocks = new ArrayList<>();
        List<Snapshot> snapshots = new ArrayList<>();
        injectEachFault(
                Kind.BUCKET,
                scenario -> {
                    scenario.takeSnapshot("a");
                    snapshots.add(scenario.repository.readSnapshot("a"));
                },
                scenario -> scenario.deleteSnapshot("a"),
                scenario -> scenario.model.runTolerantly(() -> {
                    restoreLocks.add(scenario.repository.acquireRestoreLock(snapshots.getLast()));
                    scenario.requireAllSuccesses();
                    return true;
                }),
                _ -> {
                    IOUtils.close(restoreLocks);
                    restoreLocks.clear();
                });
    }

    @ParameterizedTest
    @EnumSource
    void abandonedAttemptCompletesOnlyWithItsBlobs(Kind kind) throws IOException {
        for (int level : List.of(Release.FEATURE_LEVEL_0_4_0, Release.FEATURE_LEVEL_0_5_0)) {
            injectEachFault(
                    kind,
                    level,
                    NO_WORK,
                    scenario -> scenario.model.completeArchive(),
                    scenario -> {
                        scenario.model.completeArchive();
                        scenario.model.tryApplyReleases();
                    },
                    scenario -> assertThat(scenario.listBlobs()).hasSize(2 * ArchiveModel.SHARD_COUNT));
        }
    }

    @ParameterizedTest
    @EnumSource
    void uploadOfADeletedIndexLeavesACompleteArchiveOrNoBlob(Kind kind) throws IOException {
        injectEachFault(
                kind,
                NO_WORK,
                scenario -> scenario.model.completeArchive(),
                scenario -> {
                    scenario.model.deleteIndex();
                    scenario.model.tryApplyReleases();
                },
                scenario -> assertThat(scenario.listBlobs())
                        .hasSize(scenario.listSuccesses().size() * 2 * ArchiveModel.SHARD_COUNT));
    }

    @ParameterizedTest
    @EnumSource
    void archiveStaysWhenAClientDeletesItsIndex(Kind kind) throws IOException {
        checkThatReleasesKeepTheArchive(kind, model -> {
            model.completeArchive();
            model.deleteIndex();
        });
    }

    @ParameterizedTest
    @EnumSource
    void archiveStaysWhenAClientDeletesItsIndexBeforeTheSwitch(Kind kind) throws IOException {
        checkThatReleasesKeepTheArchive(kind, model -> {
            model.describeSnapshotOfAnotherHistory();
            model.deleteIndex();
        });
    }

    @ParameterizedTest
    @EnumSource
    void archiveStaysWhenAPolicyDeletesItsMount(Kind kind) throws IOException {
        checkThatReleasesKeepTheArchive(kind, model -> {
            model.completeArchive();
            IndexArchive archive = model.findIndex().settings().getArchive();
            model.deleteIndex();
            model.applyReleases();
            model.mountArchive(archive);
            model.expireIndex();
        });
    }

    @ParameterizedTest
    @EnumSource
    void archiveOfAnotherHistoryStaysWhenTheUploadIsRepeated(Kind kind) throws IOException {
        injectEachFault(
                kind,
                scenario -> {
                    scenario.model.describeSnapshotOfAnotherHistory();
                    scenario.requireAllSuccesses();
                },
                scenario -> {
                    scenario.model.completeArchive();
                    scenario.model.tryApplyReleases();
                },
                NO_WORK,
                NO_WORK);
    }

    @ParameterizedTest
    @EnumSource
    void archiveStaysOnceAnotherClusterHasMountedIt(Kind kind) throws IOException {
        injectEachFault(
                kind,
                scenario -> {
                    scenario.model.completeArchive();
                    scenario.requireAllSuccesses();
                },
                scenario -> {
                    scenario.model.mountElsewhere();
                    if (scenario.model.isMountedElsewhere) {
                        scenario.model.expireIndex();
                        scenario.model.tryApplyReleases();
                    }
                },
                NO_WORK,
                NO_WORK);
    }

    @ParameterizedTest
    @EnumSource
    void expiredArchiveIsDeletedUnlessAMountPrecedesThat(Kind kind) throws IOException {
        injectEachFault(
                kind,
                scenario -> {
                    scenario.model.completeArchive();
                    scenario.model.expireIndex();
                },
                scenario -> scenario.model.tryApplyReleases(),
                scenario -> scenario.model.mountElsewhere(),
                scenario -> assertThat(scenario.listBlobs().isEmpty()).isNotEqualTo(scenario.model.isMountedElsewhere));
    }

    private void checkThatReleasesKeepTheArchive(Kind kind, IOConsumer<ArchiveModel> setup) throws IOException {
        injectEachFault(
                kind,
                scenario -> {
                    setup.accept(scenario.model);
                    scenario.requireAllSuccesses();
                },
                scenario -> scenario.model.tryApplyReleases(),
                scenario -> scenario.model.tryApplyReleases(),
                scenario -> assertThat(scenario.model.listFiles()).noneMatch(name -> name.endsWith(".mount")));
    }

    private void injectEachFault(
            Kind kind,
            IOConsumer<Scenario> setup,
            IOConsumer<Scenario> work,
            IOConsumer<Scenario> workDuringPause,
            IOConsumer<Scenario> check)
            throws IOException {
        injectEachFault(kind, Release.FEATURE_LEVEL_0_5_0, setup, work, workDuringPause, check);
    }

    private void injectEachFault(
            Kind kind,
            int featureLevel,
            IOConsumer<Scenario> setup,
            IOConsumer<Scenario> work,
            IOConsumer<Scenario> workDuringPause,
            IOConsumer<Scenario> check)
            throws IOException {
        int faultCount = 0;
        for (Fault fault : Fault.values()) {
            for (int step = 0; ; step++, faultCount++) {
                Path location = directory.resolve("store");
                IOUtils.rm(location);
                Scenario scenario = new Scenario(new ArchiveModel(kind, location, featureLevel));
                FaultyStore faults = scenario.model.faults;
                setup.accept(scenario);
                faults.scheduleFault(
                        fault,
                        step,
                        () -> SnapshotService.callRepository(() -> {
                            workDuringPause.accept(scenario);
                            return true;
                        }));
                try {
                    work.accept(scenario);
                    boolean isLastStep = faults.cancelFault();
                    scenario.checkSnapshots();
                    faults.expireLocks();
                    scenario.model.applyReleases();
                    check.accept(scenario);
                    scenario.checkSnapshots();
                    if (isLastStep) {
                        break;
                    }
                } catch (AssertionError failure) {
                    throw new AssertionError("fault=" + fault + " step=" + step + ": " + failure.getMessage(), failure);
                }
            }
        }
        assertThat(faultCount).isGreaterThan(10);
    }

    private static final class Scenario {
        final ArchiveModel model;
        final Repository repository;

        /** By name, the uuid of each snapshot that has completed, and whose deletion has not been requested since. */
        final Map<String, String> requiredUuids = new HashMap<>();

        Scenario(ArchiveModel model) throws IOException {
            this.model = model;
            repository = model.repository;
            repository.createDirectories();
        }

        boolean takeSnapshot(String name) {
            return takeSnapshot(name, null);
        }

        /** Follows {@link SnapshotService#startSnapshot}, and reuses the first increment of the latest snapshot. */
        boolean takeSnapshot(String name, Snapshot.PolicyRun run) {
            return model.runTolerantly(() -> {
                try (BlobStore.Lock lock = repository.acquireLock()) {
                    EarlierSnapshots earlier = EarlierSnapshots.readSnapshots(
                            repository, lock, model.catalog.getMetadata().getClusterUuid());
                    List<Snapshot.Increment> increments = new ArrayList<>();
                    earlier.shards()
                            .values()
                            .forEach(shard -> increments.add(shard.increments().getFirst()));
                    Snapshot started = Snapshot.describeIndices(
                                    name, model.catalog.getMetadata(), List.of(), Map.of(), Map.of())
                            .withPolicyRun(run == null ? null : earlier.orderRun(run));
                    repository.beginSnapshot(started, lock);
                    UUID fileId = UUID.randomUUID();
                    try {
                        repository.getStore().createBlob(Repository.getIncrementKey(fileId), output -> output.write(1));
                    } catch (IOException failure) {
                        repository.recordFailure(started, failure.toString(), lock, _ -> {});
                        throw failure;
                    }
                    increments.add(new Snapshot.Increment(fileId, 0, 0, 1, 0, null));
                    Snapshot.Index index = new Snapshot.Index(
                            "logs", 1, Map.of(), "{}", List.of(), List.of(new Snapshot.Shard(1, increments, null)));
                    // Before the write, because a deletion can follow that during a pause.
                    requiredUuids.put(name, started.uuid());
                    try {
                        repository.endSnapshot(started.withSuccess(List.of(index), List.of()), lock);
                    } catch (IOException | RuntimeException failure) {
                        requiredUuids.remove(name);
                        throw failure;
                    }
                    return true;
                }
            });
        }

        boolean deleteSnapshot(String name) {
            requiredUuids.remove(name);
            return tryDeleteSnapshot(name);
        }

        boolean tryDeleteSnapshot(String name) {
            return model.runTolerantly(() -> {
                repository.deleteSnapshot(name, model.catalog::getMetadata, /* ignoresOtherClusters= */ false, _ -> {});
                return true;
            });
        }

        void requireAllSuccesses() throws IOException {
            listSuccesses().forEach(snapshot -> requiredUuids.put(snapshot.name(), snapshot.uuid()));
            assertThat(requiredUuids).isNotEmpty();
        }

        List<Snapshot> listSuccesses() throws IOException {
            List<Snapshot> snapshots = new ArrayList<>();
            repository.visitSnapshots(_ -> true, snapshots::add);
            snapshots.removeIf(snapshot -> snapshot.outcome().state() != Snapshot.State.SUCCESS);
            return snapshots;
        }

        List<String> listBlobs() {
            return model.listFiles().stream().filter(ArchiveKeys::isBlobName).toList();
        }

        void checkSnapshots() throws IOException {
            List<Snapshot> successes = listSuccesses();
            assertThat(successes.stream().map(Snapshot::uuid)).containsAll(requiredUuids.values());
            List<String> fileNames = new ArrayList<>();
            for (Snapshot snapshot : successes) {
                snapshot.listIncrements().forEach(increment -> fileNames.add(increment.fileId() + ".batches"));
                snapshot.indices()
                        .getFirst()
                        .listArchivedShards()
                        .forEach(shard -> fileNames.addAll(ArchiveKeys.listBlobNames(shard)));
            }
            assertThat(model.listFiles()).containsAll(fileNames);
            model.checkArchive();
        }
    }
}
