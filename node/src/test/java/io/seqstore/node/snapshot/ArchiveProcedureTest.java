package io.seqstore.node.snapshot;

import static io.seqstore.node.snapshot.ArchiveModel.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.node.archive.ArchiveKeys;
import io.seqstore.node.snapshot.blob.FaultyStore;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The steps from a request to an archive and to its deletion, on the controller's state machine and a directory. Each test interrupts them
 * before and after every call, by a crash or by the work of others, and checks that no index ever refers to a missing blob.
 */
class ArchiveProcedureTest {
    @TempDir
    Path directory;

    private int worldCount;

    @Test
    void archivesAndDeletesAfterACrashAtEachStep() {
        int stepCount = interruptEachStep(
                _ -> {},
                world -> {
                    world.completeArchive();
                    world.expireIndex();
                    world.applyReleases();
                },
                ArchiveModel::crash,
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
        interruptEachStep(_ -> {}, ArchiveModel::completeArchive, ArchiveModel::completeArchive, world -> {
            world.applyReleases();
            assertThat(world.findIndex().settings().getArchive()).isNotNull();
            assertThat(world.listFiles())
                    .filteredOn(name -> name.endsWith(".search"))
                    .hasSize(SHARD_COUNT);
        });
    }

    @Test
    void beginsAgainAfterAMappingUpdateAtEachStep() {
        interruptEachStep(_ -> {}, ArchiveModel::completeArchive, ArchiveModel::updateMapping, world -> {
            world.applyReleases();
            assertThat(world.findIndex().settings().getArchive()).isNotNull();
            assertThat(world.listFiles())
                    .filteredOn(name -> name.endsWith(".snapshot"))
                    .hasSize(1);
        });
    }

    @Test
    void neverSwitchesToAnUploadFromBeforeAWrite() {
        interruptEachStep(_ -> {}, ArchiveModel::completeArchive, ArchiveModel::withdrawAndWrite, world -> {
            world.completeArchive();
            assertThat(world.findIndex().settings().getArchive().shards())
                    .allMatch(shard -> shard.checkpoint() == world.checkpoint);
        });
    }

    @Test
    void refusesADeletionByAnyClusterAtEachStep() {
        interruptEachStep(
                _ -> {},
                ArchiveModel::completeArchive,
                ArchiveModel::deleteAllSnapshots,
                world -> assertThat(world.findIndex().settings().getArchive()).isNotNull());
    }

    @Test
    void keepsTheSnapshotOrRefusesTheMountOfAnotherClusterAtEachStepOfADeletion() {
        interruptEachStep(
                world -> {
                    world.completeArchive();
                    world.expireIndex();
                },
                ArchiveModel::applyReleases,
                ArchiveModel::mountElsewhere,
                world -> assertThat(world.listFiles().isEmpty()).isNotEqualTo(world.isMountedElsewhere));
    }

    @Test
    void keepsTheSnapshotOfAnIndexThatAClientDeletes() {
        ArchiveModel world = createModel();
        world.completeArchive();
        world.catalog.commitPlan(null, planner -> planner.deleteIndex(world.findIndex()));
        world.applyReleases();

        assertThat(world.listFiles()).hasSize(2 + 2 * SHARD_COUNT).noneMatch(name -> name.endsWith(".mount"));
    }

    @Test
    void keepsAnExpiredSnapshotWhoseLastMountAClientDeletes() {
        ArchiveModel world = createModel();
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
                ArchiveModel::applyReleases,
                ArchiveModel::crash,
                world -> {
                    world.applyReleases();
                    assertThat(world.listFiles()).isEmpty();
                });
    }

    @Test
    void keepsTheSnapshotOfAMountThatAPolicyDeletes() {
        ArchiveModel world = createModel();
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
        ArchiveModel world = createModel();
        world.describeSnapshotOfAnotherHistory();
        world.completeArchive();
        world.applyReleases();

        assertThat(world.listFiles()).filteredOn(ArchiveKeys::isBlobName).hasSize(2 * 2 * SHARD_COUNT);
    }

    @Test
    void keepsACompleteSnapshotWhenAClientDeletesTheIndexBeforeTheSwitch() {
        ArchiveModel world = createModel();
        world.describeSnapshotOfAnotherHistory();
        world.catalog.commitPlan(null, planner -> planner.deleteIndex(world.findIndex()));
        world.applyReleases();

        assertThat(world.listFiles()).filteredOn(ArchiveKeys::isBlobName).hasSize(2 * SHARD_COUNT);
    }

    /** The copy has the blobs that were uploaded until then. */
    @Test
    void switchesOnlyToAnArchiveInTheRegisteredLocationAfterAMoveAtEachStep() {
        interruptEachStep(
                _ -> {},
                ArchiveModel::completeArchive,
                world -> world.moveRepository(_ -> true),
                world -> assertThat(world.findIndex().settings().getArchive()).isNotNull());
    }

    @Test
    void adoptsNoSnapshotWhoseBlobsAMoveHasOmitted() {
        interruptEachStep(
                _ -> {},
                ArchiveModel::completeArchive,
                world -> world.moveRepository(
                        name -> world.findIndex().settings().getArchive() != null || !name.endsWith(".data")),
                world -> assertThat(world.findIndex().settings().getArchive()).isNotNull());
    }

    @Test
    void refusesAMoveToACopyThatLacksPartOfAnArchive() {
        ArchiveModel world = createModel();
        world.completeArchive();

        for (String suffix : List.of(".snapshot", ".data", ".search")) {
            assertThatThrownBy(() -> world.moveRepository(name -> !name.endsWith(suffix)))
                    .hasMessageContaining("lacks all or part of snapshot");
        }
        world.moveRepository(_ -> true);
        world.checkArchive();
    }

    /** Returns the number of steps that {@code work} has. */
    private int interruptEachStep(
            Consumer<ArchiveModel> setup,
            Consumer<ArchiveModel> work,
            Consumer<ArchiveModel> interruption,
            Consumer<ArchiveModel> check) {
        for (int step = 0; ; step++) {
            ArchiveModel world = createModel();
            setup.accept(world);
            world.remainingStepCount = step;
            world.interruption = interruption;
            try {
                work.accept(world);
            } catch (ArchiveModel.Crash _) {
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

    private ArchiveModel createModel() {
        return new ArchiveModel(FaultyStore.Kind.DIRECTORY, directory.resolve("world-" + worldCount++));
    }
}
