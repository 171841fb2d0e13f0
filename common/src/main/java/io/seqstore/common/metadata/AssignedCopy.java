package io.seqstore.common.metadata;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * A copy that a node must keep. A node holds at most one copy of a shard, and deletes it once it is no longer assigned.
 *
 * @param copyId positive and unique in the cluster
 * @param replacedCopyId the copy that retires once this one is in sync, or 0
 * @param retiring the primary must remove this copy from the in-sync set, after which it is unassigned
 * @param failed the copy is in the in-sync set but reported itself unusable. Its removal or a restart clears the flag.
 * @param outOfSyncSinceMillis controller time at which the copy left the in-sync set or was assigned; 0 while in sync
 * @param mayHaveMissedWrites the shard was writable at some time since the copy left the in-sync set, or the
 *     copy is new, has failed or is on a replaced disk
 */
public record AssignedCopy(
        long copyId,
        String nodeName,
        long replacedCopyId,
        boolean retiring,
        boolean failed,
        long outOfSyncSinceMillis,
        boolean mayHaveMissedWrites) {
    /** Returns an assignment with no flag set. */
    public static AssignedCopy of(long copyId, String nodeName) {
        return new AssignedCopy(copyId, nodeName, 0, false, false, 0, false);
    }

    public AssignedCopy withReplacedCopyId(long newReplacedCopyId) {
        return new AssignedCopy(
                copyId, nodeName, newReplacedCopyId, retiring, failed, outOfSyncSinceMillis, mayHaveMissedWrites);
    }

    public AssignedCopy withRetiring(boolean newRetiring) {
        return new AssignedCopy(
                copyId, nodeName, replacedCopyId, newRetiring, failed, outOfSyncSinceMillis, mayHaveMissedWrites);
    }

    public AssignedCopy withFailed(boolean newFailed) {
        return new AssignedCopy(
                copyId, nodeName, replacedCopyId, retiring, newFailed, outOfSyncSinceMillis, mayHaveMissedWrites);
    }

    public AssignedCopy withSyncState(long newOutOfSyncSinceMillis, boolean newMayHaveMissedWrites) {
        return new AssignedCopy(
                copyId, nodeName, replacedCopyId, retiring, failed, newOutOfSyncSinceMillis, newMayHaveMissedWrites);
    }

    public static AssignedCopy readFrom(WireReader reader) {
        return new AssignedCopy(
                reader.readVarLong(),
                reader.readString().intern(),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readVarLong(),
                reader.readBoolean());
    }

    public void writeTo(WireWriter writer) {
        writer.writeVarLong(copyId).writeString(nodeName).writeVarLong(replacedCopyId);
        writer.writeBoolean(retiring).writeBoolean(failed);
        writer.writeVarLong(outOfSyncSinceMillis).writeBoolean(mayHaveMissedWrites);
    }
}
