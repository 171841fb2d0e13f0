package io.seqstore.node.catalog.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.controller.state.Command;
import io.seqstore.node.catalog.DataStreamMembers;
import io.seqstore.node.catalog.lifecycle.ExpiryChecker.Policy;
import io.seqstore.node.catalog.lifecycle.ExpiryChecker.Retention;
import io.seqstore.node.catalog.lifecycle.ModelStream.Template;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.snapshot.restore.IndexRenaming;
import io.seqstore.node.snapshot.restore.ModelRestore;
import io.seqstore.replication.primary.AliasFence;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What keeps an index from its automatic deletion. {@link ModelStream} also checks each deletion itself. */
class ExpiryPlannerTest {
    private static final String POLICY = LifecyclePolicy.BUILT_IN_NAME;
    private static final Policy DELETING = new Policy(2, false, false, false);
    private static final Policy KEEPING_ARCHIVES = new Policy(2, true, true, false);
    private static final Policy WAITING_FOR_SNAPSHOT = new Policy(2, false, false, true);
    private static final Retention ONE_YEAR = new Retention(true, 365);

    private ModelStream stream = new ModelStream();

    @Test
    void metadataLossSuspendsDeletions() {
        IndexMetadata index = createOverdueIndex(DELETING);

        stream.catalog.applyCommands(List.of(new Command.AcceptMetadataLoss(1)));

        assertKept(index);
        assertThat(findStep(index).problem()).contains("recover-metadata");

        startHold(stream.catalog.getNowMillis());
        stream.catalog.advanceClock(DeletionHold.DURATION.toMillis() - 1);
        startHold(stream.catalog.getNowMillis());
        assertKept(index);

        stream.catalog.advanceClock(1);
        assertDeleted(index);
    }

    @Test
    void eachMetadataLossStartsANewHold() {
        IndexMetadata index = createOverdueIndex(DELETING);
        stream.catalog.applyCommands(List.of(new Command.AcceptMetadataLoss(1)));
        startHold(stream.catalog.getNowMillis());
        stream.advanceDays(1);

        stream.catalog.applyCommands(List.of(new Command.AcceptMetadataLoss(2)));
        assertKept(index);

        startHold(stream.catalog.getNowMillis());
        stream.advanceDays(1);
        assertDeleted(index);
    }

    @Test
    void holdThatAWrongClockStartedEndsAfterItsCorrection() {
        IndexMetadata index = createOverdueIndex(DELETING);
        stream.catalog.applyCommands(List.of(new Command.AcceptMetadataLoss(1)));
        startHold(stream.catalog.getNowMillis() + Duration.ofDays(365).toMillis());

        startHold(stream.catalog.getNowMillis());
        assertKept(index);

        stream.advanceDays(1);
        assertDeleted(index);
    }

    @Test
    void overdueIndexIsArchivedBeforeItsDeletion() {
        IndexMetadata index = createOverdueIndex(KEEPING_ARCHIVES);

        assertKept(index);
        assertThat(findStep(index).action()).isEqualTo("searchable_snapshot");

        stream.uploadArchive(index);
        assertDeleted(index);
        assertThat(stream.isArchiveDeleted(index)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {Release.FEATURE_LEVEL_0_4_0, Release.FEATURE_LEVEL_0_5_0})
    void writeAfterTheSnapshotWaitsForTheNext(int featureLevel) {
        stream = new ModelStream(featureLevel);
        IndexMetadata index = createOverdueIndex(WAITING_FOR_SNAPSHOT);
        stream.takeSnapshot();
        stream.writeToIndex(index, 0);

        assertKept(index);
        assertThat(stream.writeToIndex(index, 0)).isTrue();

        stream.takeSnapshot();
        assertDeleted(index);
    }

    @Test
    void writeThatPrecedesTheFenceLiftsIt() {
        IndexMetadata index = createOverdueIndex(WAITING_FOR_SNAPSHOT);
        stream.takeSnapshot();
        List<Runnable> fence = stream.planSteps(index);
        stream.writeToIndex(index, 0);
        fence.forEach(Runnable::run);
        assertThat(stream.writeToIndex(index, 0)).isFalse();

        assertKept(index);
        assertThat(stream.writeToIndex(index, 0)).isTrue();
    }

    @Test
    void deletionConflictsWithABlockThatWasLiftedAndSetAgain() {
        IndexMetadata index = createOverdueIndex(WAITING_FOR_SNAPSHOT);
        stream.updateSettings(index, Map.of(IndexSettings.BLOCKS_WRITE.key(), "true"));
        stream.takeSnapshot();
        List<Runnable> deletion = stream.planSteps(index);
        stream.updateSettings(index, Map.of(IndexSettings.BLOCKS_WRITE.key(), "false"));
        stream.writeToIndex(index, 0);
        stream.updateSettings(index, Map.of(IndexSettings.BLOCKS_WRITE.key(), "true"));

        deletion.forEach(Runnable::run);

        assertKept(index);
    }

    @Test
    void snapshotOfAnotherHistoryPermitsNoDeletion() {
        IndexMetadata index = createOverdueIndex(WAITING_FOR_SNAPSHOT);
        SnapshotEvidence evidence = stream.takeSnapshot().evidence();

        assertThat(ExpiryPlanner.decideDeletion(
                        stream.getMetadata(),
                        index,
                        stream.catalog.getNowMillis(),
                        evidence,
                        List.of(new ShardPosition(2, 0))))
                .isEqualTo(ExpiryPlanner.Decision.WAIT_FOR_SNAPSHOT);
    }

    @Test
    void snapshotWhoseClockIsAheadPermitsNoDeletionOfLaterWrites() {
        IndexMetadata index = createOverdueIndex(WAITING_FOR_SNAPSHOT);
        var evidence = new SnapshotEvidence(
                "nightly", Long.MAX_VALUE, Map.of(index.indexId(), List.of(new ShardPosition(1, 0))));

        assertThat(ExpiryPlanner.decideDeletion(
                        stream.getMetadata(),
                        index,
                        stream.catalog.getNowMillis(),
                        evidence,
                        List.of(new ShardPosition(1, 1))))
                .isEqualTo(ExpiryPlanner.Decision.WAIT_FOR_SNAPSHOT);
    }

    @Test
    void rolloverRefusesTheWritesOfAStaleCoordinator() {
        IndexMetadata index = createOverdueIndex(DELETING);

        assertThat(stream.writeToStream(0)).isFalse();
        assertThat(stream.getMetadata().getIndex(index.indexId()).settings().getValues())
                .containsEntry(AliasFence.ROLLOVER_EPOCH_KEY, "1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ageStartsOnceIsolatedPrimariesKnowOfTheRollover(boolean isDetectedFirst) {
        stream.putPolicy(POLICY, DELETING);
        createStream();
        stream.setIsolated(isDetectedFirst);
        IndexMetadata index = isDetectedFirst ? stream.rollOverStream() : stream.rollOverDuringIsolation();
        stream.advanceDays(3);
        stream.runPoll();
        stream.advanceDays(3);
        assertThat(stream.writeToStream(0)).isTrue();
        stream.setIsolated(false);

        assertKept(index);
        stream.advanceDays(2);
        assertDeleted(index);
    }

    @Test
    void pausedOrRemovedRetentionRevivesNoPolicy() {
        stream.putTemplate(new Template(POLICY, /* prefersPolicy= */ false, ONE_YEAR));
        IndexMetadata index = createOverdueIndex(DELETING);

        stream.setRetention(new Retention(false, 365));
        assertKept(index);
        stream.setRetention(null);
        assertKept(index);
        assertThat(findStep(index).problem()).contains("prefer_ilm");
        stream.removeMember(index);
        assertKept(index);

        stream.attachPolicy(index, POLICY, /* prefersPolicy= */ true);
        assertDeleted(index);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retentionDeletesAnArchiveOnlyIfItsPolicyWould(boolean keepsArchive) {
        stream.putPolicy(POLICY, new Policy(30, /* archives= */ true, keepsArchive, /* waitsForSnapshot= */ false));
        createStream();
        IndexMetadata index = stream.rollOverStream();
        stream.advanceDays(2);
        stream.runPoll();
        stream.uploadArchive(index);
        stream.listIndices().forEach(member -> stream.attachPolicy(member, POLICY, /* prefersPolicy= */ false));

        stream.setRetention(new Retention(true, 1));

        assertDeleted(index);
        assertThat(stream.isArchiveDeleted(index)).isNotEqualTo(keepsArchive);
    }

    @Test
    void nullLifecycleUndoesThatOfAComponent() {
        stream.putTemplate(new Template(null, /* prefersPolicy= */ true, null));

        assertKept(createOverdueIndex(DELETING));
        assertThat(DataStreamLifecycle.findLifecycle(stream.getMetadata(), ModelStream.NAME))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void templateForPlainIndicesLeavesAStreamAlone(boolean isLegacy) {
        stream.putPolicy("daily", DELETING);
        createStream();
        stream.putPlainTemplate("daily", isLegacy);
        stream.rollOverStream();
        IndexMetadata index = stream.rollOverStream();
        stream.advanceDays(3);

        assertKept(index);
        assertThat(index.settings().getValues()).containsEntry(LifecyclePolicy.POLICY_NAME_KEY, POLICY);
    }

    @Test
    void restoreReservesTheNameOfItsStream() {
        stream.putTemplate(new Template(null, /* prefersPolicy= */ true, new Retention(true, 1)));
        createStream();
        stream.setRetention(ONE_YEAR);
        stream.rollOverStream();
        ModelStream.Backup backup = stream.takeSnapshot();
        stream.deleteAllIndices();
        stream.beginRestore(backup, List.of(0, 1));
        stream.advanceRestore();

        assertThatThrownBy(stream::createStream)
                .isInstanceOfSatisfying(
                        StoreException.class,
                        failure -> assertThat(failure.getStatus()).isEqualTo(503));

        stream.advanceRestore();
        assertThat(DataStreamLifecycle.findLifecycle(stream.getMetadata(), ModelStream.NAME)
                        .retention())
                .isEqualTo("365d");
    }

    @Test
    void restoreKeepsARetentionThatGrewBetweenItsTransactions() {
        stream.putTemplate(new Template(null, /* prefersPolicy= */ true, new Retention(true, 1)));
        createStream();
        stream.rollOverStream();
        ModelStream.Backup backup = takeSnapshotWithLaterIndex();
        stream.beginRestore(backup, List.of(0));
        stream.advanceRestore();
        stream.beginRestore(backup, List.of(1, 2));
        stream.advanceRestore();

        stream.setRetention(ONE_YEAR);
        stream.advanceRestore();

        assertThat(stream.listMembers()).hasSize(2);
        assertThat(DataStreamLifecycle.findLifecycle(stream.getMetadata(), ModelStream.NAME)
                        .retention())
                .isEqualTo("365d");
    }

    /** Deletes all indices afterwards. The snapshot ends with a plain index, so a restore creates the stream's indices first. */
    private ModelStream.Backup takeSnapshotWithLaterIndex() {
        stream.createPlainIndex("later");
        ModelStream.Backup backup = stream.takeSnapshot();
        stream.deleteAllIndices();
        return backup;
    }

    @Test
    void renamedCopyOfABackingIndexRevivesNoPolicy() {
        stream.putTemplate(new Template(POLICY, /* prefersPolicy= */ false, ONE_YEAR));
        createOverdueIndex(DELETING);
        ModelRestore restore = new ModelRestore(
                stream.catalog, stream.takeSnapshot().snapshot(), List.of(0), new IndexRenaming(".+", "copy"));
        restore.createNextIndex();
        restore.completeIndices();
        stream.advanceDays(3);

        assertKept(stream.getMetadata().getIndex("copy"));
    }

    @Test
    void addedIndexTakesThePolicyOfItsStream() {
        stream.putPolicy(POLICY, DELETING);
        createStream();
        stream.createPlainIndex("added");
        stream.catalog.commitPlan(null, planner -> DataStreamMembers.planAddition(planner, ModelStream.NAME, "added"));
        stream.advanceDays(3);

        stream.catalog.deleteIfExpired(stream.getMetadata().getIndex("added"));

        assertThat(stream.listMembers()).doesNotContain("added");
    }

    @ParameterizedTest
    @ValueSource(ints = {Release.FEATURE_LEVEL_0_4_0, Release.FEATURE_LEVEL_0_5_0})
    void removedIndexLosesThePolicyThatItsAdditionGaveIt(int featureLevel) {
        stream = new ModelStream(featureLevel);
        stream.putPolicy(POLICY, DELETING);
        createStream();
        stream.createPlainIndex("added");
        stream.catalog.commitPlan(null, planner -> DataStreamMembers.planAddition(planner, ModelStream.NAME, "added"));

        stream.catalog.commitPlan(null, planner -> DataStreamMembers.planRemoval(planner, ModelStream.NAME, "added"));

        assertThat(stream.getMetadata().getIndex("added").settings().getValues())
                .doesNotContainKeys(LifecyclePolicy.POLICY_NAME_KEY, DataStreamMembers.INHERITED_POLICY_KEY);
    }

    @Test
    void renamedCopyOfAnAddedIndexIsNotSelectedByItsStream() {
        Map<String, IndexGroup> groups =
                Map.of("app", new IndexGroup(true, List.of(new IndexGroup.Member("added", null, null))));
        Map<String, String> settings = Map.of(DataStreamMembers.STREAM_KEY, "app");

        assertThat(DataStreamMembers.getSnapshotStreamName(groups, "added", settings))
                .isEqualTo("app");
        assertThat(DataStreamMembers.getSnapshotStreamName(groups, "copy", settings))
                .isEqualTo("copy");
    }

    private void startHold(long latestMillis) {
        stream.catalog.commitPlan(
                null,
                planner -> DeletionHold.planStart(planner.getMetadata(), latestMillis)
                        .forEach(planner::addChange));
    }

    private void createStream() {
        stream.createStream();
        stream.refreshCoordinator();
        assertThat(stream.writeToStream(0)).isTrue();
    }

    private IndexMetadata createOverdueIndex(Policy policy) {
        stream.putPolicy(POLICY, policy);
        createStream();
        IndexMetadata index = stream.rollOverStream();
        stream.advanceDays(3);
        return index;
    }

    private LifecycleStep findStep(IndexMetadata index) {
        return LifecycleStep.findStep(
                stream.getMetadata(), stream.getMetadata().getIndex(index.indexId()), stream.catalog.getNowMillis());
    }

    private void assertKept(IndexMetadata index) {
        assertThat(findAfterPolls(index)).isNotNull();
    }

    private void assertDeleted(IndexMetadata index) {
        assertThat(findAfterPolls(index)).isNull();
    }

    private IndexMetadata findAfterPolls(IndexMetadata index) {
        for (int poll = 0; poll < 3; poll++) {
            stream.runPoll();
        }
        return stream.getMetadata().findIndex(index.indexId());
    }
}
