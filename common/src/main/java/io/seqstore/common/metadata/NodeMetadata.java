package io.seqstore.common.metadata;

import io.seqstore.common.Endpoint;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * A registered node.
 *
 * @param incarnation increases with every process start, and is never reused
 * @param oldestTrustedIncarnation the last incarnation that started with a new, empty or old disk. A copy admitted under
 *     an earlier incarnation is never promoted.
 * @param stateSinceMillis controller time at which {@code state} or {@code incarnation} last changed
 * @param draining an operator asked for all copies to be moved off this node
 */
public record NodeMetadata(
        NodeDescriptor descriptor,
        long incarnation,
        long oldestTrustedIncarnation,
        NodeState state,
        long stateSinceMillis,
        boolean draining,
        DiskState diskState) {
    public String name() {
        return descriptor.name();
    }

    public String rack() {
        return descriptor.rack();
    }

    public Endpoint transportEndpoint() {
        return descriptor.transportEndpoint();
    }

    public boolean isLive() {
        return state == NodeState.LIVE;
    }

    /** Returns whether the node is live or stopping. */
    public boolean isReachable() {
        return state != NodeState.ABSENT;
    }

    public NodeMetadata withState(NodeState newState, long nowMillis) {
        return new NodeMetadata(
                descriptor, incarnation, oldestTrustedIncarnation, newState, nowMillis, draining, diskState);
    }

    public NodeMetadata withDraining(boolean newDraining) {
        return new NodeMetadata(
                descriptor, incarnation, oldestTrustedIncarnation, state, stateSinceMillis, newDraining, diskState);
    }

    public NodeMetadata withDiskState(DiskState newDiskState) {
        return new NodeMetadata(
                descriptor, incarnation, oldestTrustedIncarnation, state, stateSinceMillis, draining, newDiskState);
    }

    public static NodeMetadata readFrom(WireReader reader) {
        return new NodeMetadata(
                NodeDescriptor.readFrom(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readEnum(NodeState.values()),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readEnum(DiskState.values()));
    }

    public void writeTo(WireWriter writer) {
        descriptor.writeTo(writer);
        writer.writeVarLong(incarnation).writeVarLong(oldestTrustedIncarnation).writeEnum(state);
        writer.writeVarLong(stateSinceMillis).writeBoolean(draining).writeEnum(diskState);
    }
}
