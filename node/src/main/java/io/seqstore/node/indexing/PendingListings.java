package io.seqstore.node.indexing;

import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.indexing.plan.ListingRequest;
import io.seqstore.node.indexing.plan.Observation.Demand;
import io.seqstore.node.indexing.plan.Observation.Role;
import io.seqstore.search.index.ShardIndex;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The unanswered requests for one copy's segments, at most one per node. Confined to the pipeline's thread. */
final class PendingListings {
    record Entry(
            long historyId,
            ListingRequest request,
            Set<String> knownFileNames,
            CompletableFuture<WireWriter> response) {}

    private final Map<String, Entry> entriesByNode = new HashMap<>();

    void addRequest(String nodeName, Entry entry) {
        Entry replaced = entriesByNode.put(nodeName, entry);
        if (replaced != null) {
            replaced.response.completeExceptionally(
                    StoreException.ofUnavailableShard("a later request replaced this one"));
        }
    }

    /** Returns the lowest number above {@code sealedSeqNo} that a request requires, or {@link Demand#NONE}. */
    long getRequiredSeqNo(long sealedSeqNo) {
        return entriesByNode.values().stream()
                .mapToLong(entry -> entry.request.requiredSeqNo())
                .filter(seqNo -> seqNo > sealedSeqNo)
                .min()
                .orElse(Demand.NONE);
    }

    void answerRequests(Role role, @Nullable OpenIndex opened) {
        entriesByNode.values().removeIf(entry -> answerRequest(entry, role, opened));
    }

    void refuseRequest(String nodeName) {
        Entry entry = entriesByNode.remove(nodeName);
        if (entry != null) {
            entry.response.completeExceptionally(StoreException.ofUnavailableShard(
                    "this copy is no longer the primary, and has no further segments"));
        }
    }

    void failAll(Throwable failure) {
        entriesByNode.values().forEach(entry -> entry.response.completeExceptionally(failure));
        entriesByNode.clear();
    }

    private static boolean answerRequest(Entry entry, Role role, @Nullable OpenIndex opened) {
        if (!role.inSync() || role.historyId() != entry.historyId) {
            return entry.response.completeExceptionally(
                    StoreException.ofUnavailableShard("this copy is not in sync with historyId=" + entry.historyId));
        }
        if (opened == null) {
            return false;
        }
        // Segments from compacted history lack documents until they reach the end of the compaction.
        ShardIndex index = opened.index();
        long sealedSeqNo = index.getSealedSeqNo();
        return sealedSeqNo >= opened.minimumVisibleSeqNo()
                && entry.request.isAnsweredBy(sealedSeqNo, index.getSharing().getVersion())
                && entry.response.complete(index.getSharing()
                        .listSegments(entry.knownFileNames, opened.minimumVisibleSeqNo())
                        .writeTo(new WireWriter()));
    }
}
