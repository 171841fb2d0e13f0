package io.seqstore.migration.v1;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What the Raft log determines. A log entry is a format version, a time and a list of commands. Not thread-safe. */
public final class ReplicatedState {
    private static final int ENTRY_FORMAT_VERSION = 1;

    private final ControllerStateMachine stateMachine;
    private final List<Integer> snapshotChecksums;
    private int versionChecksum;

    public ReplicatedState() {
        stateMachine = new ControllerStateMachine();
        snapshotChecksums = List.of(0);
    }

    public ReplicatedState(WireReader snapshot) {
        stateMachine = ControllerStateMachine.readSnapshot(snapshot);
        snapshot.readVarLong(); // The version of the last checksum, which is that of the metadata.
        snapshotChecksums = snapshot.readList(WireReader::readInt);
        versionChecksum = snapshotChecksums.getLast();
    }

    /** Returns null if the published metadata did not change. */
    public @Nullable MetadataDelta applyEntry(byte[] bytes) {
        WireReader reader = new WireReader(bytes);
        int formatVersion = reader.readByte();
        if (formatVersion != ENTRY_FORMAT_VERSION) {
            throw new CorruptDataException(
                    "a log entry has formatVersion=" + formatVersion + ", expected " + ENTRY_FORMAT_VERSION);
        }
        MetadataDelta delta = stateMachine.applyCommands(reader.readLong(), reader.readList(Command::readFrom));
        if (delta != null) {
            versionChecksum = 31 * versionChecksum + Checksums.computeCrc32c(bytes, 0, bytes.length);
        }
        return delta;
    }

    /** Returns the whole metadata, as the delta from version 0. */
    public MetadataDelta exportMetadata() {
        return stateMachine.getMetadata().computeDeltaFromEmpty();
    }

    /** Returns the checksums that nodes have witnessed for the consecutive versions up to that of the snapshot. */
    public List<Integer> getSnapshotChecksums() {
        return snapshotChecksums;
    }

    public int getVersionChecksum() {
        return versionChecksum;
    }

    public long getTimeMillis() {
        return stateMachine.timeMillis;
    }

    public long getLastIncarnation() {
        return stateMachine.nodes.lastIncarnation;
    }

    public long getLastCopyId() {
        return stateMachine.shards.copyPlanner.lastCopyId;
    }

    public long getLastIndexId() {
        return stateMachine.transactions.lastIndexId;
    }

    public Collection<NodeRegistry.Registration> getRegistrations() {
        return stateMachine.nodes.registrations.values();
    }

    /** Visits each shard that waits for something, and passes whether it has lost metadata since its last promotion. */
    public void visitPendingShards(BiConsumer<ShardId, Boolean> visitor) {
        stateMachine.shards.pendingShards.forEach((shardId, pending) -> visitor.accept(shardId, pending.metadataLost));
    }
}
