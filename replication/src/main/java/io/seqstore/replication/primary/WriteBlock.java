package io.seqstore.replication.primary;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.port.CopyStatus;
import org.jspecify.annotations.Nullable;

/** The rules of {@code index.blocks.write}. A primary that has the setting stamps no operation. See journal/686-write-block.md. */
public final class WriteBlock {
    private static final int REFUSAL_STATUS = 403;
    private static final String REFUSAL_TYPE = "cluster_block_exception";

    private WriteBlock() {}

    /**
     * Returns whether the history of a blocked shard is final. Every slot of its primary is then stable, which includes the voids
     * over what a deposed primary may have stamped, and every later primary is named by metadata that has the block.
     *
     * @param shard from metadata that has the block
     * @param status of the primary that {@code shard} names, read after its node had applied that metadata
     */
    public static boolean isSettled(ShardMetadata shard, @Nullable CopyStatus status) {
        return shard.primaryTerm() == 0
                || (status != null
                        && status.primary()
                        && status.term() == shard.primaryTerm()
                        && status.globalCheckpoint() == status.maxSeqNo());
    }

    /** Returns whether the block has refused an item, which was then not applied. */
    public static boolean isRefusal(StoreException failure) {
        return failure.getStatus() == REFUSAL_STATUS && failure.getType().equals(REFUSAL_TYPE);
    }

    public static StoreException createRefusal(IndexMetadata index) {
        IndexArchive archive = index.settings().getArchive();
        String advice = archive != null
                ? " it is archived. " + archive.describeRestore()
                : index.settings().getArchiveRequest() != null
                        ? " it is being archived. To change it, first remove [searchable_snapshot] from its policy, or restore it afterwards"
                        : "";
        return new StoreException(
                REFUSAL_STATUS,
                REFUSAL_TYPE,
                "index [" + index.name() + "] blocked by: [FORBIDDEN/8/index write (api)];" + advice);
    }
}
