package io.seqstore.rest.document;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.rest.http.RestRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The only index to which a request may write. Ids conflict only within an index, so a client that resends items across a rollover
 * must know where each attempt went.
 *
 * @param isResend whether the index may also be an earlier member of the alias or data stream
 * @param lacksQuorum set once a check has failed, so that later slices of the request do not wait again
 */
record PinnedIndex(String indexName, boolean isResend, AtomicBoolean lacksQuorum) {
    static final int MISMATCH_STATUS = 412;

    static @Nullable PinnedIndex parseParameters(RestRequest request) {
        String writeIndex = request.getParameter("write_index");
        String resendIndex = request.getParameter("resend_index");
        if (writeIndex != null && resendIndex != null) {
            throw StoreException.ofIllegalArgument("only one of [write_index] and [resend_index] is allowed");
        }
        String indexName = resendIndex != null ? resendIndex : writeIndex;
        return indexName == null ? null : new PinnedIndex(indexName, resendIndex != null, new AtomicBoolean());
    }

    /** Returns whether this is a resend to an index that is neither {@code targetName} nor one of its members. It may not exist. */
    boolean isFormerIndexOf(ClusterMetadata metadata, String targetName) {
        IndexGroup group = IndexGroup.ENTRIES.findValue(metadata, targetName);
        return isResend && !indexName.equals(targetName) && (group == null || group.findMember(indexName) == null);
    }

    /**
     * Returns the pinned index, or throws a status 412 error that names {@code writeIndex}. A resend gets that error only if its index
     * does not exist: any other may hold the item.
     *
     * @param metadata confirmed by a quorum if {@link #isFormerIndexOf} holds
     */
    IndexMetadata selectIndex(ClusterMetadata metadata, IndexMetadata writeIndex) {
        IndexMetadata index = isResend || writeIndex.name().equals(indexName) ? metadata.findIndex(indexName) : null;
        if (index == null) {
            throw createMismatchError(writeIndex.name());
        }
        return index;
    }

    /** Clients take the write index from the brackets. Releases before 0.5.0 lack the prefix, and the proof that it states. */
    StoreException createMismatchError(String writeIndexName) {
        return new StoreException(
                MISMATCH_STATUS,
                "write_index_mismatch_exception",
                (isResend ? "the item is not stored, and " : "") + "the write index is [" + writeIndexName + "]");
    }

    /**
     * Fails a first attempt with status 429 if a shard is red. A wait would end with an unknown outcome, which pins the bulk to this
     * index even after a rollover. Only a controller quorum can tell: a shard that is red in old metadata may accept writes.
     */
    CompletableFuture<?> requireWritable(MetadataAccess metadataAccess, @Nullable Duration timeout) {
        if (isResend || lacksQuorum.get() || !hasRedShard(metadataAccess.getMetadata())) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> confirmation = metadataAccess.confirmQuorum();
        if (timeout != null) {
            confirmation = confirmation.completeOnTimeout(false, timeout.toMillis() / 2, TimeUnit.MILLISECONDS);
        }
        return confirmation.thenAccept(hasQuorum -> {
            lacksQuorum.set(!hasQuorum);
            if (hasQuorum && hasRedShard(metadataAccess.getMetadata())) {
                throw StoreException.ofOverload("a shard of index [" + indexName + "] accepts no writes");
            }
        });
    }

    private boolean hasRedShard(ClusterMetadata metadata) {
        IndexMetadata index = metadata.findIndex(indexName);
        return index != null
                && metadata.getShards(index).stream().anyMatch(shard -> ClusterHealth.refusesWrites(metadata, shard));
    }
}
