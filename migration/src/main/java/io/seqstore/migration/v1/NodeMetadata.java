package io.seqstore.migration.v1;

import io.seqstore.common.Endpoint;
import io.seqstore.common.wire.WireReader;

/**
 * A registered node.
 *
 * @param incarnation increases with every process start, and is never reused
 * @param oldestTrustedIncarnation the last incarnation that started with a new, empty or old disk. A copy admitted under
 *     an earlier incarnation is never promoted.
 * @param stateSinceMillis controller time at which {@code state} or {@code incarnation} last changed
 * @param draining an operator asked for all copies to be moved off this node
 * @param linksImpaired the node reaches the controllers, but its links to replication peers are slow or broken
 */
public record NodeMetadata(
        NodeDescriptor descriptor,
        long incarnation,
        long oldestTrustedIncarnation,
        NodeState state,
        long stateSinceMillis,
        boolean draining,
        DiskState diskState,
        boolean linksImpaired) {
    private static final int DRAINING_FLAG = 1;
    private static final int LINKS_IMPAIRED_FLAG = 2;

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
                descriptor,
                incarnation,
                oldestTrustedIncarnation,
                newState,
                nowMillis,
                draining,
                diskState,
                linksImpaired);
    }

    public NodeMetadata withDraining(boolean newDraining) {
        return new NodeMetadata(
                descriptor,
                incarnation,
                oldestTrustedIncarnation,
                state,
                stateSinceMillis,
                newDraining,
                diskState,
                linksImpaired);
    }

    public NodeMetadata withDiskState(DiskState newDiskState) {
        return new NodeMetadata(
                descriptor,
                incarnation,
                oldestTrustedIncarnation,
                state,
                stateSinceMillis,
                draining,
                newDiskState,
                linksImpaired);
    }

    public NodeMetadata withLinksImpaired(boolean newLinksImpaired) {
        return new NodeMetadata(
                descriptor,
                incarnation,
                oldestTrustedIncarnation,
                state,
                stateSinceMillis,
                draining,
                diskState,
                newLinksImpaired);
    }

    public static NodeMetadata readFrom(WireReader reader) {
        NodeDescriptor descriptor = NodeDescriptor.readFrom(reader);
        long incarnation = reader.readVarLong();
        long oldestTrustedIncarnation = reader.readVarLong();
        NodeState state = reader.readEnum(NodeState.values());
        long stateSinceMillis = reader.readVarLong();
        int flags = reader.readByte();
        return new NodeMetadata(
                descriptor,
                incarnation,
                oldestTrustedIncarnation,
                state,
                stateSinceMillis,
                (flags & DRAINING_FLAG) != 0,
                reader.readEnum(DiskState.values()),
                (flags & LINKS_IMPAIRED_FLAG) != 0);
    }
}
