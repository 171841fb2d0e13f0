package io.seqstore.node.catalog.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.TimeBounds;
import io.seqstore.common.metadata.ArchiveRequest;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.controller.state.Command;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.DataStreamMembers;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.lifecycle.ExpiryChecker.Index;
import io.seqstore.node.catalog.lifecycle.ExpiryChecker.Line;
import io.seqstore.node.catalog.lifecycle.ExpiryChecker.Policy;
import io.seqstore.node.catalog.lifecycle.ExpiryChecker.Retention;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.template.Templates;
import io.seqstore.node.snapshot.Snapshot;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import io.seqstore.node.snapshot.restore.IndexRenaming;
import io.seqstore.node.snapshot.restore.ModelRestore;
import io.seqstore.replication.primary.AliasFence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One data stream on a {@link ModelCatalog}, with its lines, snapshots and archives. The real planners make every transaction, and an
 * {@link ExpiryChecker} judges each automatic deletion. A coordinator and the node with the primaries can have old metadata.
 */
final class ModelStream {
    static final String NAME = "logs-a-default";
    static final int SHARD_COUNT = 2;

    enum Event {
        DELETION,
        DELETION_AFTER_SNAPSHOT,
        DELETION_AFTER_ARCHIVE,
        DELETION_CONFLICT,
        FENCE_LIFTED,
        STALE_WRITE_REFUSED,
        ISOLATED_WRITE,
        RESTORE,
        CREATION_REFUSED
    }

    /** A template with {@code data_stream}. Its component has a retention of one day, which a null {@code retention} undoes. */
    record Template(
            @Nullable String policyName,
            boolean prefersPolicy,
            @Nullable Retention retention) {}

    /** The policy that the built-in template names. */
    private static final Template BUILT_IN_TEMPLATE = new Template(LifecyclePolicy.BUILT_IN_NAME, true, null);

    record Backup(
            Snapshot snapshot,
            SnapshotEvidence evidence,
            Map<Long, Index> indices,
            @Nullable Retention retention) {}

    private record Restore(ModelRestore steps, Backup backup) {}

    final ModelCatalog catalog;
    final Set<Event> events = new TreeSet<>();
    private final ExpiryChecker checker = new ExpiryChecker();
    private Template template = BUILT_IN_TEMPLATE;
    private @Nullable Backup latestBackup;
    private @Nullable Restore restore;
    private ClusterMetadata coordinatorMetadata;

    /** What the primaries know while their node is cut off. */
    private @Nullable ClusterMetadata isolatedMetadata;

    ModelStream(int featureLevel) {
        catalog = new ModelCatalog(featureLevel);
        commitChange(RepositoryLocations.ENTRIES.createChange(getMetadata(), "repository", "/repository"));
        commitChange(Templates.COMPONENTS.createChange(
                getMetadata(), "short", parseJson("{'template':{'lifecycle':{'data_retention':'1d'}}}")));
        coordinatorMetadata = getMetadata();
    }

    ModelStream() {
        this(Release.FEATURE_LEVEL_0_5_0);
    }

    ClusterMetadata getMetadata() {
        return catalog.getMetadata();
    }

    List<IndexMetadata> listIndices() {
        return List.copyOf(getMetadata().getIndices());
    }

    List<String> listMembers() {
        IndexGroup group = IndexGroup.ENTRIES.findValue(getMetadata(), NAME);
        return group == null ? List.of() : group.listIndexNames();
    }

    void advanceDays(int dayCount) {
        catalog.advanceClock(Duration.ofDays(dayCount).plusMinutes(1).toMillis());
    }

    void putPolicy(String name, Policy policy) {
        String phases = "'hot':{'actions':{'rollover':{'max_docs':1000000}}}"
                + (policy.archives()
                        ? ",'frozen':{'min_age':'1d','actions':{'searchable_snapshot':{'snapshot_repository':'repository'}}}"
                        : "")
                + (policy.deleteDays() == ExpiryChecker.UNLIMITED_DAYS
                        ? ""
                        : ",'delete':{'min_age':'%dd','actions':{%s'delete':{'delete_searchable_snapshot':%b}}}"
                                .formatted(
                                        policy.deleteDays(),
                                        policy.waitsForSnapshot() ? "'wait_for_snapshot':{'policy':'nightly'}," : "",
                                        !policy.keepsArchive()));
        ObjectNode body = parseJson("{'policy':{'phases':{" + phases + "}}}");
        commitChange(LifecyclePolicy.ENTRIES.createChange(
                getMetadata(), name, LifecyclePolicy.preparePolicy(getMetadata(), name, body)));
        checker.policies.put(name, policy);
    }

    void putTemplate(Template next) {
        putComposable("stream", """
                {'index_patterns':['logs-a-*'],'priority':5,'data_stream':{},'composed_of':['short'],'template':{'lifecycle':%s,
                 'settings':{'number_of_shards':%d,'lifecycle.name':'%s','lifecycle.prefer_ilm':%b}}}""".formatted(
                        formatRetention(next.retention),
                        SHARD_COUNT,
                        next.policyName == null ? "" : next.policyName,
                        next.prefersPolicy));
        template = next;
    }

    /** Stores a template for plain indices whose pattern matches the stream. */
    void putPlainTemplate(String policyName, boolean isLegacy) {
        String settings = "'settings':{'lifecycle.name':'" + policyName + "'}";
        if (isLegacy) {
            ObjectNode body = parseJson("{'index_patterns':['logs-*']," + settings + "}");
            commitChange(Templates.LEGACY.createChange(
                    getMetadata(), "plain", Templates.prepareLegacy(getMetadata(), body)));
        } else {
            putComposable("plain", "{'index_patterns':['logs-*'],'priority':1,'template':{" + settings + "}}");
        }
    }

    private void putComposable(String name, String json) {
        commitChange(Templates.COMPOSABLE.createChange(
                getMetadata(), name, Templates.prepareComposable(getMetadata(), name, parseJson(json))));
    }

    void setRetention(@Nullable Retention retention) {
        Map<String, String> settings =
                retention == null ? Map.of() : DataStreamLifecycle.parseSettings(parseJson(formatRetention(retention)));
        commitPlan(planner -> DataStreamLifecycle.planUpdate(planner, NAME, settings));
        checker.retention = retention;
    }

    private static String formatRetention(@Nullable Retention retention) {
        return retention == null
                ? "null"
                : "{'enabled':%b,'data_retention':'%dd'}".formatted(retention.isEnabled(), retention.days());
    }

    void attachPolicy(IndexMetadata index, String policyName, boolean prefersPolicy) {
        updateSettings(
                index,
                Map.of(
                        LifecyclePolicy.POLICY_NAME_KEY,
                        policyName,
                        DataStreamLifecycle.PREFER_POLICY_KEY,
                        "" + prefersPolicy));
        checker.indices.get(index.indexId()).policyName = policyName;
        checker.indices.get(index.indexId()).prefersPolicy = prefersPolicy;
    }

    void updateSettings(IndexMetadata index, Map<String, String> values) {
        commitChange(new MetadataChange.UpdateSettings(index.indexId(), values, List.of()));
    }

    void createStream() {
        boolean isRestoring =
                restore != null && !restore.steps.listIncompleteIndices().isEmpty();
        try {
            commitPlan(planner -> planner.createDataStream(NAME));
        } catch (StoreException failure) {
            if (failure.getStatus() == 503) {
                events.add(Event.CREATION_REFUSED);
            }
            throw failure;
        }
        assertThat(isRestoring)
                .as("a template has created a stream that is being restored")
                .isFalse();
        checker.retention = template.retention;
        addWriteIndex();
    }

    void createPlainIndex(String name) {
        commitPlan(planner -> planner.createIndex(name, IndexDefinition.EMPTY, _ -> true));
        checker.indices.put(getMetadata().getIndex(name).indexId(), new Index(null, /* prefersPolicy= */ true));
    }

    /** Returns the previous write index. */
    IndexMetadata rollOverStream() {
        long indexId = switchWriteIndex().indexId();
        commitPlan(planner -> LifecyclePlanner.planDateConfirmation(planner, indexId));
        return getMetadata().getIndex(indexId);
    }

    private IndexMetadata switchWriteIndex() {
        IndexMetadata source = Catalog.findWriteIndex(getMetadata(), NAME);
        RolloverService.Request request = RolloverService.Request.ofPolicy(NAME, new RolloverConditions(List.of()));
        commitPlan(planner -> RolloverPlanner.planSuccessor(planner, request, source, _ -> true));
        String successorName =
                RolloverPlanner.findSuccessor(getMetadata(), request, source).orElseThrow();
        commitPlan(planner -> RolloverPlanner.planSwitch(planner, request, source, successorName));
        addWriteIndex();
        return getMetadata().getIndex(source.indexId());
    }

    private void addWriteIndex() {
        checker.indices.put(
                Catalog.findWriteIndex(getMetadata(), NAME).indexId(),
                new Index(template.policyName, template.prefersPolicy));
    }

    void removeMember(IndexMetadata index) {
        requirePrimaries();
        commitPlan(planner -> DataStreamMembers.planRemoval(planner, NAME, index.name()));
    }

    void deleteAllIndices() {
        requirePrimaries();
        commitPlan(planner -> planner.deleteDataStream(NAME));
        commitPlan(planner -> listIndices().forEach(planner::deleteIndex));
    }

    /** As the fences of deletions and removals do. */
    private void requirePrimaries() {
        if (isolatedMetadata != null) {
            throw StoreException.ofUnavailableShard("the primaries do not answer");
        }
    }

    void refreshCoordinator() {
        coordinatorMetadata = getMetadata();
    }

    /** The controllers notice only after the switch that the primaries are cut off, and the node that rolls over stops. Returns the previous write index. */
    IndexMetadata rollOverDuringIsolation() {
        requirePrimaries();
        ClusterMetadata lastKnown = getMetadata();
        IndexMetadata source = switchWriteIndex();
        isolatedMetadata = lastKnown;
        catalog.setNodeReachable(false);
        return source;
    }

    void setIsolated(boolean isIsolated) {
        if (isIsolated != (isolatedMetadata != null)) {
            isolatedMetadata = isIsolated ? getMetadata() : null;
            catalog.setNodeReachable(!isIsolated);
            catalog.startNewShards();
        }
    }

    /** Writes a line to the stream, as the coordinator knows it. Returns whether it is acknowledged. */
    boolean writeToStream(int shardNumber) {
        IndexMetadata target = Catalog.findWriteIndex(coordinatorMetadata, NAME);
        IndexMetadata current =
                target == null || RestoreBlock.findSource(target) != null ? null : findWritableIndex(target);
        if (current == null) {
            return false;
        } else if (AliasFence.getEpoch(target) < AliasFence.getEpoch(current)) {
            events.add(Event.STALE_WRITE_REFUSED);
            return false;
        }
        assertThat(listMembers()).as("members of the stream").contains(target.name());
        if (!listMembers().getLast().equals(target.name())) {
            events.add(Event.ISOLATED_WRITE);
        }
        addLine(target, shardNumber, /* isThroughStream= */ true);
        return true;
    }

    /** Returns whether the line is acknowledged. */
    boolean writeToIndex(IndexMetadata index, int shardNumber) {
        boolean isWritable = findWritableIndex(index) != null;
        if (isWritable) {
            addLine(index, shardNumber, /* isThroughStream= */ false);
        }
        return isWritable;
    }

    private @Nullable IndexMetadata findWritableIndex(IndexMetadata target) {
        IndexMetadata index = (isolatedMetadata != null ? isolatedMetadata : getMetadata()).findIndex(target.indexId());
        return index == null || index.settings().isWriteBlocked() || RestoreBlock.findSource(index) != null
                ? null
                : index;
    }

    private void addLine(IndexMetadata index, int shardNumber, boolean isThroughStream) {
        List<Line> lines = checker.indices.get(index.indexId()).lines;
        lines.add(new Line(shardNumber % index.getShardCount(), lines.size(), catalog.getNowMillis(), isThroughStream));
    }

    private List<ShardPosition> listPositions(IndexMetadata index) {
        List<Line> lines = checker.indices.get(index.indexId()).lines;
        return IntStream.range(0, index.getShardCount())
                .mapToObj(number -> new ShardPosition(
                        1,
                        lines.stream()
                                        .filter(line -> line.shardNumber() == number)
                                        .count()
                                - 1))
                .toList();
    }

    Backup takeSnapshot() {
        requirePrimaries();
        List<Snapshot.Index> descriptions = new ArrayList<>();
        Map<Long, List<ShardPosition>> positions = new HashMap<>();
        Map<Long, Index> copies = new HashMap<>();
        for (IndexMetadata index : listIndices()) {
            if (RestoreBlock.findSource(index) == null) {
                Map<String, String> settings = new TreeMap<>(index.settings().getValues());
                IndexSettings.ARCHIVE_KEYS.forEach(settings::remove);
                descriptions.add(new Snapshot.Index(
                        index.name(), index.indexId(), settings, index.getMappingJson(), List.of(), List.of()));
                positions.put(index.indexId(), listPositions(index));
                copies.put(index.indexId(), checker.indices.get(index.indexId()).createCopy());
            }
        }
        String name = "snapshot-" + getMetadata().getVersion();
        Snapshot snapshot = new Snapshot(
                name,
                name,
                "cluster",
                catalog.getNowMillis(),
                new Snapshot.Outcome(Snapshot.State.SUCCESS, 0, 0, null),
                descriptions,
                IndexGroup.ENTRIES.getValues(getMetadata()),
                Map.of(),
                /* hasMappingHistory= */ true,
                null);
        latestBackup = new Backup(
                snapshot,
                new SnapshotEvidence("nightly", catalog.getNowMillis(), positions),
                copies,
                checker.retention);
        return latestBackup;
    }

    boolean isRestoring() {
        return restore != null;
    }

    void beginRestore(Backup backup, List<Integer> indexNumbers) {
        restore = new Restore(new ModelRestore(catalog, backup.snapshot, indexNumbers, IndexRenaming.NONE), backup);
    }

    /** Creates one index. After the last, the restore completes. After a refusal, it deletes its indices. */
    void advanceRestore() {
        Restore running = restore;
        List<String> previousMembers = listMembers();
        boolean isComplete;
        try {
            isComplete = running.steps.createNextIndex();
        } catch (StoreException refusal) {
            restore = null;
            commitPlan(planner -> running.steps.listIncompleteIndices().forEach(planner::deleteIndex));
            throw refusal;
        }
        for (Snapshot.Index source : running.backup.snapshot.indices()) {
            IndexMetadata index = getMetadata().findIndex(source.name());
            if (index != null) {
                checker.indices.putIfAbsent(
                        index.indexId(),
                        running.backup.indices.get(source.indexId()).createCopy());
            }
        }
        if (!isComplete) {
            return;
        }
        running.steps.completeIndices();
        catalog.startNewShards();
        restore = null;
        events.add(Event.RESTORE);
        if (!listMembers().isEmpty() && !previousMembers.contains(listMembers().getLast())) {
            // The snapshot has the retention only with its write index. An existing stream keeps the longer one.
            boolean hasSavedRetention = running.backup
                    .snapshot
                    .groups()
                    .get(NAME)
                    .hasWriteIndex(listMembers().getLast());
            if (previousMembers.isEmpty()) {
                checker.retention = hasSavedRetention ? running.backup.retention : null;
            } else if (hasSavedRetention && Retention.ORDER.compare(running.backup.retention, checker.retention) > 0) {
                checker.retention = running.backup.retention;
            }
        }
    }

    /** Completes the archive that {@code index} has requested, if any. */
    void uploadArchive(IndexMetadata index) {
        requirePrimaries();
        ArchiveRequest request =
                getMetadata().getIndex(index.indexId()).settings().getArchiveRequest();
        if (request == null) {
            return;
        }
        var attempt =
                new ArchiveRequest.Attempt("archive-" + getMetadata().getVersion(), "n", 1, index.getMappingVersion());
        List<IndexArchive.Shard> shards = listPositions(index).stream()
                .map(position -> new IndexArchive.Shard(
                        new UUID(0, 0),
                        0,
                        0,
                        1,
                        1,
                        position.historyId(),
                        position.checkpoint(),
                        1,
                        1,
                        1,
                        TimeBounds.ALL,
                        false))
                .toList();
        commitPlan(planner -> ArchivePlanner.planAttempt(planner, index.indexId(), request.attempt(), attempt));
        commitPlan(planner -> ArchivePlanner.planSwitch(
                planner,
                index.indexId(),
                attempt,
                shards,
                RepositoryLocations.ENTRIES.getVersion(planner.getMetadata(), request.repositoryName())));
        if (getMetadata().getIndex(index.indexId()).settings().getArchive() != null) {
            Index content = checker.indices.get(index.indexId());
            content.archivedLines = List.copyOf(content.lines);
            content.archiveName = attempt.snapshotName();
        }
    }

    /** Runs the steps of one poll, apart from rollovers. */
    void runPoll() {
        listIndices().forEach(index -> planSteps(index).forEach(Runnable::run));
    }

    /** Plans the due steps of {@code index} from the present metadata. Each result commits one, and may run after other changes. */
    List<Runnable> planSteps(IndexMetadata index) {
        long indexId = index.indexId();
        long nowMillis = catalog.getNowMillis();
        List<Runnable> commits = new ArrayList<>();
        for (LifecyclePlanner.Action action :
                LifecyclePlanner.selectActions(getMetadata(), getMetadata().getIndex(indexId), nowMillis)) {
            switch (action) {
                case LifecyclePlanner.Delete _ -> {
                    if (isolatedMetadata == null) {
                        commits.add(planExpiry(indexId));
                    }
                }
                case LifecyclePlanner.ConfirmDate _ ->
                    commits.add(planStep(index, planner -> LifecyclePlanner.planDateConfirmation(planner, indexId)));
                case LifecyclePlanner.RequestArchive _ ->
                    commits.add(planStep(index, planner -> ArchivePlanner.planRequest(planner, indexId, nowMillis)));
                case LifecyclePlanner.WithdrawArchiveRequest _ ->
                    commits.add(planStep(index, planner -> ArchivePlanner.planWithdrawal(planner, indexId)));
                default -> {}
            }
        }
        return commits;
    }

    private Runnable planStep(IndexMetadata index, Consumer<IndexPlanner> plan) {
        Command command = catalog.planTransaction(LifecyclePlanner.findDataStream(getMetadata(), index), plan);
        return () -> catalog.applyCommands(List.of(command));
    }

    private Runnable planExpiry(long indexId) {
        Backup backup = latestBackup;
        IndexMetadata index = getMetadata().getIndex(indexId);
        Command command = catalog.planTransaction(
                LifecyclePlanner.findDataStream(getMetadata(), index),
                planner -> ExpiryPlanner.planStep(
                        planner,
                        indexId,
                        catalog.getNowMillis(),
                        backup == null ? null : backup.evidence,
                        (_, current) -> listPositions(current)));
        return () -> {
            requirePrimaries();
            boolean isMember = listMembers().contains(index.name());
            if (catalog.applyCommands(List.of(command)).contains(false)) {
                events.add(Event.DELETION_CONFLICT);
            } else if (getMetadata().findIndex(indexId) == null) {
                checkDeletion(index, isMember, backup);
            } else if (ExpiryPlanner.isFenced(index)
                    && !ExpiryPlanner.isFenced(getMetadata().getIndex(indexId))) {
                events.add(Event.FENCE_LIFTED);
            }
        };
    }

    private void checkDeletion(IndexMetadata index, boolean isMember, @Nullable Backup backup) {
        Index content = checker.indices.get(index.indexId());
        checker.checkDeletion(
                content,
                isMember,
                catalog.getNowMillis(),
                backup == null ? null : backup.indices.get(index.indexId()),
                isArchiveDeleted(index));
        events.add(Event.DELETION);
        if (ExpiryPlanner.isFenced(index)) {
            events.add(Event.DELETION_AFTER_SNAPSHOT);
        }
        if (content.archivedLines != null) {
            events.add(Event.DELETION_AFTER_ARCHIVE);
        }
    }

    boolean isArchiveDeleted(IndexMetadata index) {
        return ArchiveRelease.ENTRIES.getValues(getMetadata()).values().stream()
                .anyMatch(release -> release.snapshotName().equals(checker.indices.get(index.indexId()).archiveName)
                        && release.deletesSnapshot());
    }

    private void commitChange(MetadataChange change) {
        commitPlan(planner -> planner.addChange(change));
    }

    private void commitPlan(Consumer<IndexPlanner> plan) {
        catalog.commitPlan(null, plan);
        catalog.startNewShards();
    }

    private static ObjectNode parseJson(String json) {
        return (ObjectNode) Templates.COMPOSABLE.parseValue(json.replace('\'', '"'));
    }
}
