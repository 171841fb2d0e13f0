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
import io.seqstore.controller.state.Command;
import io.seqstore.node.archive.ArchiveKeys;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.lifecycle.ArchivePlanner;
import io.seqstore.node.catalog.lifecycle.ArchiveRelease;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.lifecycle.ModelCatalog;
import io.seqstore.node.snapshot.blob.BlobStore;
import io.seqstore.node.snapshot.blob.FaultyStore;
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
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One index on the controller's state machine, with a repository. An interruption can run before or after each call of either. */
final class ArchiveModel implements ArchiveProcedure.Ports {
    static final int SHARD_COUNT = 2;

    private static final String INDEX = "logs";
    private static final String REPOSITORY = "cold";

    /** An error, so that no handler of the dying process runs on. */
    static final class Crash extends Error {}

    final ModelCatalog catalog;
    Path root;
    FaultyStore faults;
    Repository repository;
    final Set<String> snapshotNames = new LinkedHashSet<>();
    Consumer<ArchiveModel> interruption;
    int remainingStepCount;
    boolean hasCrashed;
    boolean isMountedElsewhere;
    long checkpoint = 10;
    long uploadedHistoryId = 1;

    ArchiveModel(FaultyStore.Kind kind, Path location) {
        this(kind, location, Release.FEATURE_LEVEL_0_5_0);
    }

    ArchiveModel(FaultyStore.Kind kind, Path location, int featureLevel) {
        catalog = new ModelCatalog(featureLevel);
        catalog.applyCommands(List.of(new Command.InitializeCluster("here")));
        putPolicy(/* archives= */ true);
        registerLocation(new FaultyStore(kind, location), location);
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
        for (int round = 0; findIndex() != null && findIndex().settings().getArchive() == null; round++) {
            assertThat(round).as("rounds").isLessThan(5);
            catalog.commitPlan(null, planner -> ArchivePlanner.planRequest(planner, indexId, catalog.getNowMillis()));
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
        if (!tryApplyReleases() && !isMountedElsewhere && interruption == null) {
            throw new AssertionError("a release has failed");
        }
    }

    /** Returns whether no release remains. */
    boolean tryApplyReleases() {
        ArchiveRelease.ENTRIES
                .getValues(catalog.getMetadata())
                .forEach((name, release) -> runTolerantly(() -> {
                    new ArchiveDeletion(repository, release.snapshotName(), this::fetchConfirmedMetadata)
                            .releaseSnapshot(release);
                    commitChange(new MetadataChange.DeleteEntry(
                            ArchiveRelease.ENTRIES.getKind(), name, MetadataEntry.ANY_VERSION));
                    return true;
                }));
        return ArchiveRelease.ENTRIES.getValues(catalog.getMetadata()).isEmpty();
    }

    void deleteIndex() {
        catalog.commitPlan(null, planner -> planner.deleteIndex(findIndex()));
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
                planner -> ArchivePlanner.planWithdrawal(planner, findIndex().indexId()));
        checkpoint += findIndex().settings().isWriteBlocked() ? 0 : 1;
        putPolicy(/* archives= */ true);
        catalog.commitPlan(
                null, planner -> ArchivePlanner.planRequest(planner, findIndex().indexId(), catalog.getNowMillis()));
    }

    void deleteAllSnapshots() {
        for (String name : snapshotNames) {
            for (ClusterMetadata metadata : List.of(catalog.getMetadata(), new ModelCatalog().getMetadata())) {
                assertThatThrownBy(() -> new ArchiveDeletion(repository, name, () -> metadata)
                                .deleteSnapshot(/* ignoresOtherClusters= */ false))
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
            runTolerantly(() -> {
                snapshot.deletePin("elsewhere", 1);
                return true;
            });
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
        return faults.listFiles();
    }

    /** Copies the files that {@code nameFilter} accepts to another directory, and registers that. */
    void moveRepository(Predicate<String> nameFilter) {
        Path target = root.resolveSibling(UUID.randomUUID().toString());
        try (Stream<Path> paths = Files.isDirectory(root) ? Files.walk(root) : Stream.empty()) {
            for (Path path :
                    paths.filter(file -> nameFilter.test(file.toString())).toList()) {
                Files.copy(path, target.resolve(root.relativize(path)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        FaultyStore copy = new FaultyStore(FaultyStore.Kind.DIRECTORY, target);
        new RepositoryMove(REPOSITORY, new Repository(copy.getStore())).requireArchives(catalog.getMetadata());
        registerLocation(copy, target);
    }

    private void registerLocation(FaultyStore store, Path location) {
        root = location;
        faults = store;
        repository = new Repository(createObservedStore(store.getStore()));
        commitChange(RepositoryLocations.ENTRIES.createChange(catalog.getMetadata(), REPOSITORY, root.toString()));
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
                UUID.randomUUID(), 0, 0, 2, 1, uploadedHistoryId, checkpoint, 1, 1, 1, TimeBounds.ALL, false);
        return CompletableFuture.supplyAsync(
                () -> SnapshotService.callRepository(() -> {
                    for (String name : ArchiveKeys.listBlobNames(shard)) {
                        repository
                                .getStore()
                                .createBlob(
                                        ArchiveKeys.getDirectory(snapshotName) + "/" + name, output -> output.write(1));
                    }
                    return shard;
                }),
                Runnable::run);
    }

    private BlobStore createObservedStore(BlobStore plainStore) {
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
            Consumer<ArchiveModel> due = interruption;
            interruption = null;
            due.accept(this);
            checkArchive();
        }
        if (hasCrashed) {
            throw new Crash();
        }
    }

    /** Returns false after a failure that the service would retry. */
    boolean runTolerantly(Callable<?> work) {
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
