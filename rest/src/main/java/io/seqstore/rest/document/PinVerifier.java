package io.seqstore.rest.document;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.read.Document;
import io.seqstore.node.read.GetService;
import io.seqstore.node.write.BulkResults;
import io.seqstore.replication.primary.WriteBlock;
import io.seqstore.rest.http.RestRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Proves the two results from which the client of a bulk with a {@link PinnedIndex} concludes what an earlier attempt did: status 412
 * for "not stored", and a version conflict for "stored". It looks the refused items up under the keys that their pipelines produced.
 * An absent document stays absent, since its index refuses the item and has settled every earlier write of its id.
 */
final class PinVerifier {
    private static final int CONFLICT_STATUS = 409;
    private static final int MAX_CONCURRENT_LOOKUPS = 32;

    private final boolean isResend;
    private final GetService getService;
    private final RestRequest request;
    private final @Nullable Duration timeout;

    /** Later lookups, also those of later slices, do not wait for these shards again. */
    private final Map<ShardId, StoreException> lookupFailures = new ConcurrentHashMap<>();

    /** @param timeout for the lookups of one slice; null for none, since a repeated bulk would have to start them again */
    PinVerifier(boolean isResend, GetService getService, RestRequest request, @Nullable Duration timeout) {
        this.isResend = isResend;
        this.getService = getService;
        this.request = request;
        this.timeout = timeout;
    }

    /** Completes with {@code results}, in which the failures that need a proof are replaced. */
    CompletableFuture<BulkResults> verifyRefusals(WriteItems items, BulkResults results) {
        int[] itemIndices = results.hasFailures() ? selectUnprovenItems(items, results) : new int[0];
        if (itemIndices.length == 0) {
            return CompletableFuture.completedFuture(results);
        }
        long startNanos = System.nanoTime();
        return CompletableFuture.supplyAsync(
                () -> {
                    List<StoreException> failures = Arrays.stream(itemIndices)
                            .boxed()
                            .gather(Gatherers.mapConcurrent(
                                    MAX_CONCURRENT_LOOKUPS,
                                    index -> verifyItem(items.getItem(index), results.getFailure(index), startNanos)))
                            .toList();
                    for (int index = 0; index < itemIndices.length; index++) {
                        results.failItems(new int[] {itemIndices[index]}, failures.get(index));
                    }
                    return results;
                },
                Thread::startVirtualThread);
    }

    private static int[] selectUnprovenItems(WriteItems items, BulkResults results) {
        BitSet selected = new BitSet();
        // Those of any other target than a former index were written again.
        Arrays.stream(results.findAliasRefusals()).forEach(selected::set);
        for (int index = 0; index < items.getItemCount(); index++) {
            if (results.getOutcome(index) == WriteOutcome.FAILED
                    && needsProof(items.getHeader(index), results.getFailure(index))) {
                selected.set(index);
            }
        }
        return selected.stream().toArray();
    }

    private static boolean needsProof(WriteHeader header, StoreException failure) {
        WriteTarget target = header.target();
        return switch (failure.getStatus()) {
            case CONFLICT_STATUS -> header.isIdDerived() && isCreate(header);
            case PinnedIndex.MISMATCH_STATUS -> target.findIndex() != null;
            default -> WriteBlock.isRefusal(failure) && target.findRedirect() != null;
        };
    }

    /** Blocks. */
    private StoreException verifyItem(WriteItems.Item item, StoreException refusal, long startNanos) {
        WriteHeader header = item.header();
        String id = header.item().id();
        if (id == null) {
            return requireNonNull(header.target().findRedirect());
        }
        if (!isResend) {
            return createIdConflict(id, "a pipeline set this id, and another document has it");
        }
        Optional<Document> document;
        try {
            document = findDocument(header.target().getIndex(), id, header.item(), startNanos);
        } catch (StoreException failure) {
            return failure;
        }
        if (document.isEmpty()) {
            return refusal.getStatus() == CONFLICT_STATUS
                    ? createIdConflict(id, "the document that had this id was deleted meanwhile")
                    : requireNonNull(header.target().findRedirect());
        }
        return (isCreate(header) && !header.isIdDerived()) || hasSameSource(item, document.get())
                ? new StoreException(
                        CONFLICT_STATUS,
                        "version_conflict_engine_exception",
                        "[" + id + "]: version conflict, document already exists (current version ["
                                + document.get().version() + "])")
                : createIdConflict(
                        id,
                        "a document with this id has another source; it is either a different one, or an earlier output of"
                                + " this item");
    }

    /** Blocks. Throws a status 503 error, because the outcome of the item is then unknown. */
    private Optional<Document> findDocument(IndexMetadata index, String id, WriteItem item, long startNanos) {
        ShardId shardId = GetService.getShardId(index, id, item.routing());
        StoreException earlierFailure = lookupFailures.get(shardId);
        if (earlierFailure != null) {
            throw earlierFailure;
        }
        String reason = "the request timed out";
        if (!request.isDisconnected() && (timeout == null || System.nanoTime() - startNanos < timeout.toNanos())) {
            try {
                return getService
                        .getDocument(index, id, item.routing(), /* preference= */ null, Thread::startVirtualThread)
                        .join();
            } catch (CompletionException | StoreException failure) {
                reason = StoreException.from(failure).getReason();
            }
        }
        StoreException failure = StoreException.ofUnavailableShard(
                "the item may be stored in index [" + index.name() + "], which cannot be read: " + reason);
        lookupFailures.put(shardId, failure);
        throw failure;
    }

    private static boolean isCreate(WriteHeader header) {
        return header.target().adaptBulkItem(header.item()).action() == WriteAction.CREATE;
    }

    private static boolean hasSameSource(WriteItems.Item item, Document document) {
        byte[] stored = document.source();
        int offset = item.sourceOffset();
        return Arrays.equals(item.source(), offset, offset + item.sourceLength(), stored, 0, stored.length);
    }

    private static StoreException createIdConflict(String id, String detail) {
        return new StoreException(CONFLICT_STATUS, "id_conflict_exception", "[" + id + "]: not applied: " + detail);
    }
}
