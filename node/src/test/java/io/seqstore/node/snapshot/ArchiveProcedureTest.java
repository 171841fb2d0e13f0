package io.seqstore.node.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.TimeBounds;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.settings.Settings;
import io.seqstore.controller.state.Command;
import io.seqstore.node.archive.ArchiveKeys;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.lifecycle.ArchivePlanner;
import io.seqstore.node.catalog.lifecycle.ArchiveRelease;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.lifecycle.ModelCatalog;
import io.seqstore.node.snapshot.blob.BlobStore;
import io.seqstore.node.snapshot.blob.BlobStores;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The steps from a request to an archive and to its deletion, on the controller's state machine and a directory. Each test interrupts them
 * before and after every call, by a crash or by the work of others, and checks that no index ever refers to a missing blob.
 */
class ArchiveProcedureTest {
    private static final String INDEX = "logs";
    private static final String REPOSITORY = "cold";
    private static final int SHARD_COUNT = 2;

    @TempDir
    Path directory;

    private int worldCount;

    /** An error, so that no handler of the dying process runs on. */
    private static final class Crash extends Error {}

    @Test
    void archivesAndDeletesAfterACrashAtEachStep() {
        int stepCount = interruptEachStep(
                _ -> {},
                world -> {
                    world.completeArchive();
                    world.expireIndex();
                    world.applyReleases();
                },
                World::crash,
                world -> {
                    world.completeArchive();
                    world.expireIndex();
                    world.applyReleases();
                    assertThat(world.listFiles()).isEmpty();
                });
        assertThat(stepCount).isGreaterThan(60);
    }

    @Test
    void leavesOneSnapshotWhenAnotherNodeTakesOverAtEachStep() {
        interruptEachStep(_ -> {}, World::completeArchive, World::completeArchive, world -> {
            world.applyReleases();
            assertThat(world.findIndex().settings().getArchive()).isNotNull();
            assertThat(world.listFiles())
                    .filteredOn(name -> name.endsWith(".search"))
                    .hasSize(SHARD_COUNT);
        });
    }

    @Test
    void beginsAgainAfterAMappingUpdateAtEachStep() {
        interruptEachStep(_ -> {}, World::completeArchive, World::updateMapping, world -> {
            world.applyReleases();
            assertThat(world.findIndex().settings().getArchive()).isNotNull();
            assertThat(world.listFiles())
                    .filteredOn(name -> name.endsWith(".snapshot"))
                    .hasSize(1);
        });
    }

    @Test
    void neverSwitchesToAnUploadFromBeforeAWrite() {
        interruptEachStep(_ -> {}, World::completeArchive, World::withdrawAndWrite, world -> {
            world.completeArchive();
            assertThat(world.findIndex().settings().getArchive().shards())
                    .allMatch(shard -> shard.checkpoint() == world.checkpoint);
        });
    }

    @Test
    void refusesADeletionByAnyClusterAtEachStep() {
        interruptEachStep(
                _ -> {},
                World::completeArchive,
                World::deleteAllSnapshots,
                world -> assertThat(world.findIndex().settings().getArchive()).isNotNull());
    }

    @Test
    void keepsTheSnapshotOrRefusesTheMountOfAnotherClusterAtEachStepOfADeletion() {
        interruptEachStep(
                world -> {
                    world.completeArchive();
                    world.expireIndex();
                },
                World::applyReleases,
                World::mountElsewhere,
                world -> assertThat(world.listFiles().isEmpty()).isNotEqualTo(world.isMountedElsewhere));
    }

    @Test
    void keepsTheSnapshotOfAnIndexThatAClientDeletes() {
        World world = new World();
        world.completeArchive();
        world.catalog.commitPlan(null, planner -> planner.deleteIndex(world.findIndex()));
        world.applyReleases();

        assertThat(world.listFiles()).hasSize(2 + 2 * SHARD_COUNT).noneMatch(name -> name.endsWith(".mount"));
    }

    @Test
    void keepsAnExpiredSnapshotWhoseLastMountAClientDeletes() {
        World world = new World();
        world.replaceExpiredIndexWithMount();
        world.catalog.commitPlan(null, planner -> planner.deleteIndex(world.findIndex()));
        world.applyReleases();

        assertThat(world.listFiles()).filteredOn(ArchiveKeys::isBlobName).hasSize(2 * SHARD_COUNT);
    }

    @Test
    void deletesAnExpiredSnapshotWithItsLastMountAfterACrashAtEachStep() {
        interruptEachStep(
                world -> {
                    world.replaceExpiredIndexWithMount();
                    world.expireIndex();
                },
                World::applyReleases,
                World::crash,
                world -> {
                    world.applyReleases();
                    assertThat(world.listFiles()).isEmpty();
                });
    }

    @Test
    void keepsTheSnapshotOfAMountThatAPolicyDeletes() {
        World world = new World();
        world.completeArchive();
        IndexArchive archive = world.findIndex().settings().getArchive();
        world.catalog.commitPlan(null, planner -> planner.deleteIndex(world.findIndex()));
        world.mountArchive(archive);
        world.expireIndex();
        world.applyReleases();

        assertThat(world.findIndex()).isNull();
        assertThat(world.listFiles()).filteredOn(ArchiveKeys::isBlobName).hasSize(2 * SHARD_COUNT);
    }

    @Test
    void keepsACompleteSnapshotOfAnotherHistory() {
        World world = new World();
        world.describeSnapshotOfAnotherHistory();
        world.completeArchive();
        world.applyReleases();

        assertThat(world.listFiles()).filteredOn(ArchiveKeys::isBlobName).hasSize(2 * 2 * SHARD_COUNT);
    }

    @Test
    void keepsACompleteSnapshotWhenAClientDeletesTheIndexBeforeTheSwitch() {
        World world = new World();
        world.describeSnapshotOfAnotherHistory();
        world.catalog.commitPlan(null, planner -> planner.deleteIndex(world.findIndex()));
        world.applyReleases();

        assertThat(world.listFiles()).filteredOn(ArchiveKeys::isBlobName).hasSize(2 * SHARD_COUNT);
    }

    /** Returns the number of steps that {@code work} has. */
    private int interruptEachStep(
            Consumer<World> setup, Consumer<World> work, Consumer<World> interruption, Consumer<World> check) {
        for (int step = 0; ; step++) {
            World world = new World();
            setup.accept(world);
            world.remainingStepCount = step;
            world.interruption = interruption;
            try {
                work.accept(world);
            } catch (Crash _) {
                // The next process has no memory of this one.
            }
            if (world.interruption != null) {
                return step;
            }
            world.hasCrashed = false;
            check.accept(world);
            world.checkArchive();
        }
    }

    private final class World implements ArchiveProcedure.Ports {
        final ModelCatalog catalog = new ModelCatalog();
        final Path root = directory.resolve("world-" + worldCount++);
        final BlobStore plainStore = new BlobStores(Settings.EMPTY, List.of(directory)).openStore(root.toString());
        final Repository repository = new Repository(createObservedStore());
        final Set<String> snapshotNames = new LinkedHashSet<>();
        Consumer<World> interruption;
        int remainingStepCount;
        boolean hasCrashed;
        boolean isMountedElsewhere;
        long checkpoint = 10;
        long uploadedHistoryId = 1;

        World() {
            catalog.applyCommands(List.of(
                    new Command.InitializeCluster("here"),
                    new Command.FinalizeFeatureLevel(Release.FEATURE_LEVEL_0_4_0)));
            putPolicy(/* archives= */ true);
            commitChange(RepositoryLocations.ENTRIES.createChange(catalog.getMetadata(), REPOSITORY, root.toString()));
            commitChange(new MetadataChange.CreateIndex(
                    INDEX,
                    Map.of("index.number_of_shards", "" + SHARD_COUNT, LifecyclePolicy.POLICY_NAME_KEY, "policy"),
                    "{}"));
        }

        IndexMetadata findIndex() {
            return catalog.getMetadata().findIndex(INDEX);
        }

        /** Runs a new process until the index is archived or gone. */
        void completeArchive() {
            if (findIndex() == null) {
                return;
            }
            long indexId = findIndex().indexId();
            ArchiveProcedure procedure = new ArchiveProcedure(this, indexId, "n", 1);
            for (int round = 0; findIndex().settings().getArchive() == null; round++) {
                assertThat(round).as("rounds").isLessThan(5);
                catalog.commitPlan(
                        null, planner -> ArchivePlanner.planRequest(planner, indexId, catalog.getNowMillis()));
                runTolerantly(procedure::advanceIndex);
            }
        }

        /** As after a loss of metadata that undoes the switch, and makes a stale copy the primary. */
        void describeSnapshotOfAnotherHistory() {
            long indexId = findIndex().indexId();
            catalog.commitPlan(null, planner -> ArchivePlanner.planRequest(planner, indexId, catalog.getNowMillis()));
            uploadedHistoryId = 2;
            assertThat(runTolerantly(new ArchiveProcedure(this, indexId, "n", 1)::advanceIndex))
                    .isTrue();
            assertThat(findIndex().settings().getArchive()).isNull();
            uploadedHistoryId = 1;
        }

        void expireIndex() {
            catalog.advanceClock(Duration.ofDays(2).toMillis());
            if (findIndex() != null) {
                catalog.deleteIfExpired(findIndex());
            }
        }

        /** The mount precedes the release of the expired index. */
        void replaceExpiredIndexWithMount() {
            completeArchive();
            IndexArchive archive = findIndex().settings().getArchive();
            expireIndex();
            mountArchive(archive);
            applyReleases();
            checkArchive();
        }

        void mountArchive(IndexArchive archive) {
            IndexArchive mounted =
                    new IndexArchive(REPOSITORY, archive.snapshotName(), /* ownsSnapshot= */ false, archive.shards());
            commitChange(new MetadataChange.CreateIndex(
                    INDEX,
                    Map.of(
                            "index.number_of_shards",
                            "" + SHARD_COUNT,
                            LifecyclePolicy.POLICY_NAME_KEY,
                            "policy",
                            IndexArchive.SETTING_KEY,
                            mounted.formatSetting()),
                    "{}"));
        }

        void applyReleases() {
            ArchiveRelease.ENTRIES
                    .getValues(catalog.getMetadata())
                    .forEach((name, release) -> runTolerantly(() -> {
                        new ArchiveSnapshot(repository, release.snapshotName())
                                .releaseSnapshot(release, this::fetchConfirmedMetadata);
                        commitChange(ArchiveRelease.ENTRIES.createChange(catalog.getMetadata(), name, null));
                        return true;
                    }));

            if (!isMountedElsewhere
                    && interruption == null
                    && !ArchiveRelease.ENTRIES.getValues(catalog.getMetadata()).isEmpty()) {
                throw new AssertionError("a release has failed");
            }
        }

        void crash() {
            hasCrashed = true;
        }

        void updateMapping() {
            commitChange(new MetadataChange.PutMapping(
                    findIndex().indexId(), findIndex().getMappingVersion(), "{\"dynamic\":false}"));
        }

        void withdrawAndWrite() {
            putPolicy(/* archives= */ false);
            catalog.commitPlan(
                    null,
                    planner ->
                            ArchivePlanner.planWithdrawal(planner, findIndex().indexId()));
            checkpoint += findIndex().settings().isWriteBlocked() ? 0 : 1;
            putPolicy(/* archives= */ true);
            catalog.commitPlan(
                    null,
                    planner -> ArchivePlanner.planRequest(planner, findIndex().indexId(), catalog.getNowMillis()));
        }

        void deleteAllSnapshots() {
            for (String name : snapshotNames) {
                for (ClusterMetadata metadata : List.of(catalog.getMetadata(), new ModelCatalog().getMetadata())) {
                    assertThatThrownBy(() -> new ArchiveSnapshot(repository, name)
                                    .deleteSnapshot(() -> metadata, /* ignoresOtherClusters= */ false))
                            .isInstanceOf(StoreException.class);
                }
            }
        }

        void mountElsewhere() {
            ArchiveSnapshot snapshot =
                    new ArchiveSnapshot(repository, snapshotNames.iterator().next());
            isMountedElsewhere = runTolerantly(() -> {
                snapshot.pinSnapshot("elsewhere", 1);
                return true;
            });
            if (!isMountedElsewhere) {
                // The other cluster deletes its incomplete index.
                runTolerantly(() -> Files.deleteIfExists(
                        root.resolve(ArchiveKeys.getDirectory(snapshot.name())).resolve("elsewhere.1.mount")));
            }
        }

        /** The invariant: whatever an index refers to is complete, and an index without an archive keeps its copies. */
        void checkArchive() {
            IndexMetadata index = findIndex();
            IndexArchive archive = index == null ? null : index.settings().getArchive();
            if (archive != null) {
                assertThat(listFiles())
                        .contains(archive.snapshotName() + ".snapshot")
                        .containsAll(archive.shards().stream()
                                .flatMap(shard -> ArchiveKeys.listBlobNames(shard).stream())
                                .toList());
            }
            if (index != null) {
                assertThat(catalog.getMetadata().getShards(index))
                        .allMatch(shard -> shard.assignedCopies().isEmpty() == (archive != null));
            }
            if (isMountedElsewhere) {
                assertThat(listFiles()).filteredOn(ArchiveKeys::isBlobName).hasSize(2 * SHARD_COUNT);
            }
        }

        List<String> listFiles() {
            try (Stream<Path> paths = Files.isDirectory(root) ? Files.walk(root) : Stream.empty()) {
                return paths.filter(Files::isRegularFile)
                        .map(path -> path.getFileName().toString())
                        .toList();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public ClusterMetadata fetchConfirmedMetadata() {
            return callObserved(catalog::getMetadata);
        }

        @Override
        public ClusterMetadata commitPlan(long indexId, Consumer<IndexPlanner> plan) {
            return callObserved(() -> {
                catalog.commitPlan(null, plan);
                return catalog.getMetadata();
            });
        }

        @Override
        public Repository openRepository(String name) {
            return repository;
        }

        @Override
        public CompletableFuture<IndexArchive.Shard> uploadShard(
                ClusterMetadata metadata, ShardId shardId, String snapshotName) {
            assertThat(metadata.getIndex(shardId.indexId()).settings().isWriteBlocked())
                    .isTrue();
            snapshotNames.add(snapshotName);
            IndexArchive.Shard shard = new IndexArchive.Shard(
                    UUID.randomUUID(), 0, 0, 1, 1, uploadedHistoryId, checkpoint, 1, 1, 1, TimeBounds.ALL, false);
            return CompletableFuture.supplyAsync(
                    () -> SnapshotService.callRepository(() -> {
                        for (String name : ArchiveKeys.listBlobNames(shard)) {
                            repository
                                    .getStore()
                                    .createBlob(
                                            ArchiveKeys.getDirectory(snapshotName) + "/" + name,
                                            output -> output.write(1));
                        }
                        return shard;
                    }),
                    Runnable::run);
        }

        private BlobStore createObservedStore() {
            return (BlobStore) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {BlobStore.class}, (_, method, arguments) -> {
                        passStep();
                        try {
                            Object result = method.invoke(plainStore, arguments);
                            if (!(result instanceof Closeable)) {
                                passStep();
                            }
                            return result;
                        } catch (InvocationTargetException e) {
                            throw e.getCause();
                        }
                    });
        }

        private <T> T callObserved(Supplier<T> call) {
            passStep();
            T result = call.get();
            passStep();
            return result;
        }

        private void passStep() {
            if (interruption != null && remainingStepCount-- == 0) {
                Consumer<World> due = interruption;
                interruption = null;
                due.accept(this);
                checkArchive();
            }
            if (hasCrashed) {
                throw new Crash();
            }
        }

        /** Returns false after a failure that the service would retry. */
        private boolean runTolerantly(Callable<?> work) {
            try {
                SnapshotService.callRepository(work);
                return true;
            } catch (StoreException failure) {
                if (hasCrashed) {
                    throw new Crash();
                }
                if (failure.getCause() instanceof AssertionError error) {
                    throw error;
                }
                return false;
            }
        }

        private void putPolicy(boolean archives) {
            String json = """
                    {"policy":{"phases":{"cold":{"actions":{%s}},"delete":{"min_age":"1d","actions":{"delete":{}}}}}}""".formatted(archives ? "\"searchable_snapshot\":{\"snapshot_repository\":\"cold\"}" : "");
            commitChange(new MetadataChange.PutEntry(
                    LifecyclePolicy.ENTRIES.getKind(), "policy", json, MetadataEntry.ANY_VERSION));
        }

        private void commitChange(MetadataChange change) {
            catalog.commitPlan(null, planner -> planner.addChange(change));
        }
    }
}
