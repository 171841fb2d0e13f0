package io.seqstore.node.admin;

import io.seqstore.common.ShardId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The digests of a shard's in-sync copies, each over its stored operations through {@code globalCheckpoint}. */
public record ShardVerification(ShardId shardId, long globalCheckpoint, List<CopyDigest> copies) {
    /** A copy that could not be read has a {@code failure} and an empty {@code digest}. */
    public record CopyDigest(
            String nodeName,
            long operationCount,
            String digest,
            @Nullable String failure) {}

    /** Returns whether there is a copy, every copy was readable, and all have one digest. */
    public boolean isConsistent() {
        return copies.stream().allMatch(copy -> copy.failure() == null)
                && copies.stream().map(CopyDigest::digest).distinct().count() == 1;
    }
}
