package io.seqstore.migration.v1;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Assigns incarnations, and detects empty and old disks from the log positions that nodes have reported. */
public final class NodeRegistry {
    /** {@code activeIncarnation} is the last one that is known to have recorded itself on the disk, or 0. */
    public record Registration(
            String nodeName, long processId, String diskId, long activeIncarnation, long logPosition) {
        static Registration readFrom(WireReader reader) {
            return new Registration(
                    reader.readString(),
                    reader.readLong(),
                    reader.readString(),
                    reader.readVarLong(),
                    reader.readLong());
        }
    }

    private final MetadataEditor editor;
    final Map<String, Registration> registrations = new TreeMap<>();
    long lastIncarnation;

    NodeRegistry(MetadataEditor editor) {
        this.editor = editor;
    }

    long registerNode(Command.RegisterNode command, long nowMillis) {
        String name = command.descriptor().name();
        NodeMetadata node = editor.getMetadata().findNode(name);
        Registration previous = registrations.get(name);
        long incarnation = lastIncarnation + 1;
        long oldestTrustedIncarnation = incarnation;
        if (node != null && previous != null) {
            if (previous.processId == command.processId()) {
                return node.incarnation();
            }
            TransactionExecutor.requireVersion(
                    "the incarnation of node [" + name + "]", node.incarnation(), command.previousIncarnation());
            boolean sameDisk = previous.diskId.equals(command.diskId());
            if (!sameDisk
                    && node.isReachable()
                    && !node.transportEndpoint().equals(command.descriptor().transportEndpoint())) {
                throw StoreException.ofIllegalArgument(
                        "node.name [" + name + "] is in use by the node at " + node.transportEndpoint());
            }
            // Positions alone do not suffice: an image can hold records that the disk lost, at positions used again
            // since.
            if (sameDisk
                    && command.diskIncarnation()
                            >= Math.max(node.oldestTrustedIncarnation(), previous.activeIncarnation)
                    && command.logPosition() >= previous.logPosition) {
                oldestTrustedIncarnation = node.oldestTrustedIncarnation();
            }
            if (!command.descriptor().hasDataRole()
                    && !editor.getPlacement().getShardIds(name).isEmpty()) {
                throw StoreException.ofIllegalArgument(
                        "node [" + name + "] holds shard copies: drain it before removing [data] from node.roles");
            }
        }
        lastIncarnation = incarnation;
        registrations.put(
                name,
                new Registration(
                        name,
                        command.processId(),
                        command.diskId(),
                        previous == null ? 0 : previous.activeIncarnation,
                        command.logPosition()));
        editor.putNode(new NodeMetadata(
                command.descriptor(),
                incarnation,
                oldestTrustedIncarnation,
                NodeState.LIVE,
                nowMillis,
                node != null && node.draining(),
                DiskState.NORMAL,
                false));
        resetCopies(name, oldestTrustedIncarnation == incarnation);
        return incarnation;
    }

    /** After a restart, the copy's next report decides whether it is usable. */
    private void resetCopies(String nodeName, boolean diskReplaced) {
        for (ShardId shardId : List.copyOf(editor.getPlacement().getShardIds(nodeName))) {
            ShardMetadata shard = editor.getMetadata().getShard(shardId);
            AssignedCopy copy = requireNonNull(shard.findAssignedCopy(nodeName)).withFailed(false);
            editor.putShard(shard.withAssignedCopy(
                    copy.withSyncState(copy.outOfSyncSinceMillis(), diskReplaced || copy.mayHaveMissedWrites())
                            .withMayBeEmpty(diskReplaced || copy.mayBeEmpty())));
        }
    }

    void setNodeState(Command.SetNodeState command, long nowMillis) {
        NodeMetadata node = editor.getMetadata().findNode(command.nodeName());
        if (node != null && node.incarnation() == command.incarnation() && node.state() != command.state()) {
            editor.putNode(node.withState(command.state(), nowMillis));
        }
    }

    /** Restarts the absences that begin after {@code nowMillis}, so that a clock that moved back delays no rebuild. */
    void clampStateTimes(long nowMillis) {
        for (NodeMetadata node : editor.getMetadata().getNodes()) {
            if (!node.isReachable() && node.stateSinceMillis() > nowMillis) {
                editor.putNode(node.withState(node.state(), nowMillis));
            }
        }
    }

    /** Records that {@code incarnation} has sent a message, and that its log is durable through {@code logPosition}. */
    void recordActivity(String nodeName, long incarnation, long logPosition) {
        NodeMetadata node = editor.getMetadata().findNode(nodeName);
        if (node != null && node.incarnation() == incarnation) {
            registrations.computeIfPresent(
                    nodeName,
                    (name, previous) -> new Registration(
                            name,
                            previous.processId,
                            previous.diskId,
                            incarnation,
                            Math.max(previous.logPosition, logPosition)));
        }
    }

    void updateNode(String nodeName, UnaryOperator<NodeMetadata> update) {
        editor.putNode(update.apply(editor.getMetadata().getNode(nodeName)));
    }

    void removeNode(String nodeName) {
        ClusterMetadata metadata = editor.getMetadata();
        NodeMetadata node = metadata.findNode(nodeName);
        if (node == null) {
            return;
        }
        if (node.isReachable()) {
            throw StoreException.ofIllegalArgument(
                    "node [" + nodeName + "] is running: drain and stop it before removing it");
        }
        List<ShardMetadata> shards = editor.getPlacement().getShardIds(nodeName).stream()
                .map(metadata::getShard)
                .toList();
        for (ShardMetadata shard : shards) {
            if (shard.findInSyncCopy(nodeName) != null
                    || (shard.primaryTerm() > 0 && !metadata.hasStartedPrimary(shard))) {
                throw StoreException.ofIllegalArgument(
                        "node [" + nodeName + "] may hold the last copy of " + metadata.describeShard(shard.shardId()));
            }
        }
        shards.forEach(shard -> editor.putShard(CopyPlanner.unassignCopy(shard, nodeName)));
        registrations.remove(nodeName);
        editor.deleteNode(nodeName);
    }

    void skipIncarnations() {
        lastIncarnation += Command.AcceptMetadataLoss.SKIPPED_COUNT;
    }

    void readState(WireReader reader) {
        lastIncarnation = reader.readVarLong();
        reader.readList(Registration::readFrom)
                .forEach(registration -> registrations.put(registration.nodeName, registration));
    }
}
