package io.seqstore.controller.state;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The controller's replicated state. It uses no threads, clocks, sockets or files: equal log entries give equal state,
 * with or without a snapshot in between. Not thread-safe.
 */
public final class ControllerStateMachine {
    /**
     * The outcome of one log entry.
     *
     * @param results one per command
     * @param delta null if the published metadata did not change
     */
    public record Outcome(
            List<CommandResult> results, @Nullable MetadataDelta delta) {}

    private final MetadataEditor editor;
    private final NodeRegistry nodes;
    private final ShardController shards;
    private final TransactionExecutor transactions;
    private long timeMillis;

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

    /** Returns the time of the last log entry. */
    public long getTimeMillis() {
        return timeMillis;
    }

    /** Returns the time at which a timeout needs a log entry, even an empty one, or {@code Long.MAX_VALUE}. */
    public long computeNextDeadlineMillis() {
        return shards.computeNextDeadlineMillis();
    }

    /** Applies one log entry. {@code nowMillis} is the leader's clock; safety does not depend on it. */
    public Outcome applyCommands(long nowMillis, List<? extends Command> commands) {
        boolean clockMovedBack = nowMillis < timeMillis;
        timeMillis = nowMillis;
        if (clockMovedBack) {
            nodes.clampStateTimes(nowMillis);
        }
        List<CommandResult> results = new ArrayList<>(commands.size());
        for (Command command : commands) {
            try {
                results.add(new CommandResult(applyCommand(command), null));
            } catch (StoreException e) {
                results.add(new CommandResult(0, e));
            }
        }
        shards.evaluateShards(nowMillis, clockMovedBack);
        return new Outcome(results, editor.commitEdits());
    }

    public void writeSnapshot(WireWriter writer) {
        getMetadata().computeDeltaFrom(ClusterMetadata.EMPTY).writeTo(writer);
        writer.writeLong(timeMillis);
        nodes.writeState(writer);
        shards.writeState(writer);
        transactions.writeState(writer);
    }

    public static ControllerStateMachine readSnapshot(WireReader reader) {
        var stateMachine = new ControllerStateMachine(ClusterMetadata.EMPTY.applyDelta(MetadataDelta.readFrom(reader)));
        stateMachine.timeMillis = reader.readLong();
        stateMachine.nodes.readState(reader);
        stateMachine.shards.readState(reader);
        stateMachine.transactions.readState(reader);
        return stateMachine;
    }

    private long applyCommand(Command command) {
        switch (command) {
            case Command.RegisterNode register -> {
                return nodes.registerNode(register, timeMillis);
            }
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
        return 0;
    }
}
