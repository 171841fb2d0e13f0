package io.seqstore.controller.state;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/** Assigns incarnations, and detects empty and old disks from the log positions that nodes have reported. */
final class NodeRegistry {
    /**
     * What the next registration of a node is compared with.
     *
     * @param activeIncarnation the last one that is known to have recorded itself on the disk, or 0
     * @param positionFinal the latest incarnation acknowledged nothing beyond {@code logPosition}
     * @param formerDisks the replaced disks that still hold a candidate
     */
    record Registration(
            String nodeName,
            long processId,
            String diskId,
            long activeIncarnation,
            long logPosition,
            boolean positionFinal,
            List<FormerDisk> formerDisks) {
        static Registration readFrom(WireReader reader) {
            return new Registration(
                    reader.readString(),
                    reader.readLong(),
                    reader.readString(),
                    reader.readVarLong(),
                    reader.readLong(),
                    reader.readBoolean(),
                    reader.hasRemaining() ? reader.readList(FormerDisk::readFrom) : List.of());
        }

        void writeTo(WireWriter writer) {
            writer.writeString(nodeName)
                    .writeLong(processId)
                    .writeString(diskId)
                    .writeVarLong(activeIncarnation)
                    .writeLong(logPosition)
                    .writeBoolean(positionFinal);
            if (!formerDisks.isEmpty()) {
                writer.writeCollection(formerDisks, FormerDisk::writeTo);
            }
        }
    }

    static final String TABLE_KIND = "registration";

    private final MetadataEditor editor;
    private final StateTable<String, Registration> registrations;

    NodeRegistry(MetadataEditor editor) {
        this.editor = editor;
        registrations = editor.createTable(TABLE_KIND, name -> name, Registration::readFrom, Registration::writeTo);
    }

    long registerNode(Command.RegisterNode command, long nowMillis) {
        String name = command.descriptor().name();
        NodeMetadata node = editor.getMetadata().findNode(name);
        Registration previous = registrations.get(name);
        long incarnation = editor.getLastId(IdSequence.INCARNATION) + 1;
        long oldestTrustedIncarnation = incarnation;
        long oldestProvenIncarnation = incarnation;
        List<FormerDisk> formerDisks = new ArrayList<>();
        FormerDisk returnedDisk = null;
        if (node != null && previous != null) {
            if (previous.processId == command.processId()) {
                return node.incarnation();
            }
            TransactionExecutor.requireVersion(
                    "the incarnation of node [" + name + "]", node.incarnation(), command.previousIncarnation());
            boolean sameDisk = previous.diskId.equals(command.diskId());
            // A copy of the directory has the same diskId.
            if (node.isReachable()
                    && !node.transportEndpoint().equals(command.descriptor().transportEndpoint())) {
                throw StoreException.ofIllegalArgument(
                        "node.name [" + name + "] is in use by the node at " + node.transportEndpoint());
            }
            // Positions alone do not suffice: an image can hold records that the disk lost, at positions used again
            // since.
            long minDiskIncarnation = Math.max(node.oldestTrustedIncarnation(), previous.activeIncarnation);
            if (sameDisk
                    && command.diskIncarnation() >= minDiskIncarnation
                    && command.logPosition() >= previous.logPosition) {
                oldestTrustedIncarnation = node.oldestTrustedIncarnation();
                boolean positionFinal =
                        previous.positionFinal || command.unstartedProcessIds().contains(previous.processId);
                oldestProvenIncarnation = positionFinal ? node.oldestProvenIncarnation() : incarnation;
            } else {
                returnedDisk = previous.formerDisks.stream()
                        .filter(disk -> disk.matchesRegistration(command))
                        .findFirst()
                        .orElse(null);
            }
            formerDisks.addAll(previous.formerDisks);
            if (oldestTrustedIncarnation == incarnation) {
                formerDisks.add(new FormerDisk(
                        previous.diskId,
                        minDiskIncarnation,
                        node.incarnation(),
                        previous.logPosition,
                        node.oldestTrustedIncarnation(),
                        node.incarnation()));
            }
            if (!command.descriptor().hasDataRole()
                    && !editor.getPlacement().getShardIds(name).isEmpty()) {
                throw StoreException.ofIllegalArgument(
                        "node [" + name + "] holds shard copies: drain it before removing [data] from node.roles");
            }
            if (!sameDisk
                    && !previous.positionFinal
                    && !node.transportEndpoint().equals(command.descriptor().transportEndpoint())) {
                RemovedNodes.recordRemoval(editor, name);
            }
        }
        if (returnedDisk != null) {
            // Only incarnations from a lower bound on are trusted. An unused one puts this disk's copies above those of
            // the other.
            restoreCandidates(name, returnedDisk, editor.allocateIds(IdSequence.INCARNATION, 1));
            // The process may end before it has recorded its incarnation on the disk.
            formerDisks.add(returnedDisk.withCandidateIncarnation(incarnation));
            oldestProvenIncarnation = ++incarnation;
        }
        editor.allocateIds(IdSequence.INCARNATION, 1);
        registrations.put(
                name,
                new Registration(
                        name,
                        command.processId(),
                        command.diskId(),
                        previous == null ? 0 : previous.activeIncarnation,
                        command.logPosition(),
                        false,
                        formerDisks.stream()
                                .filter(disk -> holdsCandidate(name, disk))
                                .toList()));
        editor.putNode(new NodeMetadata(
                command.descriptor(),
                incarnation,
                oldestTrustedIncarnation,
                oldestProvenIncarnation,
                NodeState.LIVE,
                nowMillis,
                node != null && node.draining(),
                // A restart frees no space, and the next report may follow the admission of the node's copies.
                node != null
                                && oldestTrustedIncarnation == node.oldestTrustedIncarnation()
                                && node.diskState() != DiskState.FAILED
                        ? node.diskState()
                        : DiskState.NORMAL,
                false));
        resetCopies(name, oldestTrustedIncarnation == incarnation || returnedDisk != null);
        return incarnation;
    }

    private boolean holdsCandidate(String nodeName, FormerDisk disk) {
        return editor.getPlacement().getShardIds(nodeName).stream()
                .anyMatch(shardId ->
                        disk.holdsCopy(editor.getMetadata().getShard(shardId).findCandidate(nodeName)));
    }

    /** Gives {@code incarnation} to the node's candidates on {@code disk}. No write was acknowledged without them. */
    private void restoreCandidates(String nodeName, FormerDisk disk, long incarnation) {
        for (ShardId shardId : List.copyOf(editor.getPlacement().getShardIds(nodeName))) {
            ShardMetadata shard = editor.getMetadata().getShard(shardId);
            if (disk.holdsCopy(shard.findCandidate(nodeName))) {
                UnaryOperator<InSyncCopy> restore = copy ->
                        copy.nodeName().equals(nodeName) ? new InSyncCopy(copy.copyId(), nodeName, incarnation) : copy;
                editor.putShard(shard.withCandidates(
                        shard.inSyncCopies().stream().map(restore).toList(),
                        shard.eligibleCopies().stream().map(restore).toList()));
            }
        }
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

    /** Maps the time at which each absence of a node or copy began, after a jump of the clock. */
    void adjustAbsences(LongUnaryOperator adjustment) {
        for (NodeMetadata node : editor.getMetadata().getNodes()) {
            long sinceMillis = adjustment.applyAsLong(node.stateSinceMillis());
            if (!node.isReachable() && sinceMillis != node.stateSinceMillis()) {
                editor.putNode(node.withState(node.state(), sinceMillis));
            }
        }
        for (ShardMetadata shard : editor.getMetadata().getShards()) {
            ShardMetadata updated = shard;
            for (AssignedCopy copy : shard.assignedCopies()) {
                if (copy.outOfSyncSinceMillis() != 0) {
                    updated = updated.withAssignedCopy(copy.withSyncState(
                            adjustment.applyAsLong(copy.outOfSyncSinceMillis()), copy.mayHaveMissedWrites()));
                }
            }
            if (!updated.equals(shard)) {
                editor.putShard(updated);
            }
        }
    }

    /** Records that {@code incarnation} has sent a message, and that its log is durable through {@code logPosition}. */
    void recordActivity(String nodeName, long incarnation, long logPosition) {
        recordPosition(nodeName, incarnation, logPosition, false);
    }

    void recordFinalPosition(Command.RecordFinalPosition command) {
        Registration registration = registrations.get(command.nodeName());
        if (registration != null && registration.diskId.equals(command.diskId())) {
            recordPosition(command.nodeName(), command.incarnation(), command.logPosition(), true);
        }
    }

    private void recordPosition(String nodeName, long incarnation, long logPosition, boolean positionFinal) {
        NodeMetadata node = editor.getMetadata().findNode(nodeName);
        if (node != null && node.incarnation() == incarnation) {
            registrations.computeIfPresent(
                    nodeName,
                    (name, previous) -> new Registration(
                            name,
                            previous.processId,
                            previous.diskId,
                            incarnation,
                            Math.max(previous.logPosition, logPosition),
                            previous.positionFinal || positionFinal,
                            previous.formerDisks));
        }
    }

    void updateNode(String nodeName, UnaryOperator<NodeMetadata> update) {
        editor.putNode(update.apply(editor.getMetadata().getNode(nodeName)));
    }

    void removeNode(String nodeName, ShardController shards) {
        NodeMetadata node = editor.getMetadata().findNode(nodeName);
        if (node == null) {
            return;
        }
        if (node.isReachable()) {
            throw StoreException.ofIllegalArgument(
                    "node [" + nodeName + "] is running: drain and stop it before removing it");
        }
        if (shards.unassignLostNode(nodeName)) {
            Registration registration = registrations.get(nodeName);
            if (registration == null || !registration.positionFinal) {
                RemovedNodes.recordRemoval(editor, nodeName);
            }
            registrations.remove(nodeName);
            editor.deleteNode(nodeName);
        }
    }

    void importRegistration(Registration registration) {
        registrations.put(registration.nodeName, registration);
    }
}
