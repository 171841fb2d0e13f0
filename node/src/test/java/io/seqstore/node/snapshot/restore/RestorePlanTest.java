package io.seqstore.node.snapshot.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Endpoint;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.controller.state.Command;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.lifecycle.ModelCatalog;
import io.seqstore.node.catalog.name.AliasOptions;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.template.Templates;
import io.seqstore.node.snapshot.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The decisions of a restore, on the controller's state machine. */
class RestorePlanTest {
    private static final String STREAM = "logs-a-default";
    private static final String RESTORE_ID = "id";

    private final ModelCatalog source = new ModelCatalog();
    private final ModelCatalog target = new ModelCatalog();

    @Test
    void createsLargeRestoresInSeveralTransactions() {
        RestorePlan plan = createPlan(describeIndices("a", "b", "c"), IndexRenaming.NONE);

        assertThat(Stream.generate(() -> commitStep(plan, 1)).limit(3).toList()).containsExactly(false, false, true);

        assertThat(target.getMetadata().getIndices()).hasSize(3).allMatch(plan::isIncomplete);
        assertThat(listMembers("alias")).containsExactly("a", "b", "c");
    }

    @Test
    void repetitionAcceptsItsCompleteIndicesUntilTheLastCompletes() {
        RestorePlan plan = createPlan(describeIndices("a", "b"), IndexRenaming.NONE);
        commitStep(plan, Long.MAX_VALUE);
        completeIndex(plan, "a");

        assertThat(commitStep(plan, Long.MAX_VALUE)).isTrue();
        assertThat(plan.isIncomplete(target.getMetadata().getIndex("a"))).isFalse();

        completeIndex(plan, "b");
        assertThat(RestorePlan.listRestoredUuids(target.getMetadata())).isEmpty();
        assertThatThrownBy(() -> commitStep(plan, Long.MAX_VALUE)).hasMessageContaining("[a] already exists");
    }

    @Test
    void refusesTheNameOfAnotherIndex() {
        target.commitPlan(null, planner -> planner.createIndex("b", IndexDefinition.EMPTY, _ -> true));
        RestorePlan plan = createPlan(describeIndices("a", "b"), IndexRenaming.NONE);

        assertThatThrownBy(() -> commitStep(plan, Long.MAX_VALUE)).hasMessageContaining("[b] already exists");
        assertThat(target.getMetadata().findIndex("a")).isNull();
    }

    @Test
    void renamedIndexJoinsNoAlias() {
        commitStep(createPlan(describeIndices("a", "b"), new IndexRenaming("a", "copy")), Long.MAX_VALUE);

        assertThat(target.getMetadata().findIndex("copy")).isNotNull();
        assertThat(listMembers("alias")).containsExactly("b");
    }

    @Test
    void liveDataStreamKeepsItsWriteIndex() {
        target.commitPlan(null, planner -> planner.createDataStream(STREAM));
        String writeIndexName = listMembers(STREAM).getFirst();
        String restoredName = writeIndexName.replace("-000001", "-000002");
        Snapshot snapshot = createSnapshot(
                List.of(describeIndex(restoredName, target.getMetadata().getIndex(writeIndexName))),
                Map.of(STREAM, new IndexGroup(true, List.of(new IndexGroup.Member(restoredName, null, null)))));

        commitStep(createPlan(snapshot, IndexRenaming.NONE), Long.MAX_VALUE);

        assertThat(listMembers(STREAM)).containsExactly(restoredName, writeIndexName);
        assertThat(target.getMetadata().getIndex(restoredName).settings().get(LifecyclePolicy.ROLLOVER_DATE))
                .isPositive();
    }

    /** A wrong clock reverses the dates, a seventh digit the order of the strings, and a recreation of the stream the generations. */
    @ParameterizedTest
    @CsvSource({
        "2027.01.10-000001, 2027.01.09-000002, false",
        "2027.01.10-000001, 2027.01.09-000002, true",
        "2027.01.07-000003, 2027.01.10-000001, false",
        "2027.01.07-000003, 2027.01.10-000001, true",
        "2027.01.10-999999, 2027.01.10-1000000, false",
        "2027.01.10-999999, 2027.01.10-1000000, true"
    })
    void laterGenerationIsTheWriteIndexInAnyOrderOfRestores(String earlier, String later, boolean isReversed) {
        List<String> names = Stream.of(earlier, later)
                .map(suffix -> IndexNames.BACKING_INDEX_PREFIX + STREAM + "-" + suffix)
                .toList();
        IndexGroup stream = new IndexGroup(
                true,
                names.stream()
                        .map(name -> new IndexGroup.Member(name, null, null))
                        .toList());

        for (String name : isReversed ? names.reversed() : names) {
            var index = new Snapshot.Index(name, 1 + names.indexOf(name), Map.of(), "{}", List.of(), List.of());
            RestorePlan plan = createPlan(createSnapshot(List.of(index), Map.of(STREAM, stream)), IndexRenaming.NONE);
            commitStep(plan, Long.MAX_VALUE);
            completeIndex(plan, name);
        }

        assertThat(listMembers(STREAM)).isEqualTo(names);
        assertThat(new GroupRestorePlan(
                                createPlan(createSnapshot(List.of(), Map.of(STREAM, stream)), IndexRenaming.NONE))
                        .precedesWriteIndex(target.getMetadata(), names.getFirst()))
                .isTrue();
    }

    /** Release 0.4.0 stored such templates. */
    @ParameterizedTest
    @ValueSource(strings = {"'template':{'aliases':{'all':{}}}", "'composed_of':['aliased']"})
    void restoredTemplateWithAliasesCreatesDataStreams(String fields) {
        Map<String, Map<String, String>> entries = Map.of(
                Templates.COMPONENTS.getKind(),
                Map.of("aliased", "{'template':{'aliases':{'all':{}}}}".replace('\'', '"')),
                Templates.COMPOSABLE.getKind(),
                Map.of(
                        "streams", ("{'index_patterns':['s-*'],'data_stream':{}," + fields + "}").replace('\'', '"'),
                        "plain", ("{'index_patterns':['p-*']," + fields + "}").replace('\'', '"')));
        Snapshot snapshot = createSnapshot(List.of(), Map.of(), entries);
        RestorePlan plan =
                createRequest(snapshot, IndexRenaming.NONE).createPlan(snapshot, /* includeGlobalState= */ true);

        plan.checkGlobalState(target.getMetadata());
        plan.planGlobalState().forEach(this::commitChanges);
        target.commitPlan(null, planner -> planner.createDataStream("s-1"));
        target.commitPlan(null, planner -> planner.createIndex("p-1", IndexDefinition.EMPTY, _ -> true));

        assertThat(listMembers("s-1")).hasSize(1);
        assertThat(listMembers("all")).containsExactly("p-1");
        assertThat(plan.listWarnings()).singleElement().asString().contains("[streams]", "[aliases]");
        assertThat(createPlan(snapshot, IndexRenaming.NONE).listWarnings()).isEmpty();
    }

    @Test
    void liftsTheBlockOfAPolicyOnlyFromTheWriteIndex() {
        Map<String, String> settings =
                Map.of(IndexSettings.BLOCKS_WRITE.key(), "true", LifecyclePolicy.READ_ONLY_APPLIED_KEY, "true");
        List<String> names = IntStream.rangeClosed(1, 3)
                .mapToObj(generation -> IndexNames.formatBackingIndexName(STREAM, generation))
                .toList();
        RestorePlan plan = createPlan(
                createSnapshot(
                        names.stream()
                                .limit(2)
                                .map(name -> new Snapshot.Index(
                                        name, 1 + names.indexOf(name), settings, "{}", List.of(), List.of()))
                                .toList(),
                        Map.of(
                                STREAM,
                                new IndexGroup(
                                        true,
                                        names.stream()
                                                .map(name -> new IndexGroup.Member(name, null, null))
                                                .toList()))),
                IndexRenaming.NONE);

        commitStep(plan, Long.MAX_VALUE);
        listMembers(STREAM).forEach(name -> completeIndex(plan, name));

        assertThat(listMembers(STREAM))
                .map(name -> target.getMetadata().getIndex(name).settings().isWriteBlocked())
                .containsExactly(true, false);
    }

    @Test
    void anotherNodeAdoptsTheRestoreOfAnAbsentCoordinatorUntilItsIndicesAreComplete() {
        Snapshot snapshot = describeIndices("a");
        RestorePlan plan = createPlan(snapshot, IndexRenaming.NONE);
        commitStep(plan, Long.MAX_VALUE);
        RestoreEntry entry = new RestoreEntry(createRequest(snapshot, IndexRenaming.NONE), "absent", false);
        commitChanges(List.of(RestoreEntry.ENTRIES.createChange(target.getMetadata(), RESTORE_ID, entry)));
        assertThat(entry.isAssignedTo(target.getMetadata(), "n")).isTrue();
        assertThat(entry.isAssignedTo(target.getMetadata(), "absent")).isFalse();

        commitChanges(RestoreEntry.planAdoption(target.getMetadata(), RESTORE_ID, "n"));
        assertThat(RestoreEntry.ENTRIES.findValue(target.getMetadata(), RESTORE_ID))
                .isEqualTo(new RestoreEntry(entry.request(), "n", false));
        assertThat(RestoreEntry.planAdoption(target.getMetadata(), RESTORE_ID, "n"))
                .isEmpty();
        assertThat(entry.hasIncompleteIndex(target.getMetadata())).isTrue();

        completeIndex(plan, "a");
        assertThat(entry.hasIncompleteIndex(target.getMetadata())).isFalse();
        commitChanges(RestoreEntry.planRemoval(target.getMetadata(), RESTORE_ID));
        assertThat(RestoreEntry.ENTRIES.getValues(target.getMetadata())).isEmpty();
    }

    @Test
    void reachableCoordinatorKeepsItsRestore() {
        var endpoint = new Endpoint("z", 9300);
        target.applyCommands(List.of(new Command.RegisterNode(
                new NodeDescriptor("z", "r", "z", endpoint, endpoint, false, true), 0, 1, "disk-z", 0, 0)));
        RestoreEntry entry = new RestoreEntry(createRequest(describeIndices("a"), IndexRenaming.NONE), "z", false);

        assertThat(entry.isAssignedTo(target.getMetadata(), "z")).isTrue();
        assertThat(entry.isAssignedTo(target.getMetadata(), "n")).isFalse();
    }

    /** Adds {@code indexNames}, which share an alias, to the source cluster. Returns a successful snapshot of all its indices. */
    private Snapshot describeIndices(String... indexNames) {
        for (String name : indexNames) {
            source.commitPlan(null, planner -> {
                planner.createIndex(name, IndexDefinition.EMPTY, _ -> true);
                planner.addAlias("alias", name, new AliasOptions(null, null));
            });
        }
        return createSnapshot(
                source.getMetadata().getIndices().stream()
                        .map(index -> describeIndex(index.name(), index))
                        .toList(),
                IndexGroup.ENTRIES.getValues(source.getMetadata()));
    }

    private static Snapshot.Index describeIndex(String name, IndexMetadata index) {
        return new Snapshot.Index(
                name, index.indexId(), index.settings().getValues(), index.getMappingJson(), List.of(), List.of());
    }

    private static Snapshot createSnapshot(List<Snapshot.Index> indices, Map<String, IndexGroup> groups) {
        return createSnapshot(indices, groups, Map.of());
    }

    private static Snapshot createSnapshot(
            List<Snapshot.Index> indices,
            Map<String, IndexGroup> groups,
            Map<String, Map<String, String>> globalEntries) {
        return new Snapshot(
                "snapshot",
                "uuid",
                "cluster",
                0,
                new Snapshot.Outcome(Snapshot.State.SUCCESS, 0, 0, null),
                indices,
                groups,
                globalEntries,
                /* hasMappingHistory= */ true,
                null);
    }

    private static RestoreRequest createRequest(Snapshot snapshot, IndexRenaming renaming) {
        List<Integer> indexNumbers =
                IntStream.range(0, snapshot.indices().size()).boxed().toList();
        return new RestoreRequest(
                "repository",
                snapshot.name(),
                snapshot.uuid(),
                indexNumbers,
                renaming,
                /* includeAliases= */ true,
                null,
                null);
    }

    private static RestorePlan createPlan(Snapshot snapshot, IndexRenaming renaming) {
        return createRequest(snapshot, renaming).createPlan(snapshot, /* includeGlobalState= */ false);
    }

    /** Returns whether all indices exist afterwards. */
    private boolean commitStep(RestorePlan plan, long maxBytes) {
        AtomicBoolean isComplete = new AtomicBoolean();
        target.commitPlan(null, planner -> isComplete.set(plan.addChanges(planner, maxBytes)));
        return isComplete.get();
    }

    private void completeIndex(RestorePlan plan, String name) {
        commitChanges(plan.planCompletion(
                target.getMetadata(),
                plan.selectIndices().get(name),
                target.getMetadata().getIndex(name)));
    }

    private void commitChanges(List<MetadataChange> changes) {
        target.commitPlan(null, planner -> changes.forEach(planner::addChange));
    }

    private List<String> listMembers(String groupName) {
        return IndexGroup.ENTRIES.findValue(target.getMetadata(), groupName).listIndexNames();
    }
}
