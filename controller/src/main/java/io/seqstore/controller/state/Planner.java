package io.seqstore.controller.state;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.controller.allocation.PlacementRule;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Turns commands into the {@link StateChange} that the leader commits. A plan is a function of the state, the time and the
 * commands; the fields only cache one state in decoded and indexed form. Not thread-safe.
 */
public final class Planner {
    /** {@code results} has one element per command, and holds only if {@code change} takes effect. */
    public record Plan(List<CommandResult> results, StateChange change) {}

    /**
     * While a timeout runs, a plan is due at this interval. A gap of over two is a jump of the clock, or time in which no
     * node could have returned, and does not count toward an absence.
     */
    private static final long TICK_INTERVAL_MILLIS = 180_000;

    private final PlacementRule placementRule;
    private MetadataEditor editor;
    private NodeRegistry nodes;
    private ShardController shards;
    private TransactionExecutor transactions;
    private StateTable<String, Long> requestIdsByVoter;

    /** The checksum of the state that the cache holds. Empty while a plan runs, and after one has thrown. */
    private OptionalLong cachedChecksum;

    public Planner(PlacementRule placementRule) {
        this.placementRule = placementRule;
        loadState(ControllerState.EMPTY);
    }

    /**
     * Updates the cache, so that a follower's first plan after an election does not visit every shard.
     *
     * @param change the change that led to {@code state}, if it is known
     */
    public void followState(ControllerState state, @Nullable StateChange change) {
        if (isCached(state.getChecksum())) {
            editor.loadMetadata(state.getMetadata(), null);
        } else if (change != null && isCached(change.baseChecksum()) && change.checksum() == state.getChecksum()) {
            editor.loadMetadata(state.getMetadata(), change.delta());
            change.deletedRecords().forEach(key -> editor.loadRecord(key, null));
            change.changedRecords().forEach(record -> editor.loadRecord(record.key(), record.copyBytes()));
            cachedChecksum = OptionalLong.of(state.getChecksum());
        } else {
            loadState(state);
        }
    }

    /** Returns the time at which a timeout needs a plan, even without commands, or {@code Long.MAX_VALUE}. */
    public long computeNextDeadlineMillis(ControllerState state) {
        followState(state, null);
        long deadlineMillis = shards.computeNextDeadlineMillis();
        return deadlineMillis == PendingShard.NEVER
                ? deadlineMillis
                : Math.min(deadlineMillis, state.getTimeMillis() + TICK_INTERVAL_MILLIS);
    }

    /** {@code nowMillis} is the leader's clock; safety does not depend on it. */
    public Plan planChange(ControllerState state, long nowMillis, List<? extends Command> commands) {
        followState(state, null);
        cachedChecksum = OptionalLong.empty();
        boolean clockMovedBack = nowMillis < state.getTimeMillis();
        long skippedMillis = nowMillis - state.getTimeMillis() - 2 * TICK_INTERVAL_MILLIS;
        if (clockMovedBack) {
            nodes.adjustAbsences(sinceMillis -> Math.min(sinceMillis, nowMillis));
        } else if (skippedMillis > 0 && shards.computeNextDeadlineMillis() != PendingShard.NEVER) {
            nodes.adjustAbsences(sinceMillis -> sinceMillis + skippedMillis);
        }
        List<CommandResult> results = new ArrayList<>(commands.size());
        for (Command command : commands) {
            try {
                results.add(new CommandResult(applyCommand(command, nowMillis), null));
            } catch (StoreException e) {
                results.add(new CommandResult(0, e));
            }
        }
        shards.evaluateShards(nowMillis, clockMovedBack);
        List<StateRecord> present = new ArrayList<>();
        List<EntryKey> absent = new ArrayList<>();
        editor.collectAccessedRecords(present, absent);
        StateChange change = state.createChange(nowMillis, getMetadata(), editor.commitEdits(), present, absent);
        cachedChecksum = OptionalLong.of(change.checksum());
        return new Plan(results, change);
    }

    private boolean isCached(long checksum) {
        return cachedChecksum.equals(OptionalLong.of(checksum));
    }

    private void loadState(ControllerState state) {
        cachedChecksum = OptionalLong.empty();
        editor = new MetadataEditor(state.getMetadata());
        nodes = new NodeRegistry(editor);
        shards = new ShardController(editor, placementRule);
        transactions = new TransactionExecutor(editor);
        requestIdsByVoter = editor.createTable(
                ControllerState.VOTER_CHANGE_KIND,
                name -> name,
                WireReader::readLong,
                (id, writer) -> writer.writeLong(id));
        for (StateRecord record : state.getRecords()) {
            editor.loadRecord(record.key(), record.copyBytes());
        }
        cachedChecksum = OptionalLong.of(state.getChecksum());
    }

    private ClusterMetadata getMetadata() {
        return editor.getMetadata();
    }

    private long applyCommand(Command command, long timeMillis) {
        switch (command) {
            case Command.RegisterNode register -> {
                FeatureLevelPlanner.admitNode(editor, register.descriptor());
                ConvertedIndexPlanner.markReleaseMappings(editor);
                NodeMetadata previous =
                        getMetadata().findNode(register.descriptor().name());
                long incarnation = nodes.registerNode(register, timeMillis);
                DiskConfirmationPlanner.recordRegistration(editor, previous, register);
                return incarnation;
            }
            case Command.CompletePositionQuery query -> DiskConfirmationPlanner.completeQuery(editor, query);
            case Command.InitializeCluster initialize -> {
                if (getMetadata().getClusterUuid().isEmpty()) {
                    editor.setClusterUuid(initialize.clusterUuid());
                }
            }
            case Command.Tick() -> {}
            case Command.OperatorRequest request -> {
                Runnable change = () -> {
                    request.conditions().requireSatisfied(getMetadata());
                    applyCommand(request.command(), timeMillis);
                };
                if (request.requestId() == 0) {
                    change.run();
                } else {
                    transactions.executeOnce(request.requestId(), change);
                }
            }
            case Command.RecordVoterChange(String voterName, long requestId) ->
                transactions.executeOnce(requestId, () -> requestIdsByVoter.put(voterName, requestId));
            case Command.SetNodeState set -> nodes.setNodeState(set, timeMillis);
            case Command.RecordLogPosition position ->
                nodes.recordActivity(position.nodeName(), position.incarnation(), position.logPosition());
            case Command.SetDraining set -> nodes.updateNode(set.nodeName(), node -> node.withDraining(set.draining()));
            case Command.SetDiskState set ->
                nodes.updateNode(set.nodeName(), node -> node.withDiskState(set.diskState()));
            case Command.SetLinksImpaired set ->
                nodes.updateNode(set.nodeName(), node -> node.withLinksImpaired(set.linksImpaired()));
            case Command.SetCutOffFromPeers set ->
                nodes.updateNode(set.nodeName(), node -> node.withCutOffFromPeers(set.cutOff()));
            case Command.RecordFinalPosition position -> nodes.recordFinalPosition(position);
            case Command.FinalizeFeatureLevel(int level) -> FeatureLevelPlanner.finalizeLevel(editor, level);
            case Command.RemoveNode remove -> nodes.removeNode(remove.nodeName(), shards);
            case Command.Transaction transaction -> transactions.executeTransaction(transaction, timeMillis);
            case Command.ChangeInSyncSet change -> {
                change.request()
                        .inSyncCopies()
                        .forEach(copy -> nodes.recordActivity(copy.nodeName(), copy.incarnation(), 0));
                shards.changeInSyncSet(change.request());
            }
            case Command.ReportCopy(CopyReport report) -> {
                nodes.recordActivity(report.nodeName(), report.incarnation(), 0);
                shards.recordCopyReport(report);
            }
            case Command.MarkSearchReady ready -> shards.markSearchReady(ready);
            case Command.MoveCopy move -> shards.moveCopy(move);
            case Command.MovePrimary move -> shards.movePrimary(move);
            case Command.PromoteStaleCopy promote -> shards.promoteStaleCopy(promote);
            case Command.AcceptMetadataLoss accept -> {
                if (!accept.isAppliedIn(getMetadata())) {
                    editor.skipVersions(accept.getEntryKey());
                    shards.revokeAllPrimaries();
                }
            }
        }
        return 0;
    }
}
