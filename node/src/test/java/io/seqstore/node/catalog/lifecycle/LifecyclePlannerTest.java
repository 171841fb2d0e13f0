package io.seqstore.node.catalog.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.controller.state.Command;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.lifecycle.LifecyclePlanner.Action;
import io.seqstore.node.catalog.lifecycle.LifecyclePlanner.Delete;
import io.seqstore.node.catalog.lifecycle.LifecyclePlanner.RollOver;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexNames;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rollovers and deletions, and which of their transactions commute. */
class LifecyclePlannerTest {
    private static final String STREAM = "logs-a-default";
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final ModelCatalog catalog = new ModelCatalog();

    @BeforeEach
    void createStream() {
        catalog.commitPlan(null, putPolicy("7d"));
        catalog.commitPlan(null, planner -> planner.createDataStream(STREAM));
    }

    @Test
    void stepsOfDifferentStreamsCommitInOneEntry() {
        List<String> names =
                IntStream.range(0, 200).mapToObj(number -> "logs-t-" + number).toList();
        commitTogether(names, name -> catalog.planTransaction(null, planner -> planner.createDataStream(name)));
        commitTogether(names, this::planSuccessor);
        commitTogether(names, this::planSwitch);
        commitTogether(
                names,
                name -> catalog.planTransaction(
                        name,
                        planner -> LifecyclePlanner.planDateConfirmation(
                                planner, getMember(name, 0).indexId())));
        catalog.advanceClock(8 * DAY_MILLIS);
        commitTogether(names, name -> planDeletion(name, getMember(name, 0)));

        assertThat(names).allSatisfy(name -> assertThat(listGenerations(name)).containsExactly(2L));
        assertThat(catalog.getMetadata().getPendingSuccessors()).isEmpty();
    }

    @Test
    void creationCommutesWithARollover() {
        Command creation = catalog.planTransaction(null, planner -> planner.createDataStream("logs-b-default"));

        assertThat(catalog.applyCommands(List.of(planSuccessor(STREAM), creation)))
                .containsOnly(true);
    }

    @Test
    void stepsOfOneStreamConflict() {
        assertThat(catalog.applyCommands(List.of(planSuccessor(STREAM), planSuccessor(STREAM))))
                .containsExactly(true, false);
        assertThat(catalog.applyCommands(List.of(planSwitch(STREAM), planSwitch(STREAM))))
                .containsExactly(true, false);
        assertThat(listGenerations(STREAM)).containsExactly(1L, 2L);
    }

    @Test
    void deletionOfAStreamDoesNotMissAConcurrentSuccessor() {
        Command deletion = catalog.planTransaction(null, planner -> planner.deleteDataStream(STREAM));

        assertThat(catalog.applyCommands(List.of(planSuccessor(STREAM), deletion)))
                .containsExactly(true, false);

        catalog.commitPlan(null, planner -> planner.deleteDataStream(STREAM));
        assertThat(catalog.getMetadata().getIndices()).isEmpty();
    }

    @Test
    void deletionOfAStreamKeepsOneWhoseNameExtendsIt() {
        catalog.commitPlan(null, planner -> planner.createDataStream(STREAM + "-2027.01.01"));

        catalog.commitPlan(null, planner -> planner.deleteDataStream(STREAM));

        assertThat(catalog.getMetadata().getIndices()).containsExactly(getMember(STREAM + "-2027.01.01", 0));
    }

    @Test
    void longerRetentionPreventsAPlannedDeletion() {
        rollOverStream();
        catalog.advanceClock(8 * DAY_MILLIS);
        Command deletion = planDeletion(STREAM, getMember(STREAM, 0));

        assertThat(catalog.applyCommands(List.of(catalog.planTransaction(null, putPolicy("30d")), deletion)))
                .containsExactly(true, false);
        assertThat(selectActions(0)).isEmpty();
    }

    @Test
    void ageOfADeletionCountsFromTheRollover() {
        catalog.advanceClock(30 * DAY_MILLIS);
        assertThat(selectActions(0)).singleElement().isInstanceOf(RollOver.class);
        rollOverStream();

        catalog.advanceClock(6 * DAY_MILLIS);
        assertThat(selectActions(0)).isEmpty();
        catalog.advanceClock(2 * DAY_MILLIS);
        assertThat(selectActions(0)).containsExactly(new Delete(null));
        assertThat(selectActions(1)).singleElement().isInstanceOf(RollOver.class);
    }

    @Test
    void unconfirmedDateIsReplacedOnlyByAConfirmedOne() {
        catalog.setClockConfirmed(false);
        rollOverStream();
        long indexId = getMember(STREAM, 1).indexId();
        catalog.advanceClock(DAY_MILLIS);
        catalog.commitPlan(STREAM, planner -> LifecyclePlanner.planDateConfirmation(planner, indexId));
        assertThat(selectActions(1)).contains(new LifecyclePlanner.ConfirmDate());

        catalog.setClockConfirmed(true);
        catalog.commitPlan(STREAM, planner -> LifecyclePlanner.planDateConfirmation(planner, indexId));
        assertThat(selectActions(1)).doesNotContain(new LifecyclePlanner.ConfirmDate());
        assertThat(LifecyclePolicy.getStartMillis(getMember(STREAM, 1))).isGreaterThanOrEqualTo(catalog.getNowMillis());
    }

    @Test
    void emptyWriteIndexIsNotDue() {
        catalog.advanceClock(30 * DAY_MILLIS);

        RollOver rollover = (RollOver) selectActions(0).getFirst();

        assertThat(rollover.isDue(getMember(STREAM, 0), catalog.getNowMillis(), List.of()))
                .isFalse();
    }

    @Test
    void switchStartsAgainAfterAnotherRollover() {
        IndexMetadata source = getMember(STREAM, 0);
        rollOverStream();
        String successorName = getMember(STREAM, 1).name();

        assertThatThrownBy(() -> catalog.commitPlan(
                        STREAM,
                        planner -> RolloverPlanner.planSwitch(planner, createRequest(STREAM), source, successorName)))
                .isInstanceOf(RolloverPlanner.WriteIndexChangedException.class);
    }

    @Test
    void skippedIndexHasNoAction() {
        catalog.commitPlan(
                null,
                planner -> planner.addChange(new MetadataChange.UpdateSettings(
                        getMember(STREAM, 0).indexId(), Map.of(LifecyclePolicy.SKIP.key(), "true"), List.of())));

        assertThat(selectActions(0)).isEmpty();
    }

    @Test
    void readOnlyBlocksOnceAndNeverAWriteIndex() {
        catalog.commitPlan(null, putPhases("'warm':{'min_age':'2d','actions':{'readonly':{}}}"));
        catalog.commitPlan(
                STREAM,
                planner ->
                        RolloverPlanner.planSuccessor(planner, createRequest(STREAM), getMember(STREAM, 0), _ -> true));
        catalog.advanceClock(3 * DAY_MILLIS);
        assertThat(catalog.getMetadata().getIndices())
                .hasSize(2)
                .allSatisfy(index -> assertThat(
                                LifecyclePlanner.selectActions(catalog.getMetadata(), index, catalog.getNowMillis()))
                        .isEmpty());
        switchWriteIndex();
        long indexId = getMember(STREAM, 0).indexId();
        assertThat(selectActions(0)).isEmpty();

        catalog.advanceClock(3 * DAY_MILLIS);
        assertThat(selectActions(0)).containsExactly(new LifecyclePlanner.BlockWrites());
        catalog.commitPlan(
                STREAM, planner -> LifecyclePlanner.planWriteBlock(planner, indexId, catalog.getNowMillis()));
        assertThat(getMember(STREAM, 0).settings().isWriteBlocked()).isTrue();

        catalog.commitPlan(
                null,
                planner -> planner.addChange(
                        new MetadataChange.UpdateSettings(indexId, Map.of(), List.of("blocks.write"))));
        assertThat(selectActions(0)).isEmpty();
    }

    private static Consumer<IndexPlanner> putPolicy(String deleteAge) {
        return putPhases("'hot':{'actions':{'rollover':{'max_age':'1d'}}},'delete':{'min_age':'" + deleteAge
                + "','actions':{'delete':{}}}");
    }

    private static Consumer<IndexPlanner> putPhases(String phases) {
        String json = ("{'policy':{'phases':{" + phases + "}}}").replace('\'', '"');
        return planner -> planner.addChange(new MetadataChange.PutEntry(
                LifecyclePolicy.ENTRIES.getKind(), LifecyclePolicy.BUILT_IN_NAME, json, MetadataEntry.ANY_VERSION));
    }

    private void commitTogether(List<String> names, Function<String, Command> planner) {
        assertThat(catalog.applyCommands(names.stream().map(planner).toList())).containsOnly(true);
    }

    private void rollOverStream() {
        commitTogether(List.of(STREAM), this::planSuccessor);
        switchWriteIndex();
    }

    private void switchWriteIndex() {
        long indexId = Catalog.findWriteIndex(catalog.getMetadata(), STREAM).indexId();
        commitTogether(List.of(STREAM), this::planSwitch);
        catalog.commitPlan(STREAM, planner -> LifecyclePlanner.planDateConfirmation(planner, indexId));
    }

    private Command planSuccessor(String name) {
        IndexMetadata source = Catalog.findWriteIndex(catalog.getMetadata(), name);
        return catalog.planTransaction(
                name, planner -> RolloverPlanner.planSuccessor(planner, createRequest(name), source, _ -> true));
    }

    private Command planSwitch(String name) {
        IndexMetadata source = Catalog.findWriteIndex(catalog.getMetadata(), name);
        String successorName = RolloverPlanner.findSuccessor(catalog.getMetadata(), createRequest(name), source)
                .orElseThrow();
        return catalog.planTransaction(
                name, planner -> RolloverPlanner.planSwitch(planner, createRequest(name), source, successorName));
    }

    private Command planDeletion(String name, IndexMetadata index) {
        return catalog.planTransaction(
                name,
                planner ->
                        ExpiryPlanner.planStep(planner, index.indexId(), catalog.getNowMillis(), null, (_, _) -> null));
    }

    private static RolloverService.Request createRequest(String name) {
        return RolloverService.Request.ofPolicy(name, new RolloverConditions(List.of()));
    }

    private List<Action> selectActions(int memberIndex) {
        return LifecyclePlanner.selectActions(
                catalog.getMetadata(), getMember(STREAM, memberIndex), catalog.getNowMillis());
    }

    private IndexMetadata getMember(String name, int memberIndex) {
        return catalog.getMetadata().getIndex(listIndexNames(name).get(memberIndex));
    }

    private List<Long> listGenerations(String name) {
        return listIndexNames(name).stream().map(IndexNames::parseGeneration).toList();
    }

    private List<String> listIndexNames(String name) {
        return IndexGroup.ENTRIES.findValue(catalog.getMetadata(), name).listIndexNames();
    }
}
