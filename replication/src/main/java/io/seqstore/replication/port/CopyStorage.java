package io.seqstore.replication.port;

import io.seqstore.common.ShardId;
import java.io.IOException;
import java.util.Map;

/** The copies on a node's disk. Thread-safe. */
public interface CopyStorage {
    /** Returns the copies recovered at process start, with the recovered log fsynced. Corrupt copies are omitted. */
    Map<ShardId, ? extends CopyStore> getRecoveredCopies();

    /** Background. Durably creates an empty copy, replacing any files of {@code shardId}. No store of it is open. */
    CopyStore createCopy(ShardId shardId, CopyState state) throws IOException;

    /** Background. Closes the store of {@code shardId}, if any, and deletes its files. */
    void deleteCopy(ShardId shardId) throws IOException;
}
