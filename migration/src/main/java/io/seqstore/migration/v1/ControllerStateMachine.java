package io.seqstore.migration.v1;

import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The controller's replicated state. It uses no threads, clocks, sockets or files: equal log entries give equal state,
 * with or without a snapshot in between. Not thread-safe.
 */
public final class ControllerStateMachine {
    final MetadataEditor editor;
    final NodeRegistry nodes;
    final ShardController shards;
    final TransactionExecutor transactions;
    long timeMillis;

    public ControllerStateMachine() {
        this(ClusterMetadata.EMPTY);
    }

    private ControllerStateMachine(ClusterMetadata metadata) {
        editor = new MetadataEditor(metadata);
        nodes = new NodeRegistry(editor);
        shards = new ShardController(editor);
        transactions = new TransactionExecutor(editor);
    }

    public ClusterMetadata getMetadata() {
        return editor.getMetadata();
    }

    /** Applies one log entry, and returns null if the published metadata did not change. */
    public @Nullable MetadataDelta applyCommands(long nowMillis, List<? extends Command> commands) {
        boolean clockMovedBack = nowMillis < timeMillis;
        timeMillis = nowMillis;
        if (clockMovedBack) {
            nodes.clampStateTimes(nowMillis);
        }
        for (Command command : commands) {
            try {
                applyCommand(command);
            } catch (StoreException _) {
                // The submitter received this refusal. The other commands of the entry still apply.
            }
        }
        shards.evaluateShards(nowMillis, clockMovedBack);
        return editor.commitEdits();
    }

    public static ControllerStateMachine readSnapshot(WireReader reader) {
        var stateMachine = new ControllerStateMachine(ClusterMetadata.EMPTY.applyDelta(MetadataDelta.readFrom(reader)));
        stateMachine.timeMillis = reader.readLong();
        stateMachine.nodes.readState(reader);
        stateMachine.shards.readState(reader);
        stateMachine.transactions.readState(reader);
        return stateMachine;
    }

    private void applyCommand(Command command) {
        switch (command) {
            case Command.RegisterNode register -> nodes.registerNode(register, timeMillis);
            case Command.InitializeCluster initialize -> {
                if (getMetadata().getClusterUuid().isEmpty()) {
                    editor.setClusterUuid(initialize.clusterUuid());
                }
            }
            case Command.Tick() -> {}
            case Command.SetNodeState set -> nodes.setNodeState(set, timeMillis);
            case Command.RecordLogPosition position ->
                nodes.recordActivity(position.nodeName(), position.incarnation(), position.logPosition());
            case Command.SetDraining set -> nodes.updateNode(set.nodeName(), node -> node.withDraining(set.draining()));
            case Command.SetDiskState set ->
                nodes.updateNode(set.nodeName(), node -> node.withDiskState(set.diskState()));
            case Command.SetLinksImpaired set ->
                nodes.updateNode(set.nodeName(), node -> node.withLinksImpaired(set.linksImpaired()));
            case Command.RemoveNode remove -> nodes.removeNode(remove.nodeName());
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
            case Command.MoveCopy move -> shards.moveCopy(move);
            case Command.MovePrimary move -> shards.movePrimary(move);
            case Command.PromoteStaleCopy promote -> shards.promoteStaleCopy(promote);
            case Command.AcceptMetadataLoss accept -> {
                if (!accept.isAppliedIn(getMetadata())) {
                    editor.skipVersions(accept.getEntryKey());
                    nodes.skipIncarnations();
                    transactions.skipIndexIds();
                    shards.revokeAllPrimaries();
                }
            }
        }
    }
}
