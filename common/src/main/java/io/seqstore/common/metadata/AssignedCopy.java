package io.seqstore.common.metadata;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * A copy that a node must keep. A node holds at most one copy of a shard, and detaches it once it is no longer assigned.
 *
 * @param copyId positive and unique in the cluster
 * @param replacedCopyId the copy that retires once this one is in sync, or 0
 * @param retiring the primary must remove this copy from the in-sync set, after which it is unassigned
 * @param failed the copy is a candidate that reported itself unusable, or its node cannot rebuild it. Its removal from the in-sync
 *     set, its admission or a restart clears the flag.
 * @param outOfSyncSinceMillis controller time at which the copy left the in-sync set or was assigned; 0 while in sync
 * @param mayHaveMissedWrites the shard was writable at some time since the copy left the in-sync set, or the
 *     copy is new, has failed or is on a replaced disk. It is set on a usable candidate only after a loss of metadata.
 * @param mayBeEmpty the copy has not been in sync since it was assigned or since its disk was replaced
 * @param extra the copy substitutes for an absent one or has been moved, and is the first to go when the absent copies return
 * @param indexBehind the copy is new, restarted or was out of sync, and its node has not reported since that its search index
 *     has caught up. Searches are correct either way. It is set only from feature level 3.
 */
public record AssignedCopy(
        long copyId,
        String nodeName,
        long replacedCopyId,
        boolean retiring,
        boolean failed,
        long outOfSyncSinceMillis,
        boolean mayHaveMissedWrites,
        boolean mayBeEmpty,
        boolean extra,
        boolean indexBehind) {
    private static final int MISSED_WRITES_FLAG = 1;
    private static final int EMPTY_FLAG = 2;
    private static final int EXTRA_FLAG = 4;
    private static final int INDEX_BEHIND_FLAG = 8;

    /** Returns the assignment of a copy that has never been in sync. */
    public static AssignedCopy of(long copyId, String nodeName) {
        return new AssignedCopy(copyId, nodeName, 0, false, false, 0, false, true, false, false);
    }

    public AssignedCopy withReplacedCopyId(long newReplacedCopyId) {
        return new AssignedCopy(
                copyId,
                nodeName,
                newReplacedCopyId,
                retiring,
                failed,
                outOfSyncSinceMillis,
                mayHaveMissedWrites,
                mayBeEmpty,
                extra,
                indexBehind);
    }

    public AssignedCopy withRetiring(boolean newRetiring) {
        return new AssignedCopy(
                copyId,
                nodeName,
                replacedCopyId,
                newRetiring,
                failed,
                outOfSyncSinceMillis,
                mayHaveMissedWrites,
                mayBeEmpty,
                extra,
                indexBehind);
    }

    public AssignedCopy withFailed(boolean newFailed) {
        return new AssignedCopy(
                copyId,
                nodeName,
                replacedCopyId,
                retiring,
                newFailed,
                outOfSyncSinceMillis,
                mayHaveMissedWrites,
                mayBeEmpty,
                extra,
                indexBehind);
    }

    public AssignedCopy withSyncState(long newOutOfSyncSinceMillis, boolean newMayHaveMissedWrites) {
        return new AssignedCopy(
                copyId,
                nodeName,
                replacedCopyId,
                retiring,
                failed,
                newOutOfSyncSinceMillis,
                newMayHaveMissedWrites,
                mayBeEmpty,
                extra,
                indexBehind);
    }

    public AssignedCopy withMayBeEmpty(boolean newMayBeEmpty) {
        return new AssignedCopy(
                copyId,
                nodeName,
                replacedCopyId,
                retiring,
                failed,
                outOfSyncSinceMillis,
                mayHaveMissedWrites,
                newMayBeEmpty,
                extra,
                indexBehind);
    }

    public AssignedCopy withExtra(boolean newExtra) {
        return new AssignedCopy(
                copyId,
                nodeName,
                replacedCopyId,
                retiring,
                failed,
                outOfSyncSinceMillis,
                mayHaveMissedWrites,
                mayBeEmpty,
                newExtra,
                indexBehind);
    }

    public AssignedCopy withIndexBehind(boolean newIndexBehind) {
        return new AssignedCopy(
                copyId,
                nodeName,
                replacedCopyId,
                retiring,
                failed,
                outOfSyncSinceMillis,
                mayHaveMissedWrites,
                mayBeEmpty,
                extra,
                newIndexBehind);
    }

    public static AssignedCopy readFrom(WireReader reader) {
        return reader.readRecord(AssignedCopy::readFields);
    }

    private static AssignedCopy readFields(WireReader reader) {
        long copyId = reader.readVarLong();
        String nodeName = reader.readString().intern();
        long replacedCopyId = reader.readVarLong();
        boolean retiring = reader.readBoolean();
        boolean failed = reader.readBoolean();
        long outOfSyncSinceMillis = reader.readVarLong();
        int flags = reader.readByte();
        return new AssignedCopy(
                copyId,
                nodeName,
                replacedCopyId,
                retiring,
                failed,
                outOfSyncSinceMillis,
                (flags & MISSED_WRITES_FLAG) != 0,
                (flags & EMPTY_FLAG) != 0,
                (flags & EXTRA_FLAG) != 0,
                (flags & INDEX_BEHIND_FLAG) != 0);
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeVarLong(copyId).writeString(nodeName).writeVarLong(replacedCopyId);
        writer.writeBoolean(retiring).writeBoolean(failed);
        writer.writeVarLong(outOfSyncSinceMillis)
                .writeByte((mayHaveMissedWrites ? MISSED_WRITES_FLAG : 0)
                        | (mayBeEmpty ? EMPTY_FLAG : 0)
                        | (extra ? EXTRA_FLAG : 0)
                        | (indexBehind ? INDEX_BEHIND_FLAG : 0));
    }
}
