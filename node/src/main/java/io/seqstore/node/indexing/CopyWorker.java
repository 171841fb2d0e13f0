package io.seqstore.node.indexing;

import io.seqstore.common.StoreException;
import io.seqstore.node.indexing.SegmentExchange.Peer;
import io.seqstore.node.indexing.plan.Task;
import io.seqstore.search.index.FieldScanner;
import io.seqstore.search.index.ImportPlan;
import io.seqstore.search.index.IndexedRange;
import io.seqstore.search.index.RangeRequest;
import io.seqstore.search.index.RemoteBuilder;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.SegmentListing;
import io.seqstore.search.index.ShardIndex;
import io.seqstore.search.mapping.FieldProposal;
import io.seqstore.storage.History;
import io.seqstore.storage.HistoryLease;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The blocking work on one copy's search index. It takes no decision, and never runs on the pipeline's thread. Thread-safe. */
final class CopyWorker {
    /** Small enough to become one segment. Each idle thread takes one more batch. */
    private static final double MAX_BATCHES_PER_TASK = 1.4;

    /** Where releases 0.1.0 and 0.2.0 kept the index. */
    private final Path legacyDirectory;

    private final HistorySource source;
    private final History history;
    private final IndexLifecycle lifecycle;
    private final IndexingPool pool;
    private final SegmentExchange exchange;
    private final AnalysisIsolation isolation;
    private final FieldScanner scanner;

    CopyWorker(
            Path legacyDirectory,
            HistorySource source,
            IndexLifecycle lifecycle,
            IndexingPool pool,
            SegmentExchange exchange,
            AnalysisIsolation isolation) {
        this.isolation = isolation;
        this.legacyDirectory = legacyDirectory;
        this.source = source;
        this.lifecycle = lifecycle;
        this.pool = pool;
        this.exchange = exchange;
        history = source.history();
        scanner = new FieldScanner(source);
    }

    /** Throws a status 503 error if the index is not open. */
    OpenIndex getOpenIndex() {
        OpenIndex opened = lifecycle.findOpenIndex();
        if (opened == null) {
            throw StoreException.ofUnavailableShard("search index " + legacyDirectory + " is not open");
        }
        return opened;
    }

    /** @param replicas may build parts of the backlog */
    void sealOperations(ShardIndex index, Task.Seal task, List<Peer> replicas) throws IOException {
        List<RemoteBuilder> remotes = exchange.getRemoteBuilders(replicas);
        // A primary also replicates and merges, so it leaves most of the building to idle replicas.
        int threadCount = task.priority().isRecovery() || !remotes.isEmpty() ? 1 : 1 + pool.getIdleThreadCount();
        double maxBatchCount = MAX_BATCHES_PER_TASK + threadCount + remotes.size() - 1;
        long maxSeqNo = index.getIndexedSeqNo() + (long) (maxBatchCount * index.getBatchOperationCount());
        long toSeqNo = Math.min(history.getStableCheckpoint(), Math.min(task.limitSeqNo(), maxSeqNo));
        boolean backlogged = toSeqNo - index.getIndexedSeqNo() > MAX_BATCHES_PER_TASK * index.getBatchOperationCount();
        index.indexOperations(
                toSeqNo, task.parallel() ? threadCount : 1, task.parallel() || backlogged ? remotes : List.of());
    }

    ImportPlan importSegments(ShardIndex index, Peer peer, SegmentListing listing) throws IOException {
        return index.getSharing().importSegments(listing, (file, target) -> exchange.fetchFile(peer, file, target));
    }

    /** Builds segments for the primary. Throws a status 503 error if this copy lacks the operations, or if their analysis is slow. */
    IndexedRange buildPart(RangeRequest range) {
        ShardIndex index = getOpenIndex().index();
        try (HistoryLease _ = history.acquireLease(range.firstSeqNo() - 1)) {
            if (!source.waitForOperations(range)) {
                throw StoreException.ofUnavailableShard(
                        "this copy lacks the operations up to seqNo=" + range.lastSeqNo());
            }
            return CompletableFuture.supplyAsync(
                            () -> {
                                try {
                                    return isolation.callOnSharedThread(
                                            () -> index.getSharing().buildRange(range));
                                } catch (IOException e) {
                                    throw new UncheckedIOException(e);
                                }
                            },
                            pool.getDelegationExecutor())
                    .join();
        }
    }

    /** Returns the proposals of the stable operations that are not indexed, or not under a type. Slow analysis fails it with status 503. */
    List<FieldProposal> scanFields() {
        OpenIndex current = lifecycle.findOpenIndex();
        try (SearchView view = current == null ? null : current.index().acquireView()) {
            return isolation.callWithinBudget(() -> scanner.scanOperations(view, history.getStableCheckpoint()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the fields that release 0.1.0 gave to the operations up to at least {@code seqNo}. */
    List<FieldProposal> readRecordedFields(long seqNo) {
        if (history.getStableCheckpoint() < seqNo) {
            throw StoreException.ofUnavailableShard("this copy has no stable operations up to seqNo=" + seqNo);
        }
        return scanner.readRecordedFields(
                legacyDirectory,
                history.getDerivedSummary(),
                history.getCompactedSeqNo(),
                history.getStableCheckpoint());
    }
}
