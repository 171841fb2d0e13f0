package io.seqstore.rest.document;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.write.BulkResults;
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

    boolean isMemberOf(@Nullable IndexGroup group) {
        return group != null
                && group.members().stream()
                        .anyMatch(member -> member.indexName().equals(indexName));
    }

    /** Returns the pinned index, or throws a status 412 error that names {@code writeIndex}. */
    IndexMetadata selectIndex(ClusterMetadata metadata, String targetName, IndexMetadata writeIndex) {
        if (writeIndex.name().equals(indexName)
                || (isResend && isMemberOf(IndexGroup.ENTRIES.findValue(metadata, targetName)))) {
            return metadata.getIndex(indexName);
        }
        throw createMismatchError(writeIndex.name());
    }

    private static StoreException createMismatchError(String writeIndexName) {
        return new StoreException(
                MISMATCH_STATUS, "write_index_mismatch_exception", "the write index is [" + writeIndexName + "]");
    }

    /**
     * Sends the items of a resend that the write block of an earlier member has refused to the write index. They are not stored, or
     * they would have had a conflict.
     */
    void redirectBlockedItems(ClusterMetadata metadata, WriteItems items, BulkResults results) {
        for (int index : isResend ? results.findBlockRefusals().toArray() : new int[0]) {
            IndexGroup group = IndexGroup.ENTRIES.findValue(
                    metadata, items.getHeader(index).target().getName().text());
            IndexGroup.Member writeMember = group == null ? null : group.findWriteMember();
            if (writeMember != null && !writeMember.indexName().equals(indexName)) {
                results.failItems(new int[] {index}, createMismatchError(writeMember.indexName()));
            }
        }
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
