package io.seqstore.common.metadata;

import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * A registered node.
 *
 * @param incarnation increases with every process start, and is never reused
 * @param oldestTrustedIncarnation the last incarnation that started with a new, empty or old disk. A copy admitted under
 *     an earlier incarnation is never promoted.
 * @param oldestProvenIncarnation the last incarnation that started without evidence that its disk holds everything that
 *     the previous one acknowledged. A copy admitted under an earlier incarnation is not promoted alone.
 * @param stateSinceMillis controller time at which {@code state} or {@code incarnation} last changed
 * @param draining an operator asked for all copies to be moved off this node
 * @param linksImpaired the node reaches the controllers, but its links to replication peers are slow or broken
 * @param cutOffFromPeers the node reaches the controllers, but a ready node reaches it neither directly nor through a relay. From
 *     feature level 4.
 */
public record NodeMetadata(
        NodeDescriptor descriptor,
        long incarnation,
        long oldestTrustedIncarnation,
        long oldestProvenIncarnation,
        NodeState state,
        long stateSinceMillis,
        boolean draining,
        DiskState diskState,
        boolean linksImpaired,
        DiskConfirmation diskConfirmation,
        boolean cutOffFromPeers) {
    private static final int DRAINING_FLAG = 1;
    private static final int LINKS_IMPAIRED_FLAG = 2;
    private static final int CUT_OFF_FLAG = 4;

    public NodeMetadata(
            NodeDescriptor descriptor,
            long incarnation,
            long oldestTrustedIncarnation,
            long oldestProvenIncarnation,
            NodeState state,
            long stateSinceMillis,
            boolean draining,
            DiskState diskState,
            boolean linksImpaired) {
        this(
                descriptor,
                incarnation,
                oldestTrustedIncarnation,
                oldestProvenIncarnation,
                state,
                stateSinceMillis,
                draining,
                diskState,
                linksImpaired,
                DiskConfirmation.COMPLETE,
                false);
    }

    public String name() {
        return descriptor.name();
    }

    public String rack() {
        return descriptor.rack();
    }

    public Endpoint transportEndpoint() {
        return descriptor.transportEndpoint();
    }

    public NodeAddress getAddress() {
        return new NodeAddress(descriptor.name(), descriptor.transportEndpoint());
    }

    public boolean isLive() {
        return state == NodeState.LIVE;
    }

    /** Returns whether the node is live or stopping. */
    public boolean isReachable() {
        return state != NodeState.ABSENT;
    }

    /** Returns whether a copy on this node cannot catch up, although the node may be live. */
    public boolean isImpaired() {
        return linksImpaired || diskState == DiskState.FAILED;
    }

    public boolean isAtFloodStage() {
        return diskState == DiskState.AT_FLOOD_STAGE;
    }

    public NodeMetadata withState(NodeState newState, long nowMillis) {
        return new NodeMetadata(
                descriptor,
                incarnation,
                oldestTrustedIncarnation,
                oldestProvenIncarnation,
                newState,
                nowMillis,
                draining,
                diskState,
                linksImpaired,
                diskConfirmation,
                cutOffFromPeers);
    }

    public NodeMetadata withDraining(boolean newDraining) {
        return new NodeMetadata(
                descriptor,
                incarnation,
                oldestTrustedIncarnation,
                oldestProvenIncarnation,
                state,
                stateSinceMillis,
                newDraining,
                diskState,
                linksImpaired,
                diskConfirmation,
                cutOffFromPeers);
    }

    public NodeMetadata withDiskState(DiskState newDiskState) {
        return new NodeMetadata(
                descriptor,
                incarnation,
                oldestTrustedIncarnation,
                oldestProvenIncarnation,
                state,
                stateSinceMillis,
                draining,
                newDiskState,
                linksImpaired,
                diskConfirmation,
                cutOffFromPeers);
    }

    public NodeMetadata withLinksImpaired(boolean newLinksImpaired) {
        return new NodeMetadata(
                descriptor,
                incarnation,
                oldestTrustedIncarnation,
                oldestProvenIncarnation,
                state,
                stateSinceMillis,
                draining,
                diskState,
                newLinksImpaired,
                diskConfirmation,
                cutOffFromPeers);
    }

    public NodeMetadata withCutOffFromPeers(boolean newCutOffFromPeers) {
        return new NodeMetadata(
                descriptor,
                incarnation,
                oldestTrustedIncarnation,
                oldestProvenIncarnation,
                state,
                stateSinceMillis,
                draining,
                diskState,
                linksImpaired,
                diskConfirmation,
                newCutOffFromPeers);
    }

    public NodeMetadata withDiskConfirmation(DiskConfirmation newConfirmation) {
        return new NodeMetadata(
                descriptor,
                incarnation,
                oldestTrustedIncarnation,
                oldestProvenIncarnation,
                state,
                stateSinceMillis,
                draining,
                diskState,
                linksImpaired,
                newConfirmation,
                cutOffFromPeers);
    }

    public static NodeMetadata readFrom(WireReader reader) {
        return reader.readRecord(NodeMetadata::readFields);
    }

    private static NodeMetadata readFields(WireReader reader) {
        NodeDescriptor descriptor = NodeDescriptor.readFrom(reader);
        long incarnation = reader.readVarLong();
        long oldestTrustedIncarnation = reader.readVarLong();
        long oldestProvenIncarnation = reader.readVarLong();
        NodeState state = reader.readEnum(NodeState.values());
        long stateSinceMillis = reader.readVarLong();
        int flags = reader.readByte();
        return new NodeMetadata(
                descriptor,
                incarnation,
                oldestTrustedIncarnation,
                oldestProvenIncarnation,
                state,
                stateSinceMillis,
                (flags & DRAINING_FLAG) != 0,
                reader.readEnum(DiskState.values()),
                (flags & LINKS_IMPAIRED_FLAG) != 0,
                reader.hasRemaining()
                        ? new DiskConfirmation(reader.readVarLong(), reader.readBoolean())
                        : DiskConfirmation.COMPLETE,
                (flags & CUT_OFF_FLAG) != 0);
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        descriptor.writeTo(writer);
        writer.writeVarLong(incarnation)
                .writeVarLong(oldestTrustedIncarnation)
                .writeVarLong(oldestProvenIncarnation)
                .writeEnum(state);
        writer.writeVarLong(stateSinceMillis)
                .writeByte((draining ? DRAINING_FLAG : 0)
                        | (linksImpaired ? LINKS_IMPAIRED_FLAG : 0)
                        | (cutOffFromPeers ? CUT_OFF_FLAG : 0))
                .writeEnum(diskState);
        if (!diskConfirmation.equals(DiskConfirmation.COMPLETE)) {
            writer.writeVarLong(diskConfirmation.oldestIncarnation()).writeBoolean(diskConfirmation.pending());
        }
    }
}
