package io.seqstore.replication.port;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.RequestId;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files of one copy: its records in the node's write-ahead log (WAL) and its stable history.
 *
 * <p>Methods run on the shard's thread unless they are marked "background". No shard-thread method waits for an fsync.
 * An append returns a node-wide, increasing WAL position, and the record is durable once {@code ShardHost.onLogDurable}
 * has reported that position. Records become durable in append order. Any exception fails the copy, and a {@code
 * CorruptDataException} also allows it to be deleted and rebuilt from the primary.
 */
public interface CopyStore {
    /** The entry of a request expires only if it is at least this far below the global checkpoint. A format constant. */
    long REQUEST_RETENTION_SEQ_NOS = 1 << 20;

    /** Returns the state. It is durable after recovery, creation and installation. */
    CopyState getState();

    /**
     * Returns the batches above the global checkpoint that no later void removed, in sequence order. It is read only
     * while the state is durable. Void ranges need no recovery beyond that removal and {@code maxSeqNo}.
     */
    List<Batch> getTailBatches();

    /** Appends a batch that fills its range, lies above the global checkpoint and overlaps no tail batch. */
    long appendBatch(Batch batch);

    /** Appends a void for an inclusive range above the global checkpoint; see {@code BatchTail.removeRange}. */
    long appendVoid(long fromSeqNo, long toSeqNo);

    /** Appends the arguments with the current global checkpoint. {@code retentionFloor} may decrease. */
    long appendState(long term, long reconciledTerm, long historyId, long retentionFloor);

    /**
     * Moves the tail through {@code globalCheckpoint}, all of it durable, to stable history, where it is readable on
     * return. The checkpoint can fall inside a merged batch; see {@code BatchTail.removeThrough}. Replication persists
     * the checkpoint later, with {@link #appendState}.
     */
    void advanceGlobalCheckpoint(long globalCheckpoint);

    /** Returns the newest stable version of a document with an explicit or generated id, a tombstone included. */
    @Nullable
    DocumentVersion findVersion(String id);

    /**
     * Lets compaction remove the tombstones through {@code seqNo} from {@link #findVersion}. Later ones stay there even if
     * their operations are dropped. The limit is not persisted, and is -1 at first.
     */
    void expireTombstones(long seqNo);

    /** Returns the stable operation with {@code seqNo}, or null if the slot is void or compacted. */
    @Nullable
    StoredOperation findOperation(long seqNo);

    /**
     * Returns the lowest stable sequence number stamped for a request, or -1. The entry outlives the compaction of the
     * request's operations. Called once per write request.
     */
    long findRequest(RequestId requestId);

    /** Returns the highest timestamp of a request whose entry has expired, or -1. Read it after {@link #findRequest}. */
    long getForgottenRequestMillis();

    /** As {@link #getForgottenRequestMillis}, but counts only the compactions of this process on this copy. */
    long getLocallyForgottenRequestMillis();

    /** Returns the highest sequence number that compaction dropped, or -1. Thread-safe; raised before the drop is visible. */
    long getUnreplayableSeqNo();

    /**
     * Background, or shard thread for a retried request. Returns the stable batches that overlap an inclusive range, with
     * their blocks, in order, stopping once they total {@code maxBytes}. The first and last may extend past the range. An
     * empty result means that the range holds no operation. A merged batch above {@code maxBytes} is cut between requests.
     */
    default List<Batch> readBatches(long fromSeqNo, long toSeqNo, int maxBytes) throws IOException {
        return readBatches(fromSeqNo, toSeqNo, maxBytes, maxBytes);
    }

    /** As {@link #readBatches(long, long, int)}, but what the range covers of a merged batch may take {@code maxBatchBytes}. */
    List<Batch> readBatches(long fromSeqNo, long toSeqNo, int maxBytes, int maxBatchBytes) throws IOException;

    /** Background. Pins the stable history through a checkpoint at or above {@link #getUnreplayableSeqNo}. */
    FileCopyStream openFileCopy() throws IOException;

    /** Background. Starts or resumes receiving a file copy. The present files stay in use until the commit. */
    FileCopyInstaller beginInstall(byte[] descriptor) throws IOException;
}
