package io.seqstore.replication.port;

import io.seqstore.common.ShardId;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The copies on a node's disk. Thread-safe. */
public interface CopyStorage {
    /** Returns the copies recovered at process start, with the recovered log fsynced. Corrupt copies are omitted. */
    Map<ShardId, ? extends CopyStore> getRecoveredCopies();

    /** Returns the shards that had files at process start, but no intact copy. */
    List<ShardId> getUnrecoveredShards();

    /** Returns whether an I/O error has failed the shard's copy or kept recovery from opening it, whose files a restart may find intact. */
    boolean isUnreadable(ShardId shardId);

    /** Background. Durably creates an empty copy, replacing any files of {@code shardId}. No store of it is open. */
    CopyStore createCopy(ShardId shardId, CopyState state) throws IOException;

    /** Background. Closes the store of {@code shardId}, if any, and deletes its files. */
    void deleteCopy(ShardId shardId) throws IOException;

    /** Background. As {@link #deleteCopy}, but files that may hold an operation are kept as a {@link DetachedCopy}. */
    void detachCopy(ShardId shardId) throws IOException;

    /** It includes the files that a file copy from another history replaced, and does not block. */
    List<DetachedCopy> listDetachedCopies();

    /** Background. */
    void deleteDetachedCopy(DetachedCopy copy) throws IOException;
}
