package io.seqstore.node.search;

import io.seqstore.common.DiskBudget;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.read.CopyChooser;
import io.seqstore.node.read.Preference;
import io.seqstore.node.search.scheduling.SearchAdmission;
import io.seqstore.node.search.view.ViewRenewer;
import io.seqstore.search.index.ViewFields;
import io.seqstore.search.task.SearchTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Reads one copy of each shard, with one request per node, and retries a failed shard on its other copies. Single use. */
abstract class ShardFanOut {
    /** Longer than a failover takes. */
    private static final Duration RETRY_PERIOD = Duration.ofSeconds(5);
    /** How long a copy may make no progress towards its view while another copy has not been tried. */
    static final Duration SHORT_VIEW_TIMEOUT = Duration.ofSeconds(3);

    /** How long a search stays with a primary whose read barrier is pending. A replica's barrier would wait for the same primary. */
    private static final Duration PRIMARY_BARRIER_TIMEOUT = Duration.ofSeconds(8);

    static final Duration LONG_VIEW_TIMEOUT = Duration.ofSeconds(30);
    /** Lets a node report which of its shards finished before the timeout. */
    private static final Duration RESPONSE_GRACE_PERIOD = Duration.ofSeconds(1);

    /** The failed attempts on one shard. */
    private static final class Attempts {
        final List<String> nodeNames = new ArrayList<>();

        @Nullable
        ShardFailure lastFailure;

        /** The refusals because of values that await their type. Attempts after the first such refusal wait for that. */
        int undecidedCount;

        /** Once set, each remaining copy is asked at most once, and only an idle node accepts. */
        @Nullable
        ShardFailure fullQueueFailure;
    }

    private record Destination(
            String nodeName, Duration viewTimeout, boolean awaitsReindexing, boolean requiresIdleNode) {}

    private final Peers peers;
    private final CopyChooser chooser;
    private final SearchMessage message;
    private final Preference preference;
    private final boolean allowsFailures;
    private final Duration timeout;
    private final long startNanos = System.nanoTime();
    private final PendingResponses<NodeRequest> pending;
    private final Map<ShardTarget, Attempts> attemptsByTarget = new HashMap<>();
    private final List<ShardTarget> unassignedTargets = new ArrayList<>();
    private final List<ShardFailure> failures = new ArrayList<>();
    private final Map<String, Long> waitNanosByNode = new HashMap<>();
    private CopyChooser.SearchScope scope = new CopyChooser.SearchScope("", Map.of(), 0);

    /** @param allowsFailures if false, the first final failure other than a timeout is thrown */
    ShardFanOut(
            Peers peers,
            CopyChooser chooser,
            SearchTask task,
            SearchMessage message,
            Preference preference,
            boolean allowsFailures,
            Duration timeout) {
        this.peers = peers;
        this.chooser = chooser;
        this.message = message;
        this.preference = preference;
        this.allowsFailures = allowsFailures;
        this.timeout = timeout;
        this.pending = new PendingResponses<>(peers, task);
    }

    abstract void writeRequest(String nodeName, long contextId, WireWriter writer);

    /**
     * Returns the node's timing, if the response has one.
     *
     * @param targets the shards that succeeded, possibly none
     */
    abstract @Nullable NodeTiming readResponse(
            String nodeName, long contextId, List<ShardTarget> targets, WireReader reader);

    final void addTargets(Collection<ShardTarget> targets) {
        unassignedTargets.addAll(targets);
        ClusterMetadata metadata = peers.getMetadata();
        Map<String, Integer> primaryCounts = new HashMap<>();
        for (ShardTarget target : unassignedTargets) {
            ShardMetadata shard = metadata.findShard(target.shardId());
            if (shard != null && shard.primaryNode() != null) {
                primaryCounts.merge(shard.primaryNode(), 1, Integer::sum);
            }
        }
        long dataNodeCount = metadata.getNodes().stream()
                .filter(node -> node.descriptor().hasDataRole() && node.isReachable())
                .count();
        scope = new CopyChooser.SearchScope(
                ShardTarget.getShareKey(metadata, unassignedTargets), primaryCounts, (int) dataNodeCount);
    }

    /** Reads the views of an existing context. No other copy can replace those. */
    final void addContext(String nodeName, long contextId, List<ShardTarget> targets) {
        sendRequest(nodeName, new NodeRequest(contextId, true, targets, timeout, Duration.ZERO, null, false, false));
    }

    /** Reads the views of a point in time through a new context, so that its searches can run concurrently. */
    final void addPointInTime(String nodeName, NodeRequest.Lender lender, List<ShardTarget> targets) {
        sendRequest(
                nodeName,
                new NodeRequest(
                        ThreadLocalRandom.current().nextLong(),
                        false,
                        targets,
                        timeout,
                        Duration.ZERO,
                        lender,
                        false,
                        false));
    }

    /** Blocks until every shard has succeeded or finally failed. */
    final List<ShardFailure> awaitResponses() throws InterruptedException {
        assignTargets(false);
        while (!pending.isEmpty() || !unassignedTargets.isEmpty()) {
            PendingResponses.Exchange<NodeRequest> exchange = pending.pollResponse();
            if (exchange != null) {
                handleResponse(exchange);
            }
            assignTargets(exchange == null);
        }
        chooser.recordSearch(scope, waitNanosByNode, System.nanoTime());
        return failures;
    }

    private Duration getElapsedTime() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    /** @param hasPaused whether time has passed, so that a copy that failed may be tried again */
    private void assignTargets(boolean hasPaused) {
        ClusterMetadata metadata = peers.getMetadata();
        long nowNanos = System.nanoTime();
        Map<Destination, List<ShardTarget>> assignments = new HashMap<>();
        unassignedTargets.removeIf(target -> {
            ShardMetadata shard = metadata.findShard(target.shardId());
            // An index that was deleted during the search has no documents.
            return shard == null
                    || failIfIncomplete(
                            target, metadata.getIndex(target.shardId().indexId()))
                    || assignTarget(
                            target,
                            chooser.chooseCopies(metadata, shard, preference, scope, nowNanos),
                            hasPaused,
                            assignments);
        });
        assignments.forEach((destination, targets) -> sendRequest(
                destination.nodeName,
                new NodeRequest(
                        ThreadLocalRandom.current().nextLong(),
                        false,
                        targets,
                        timeout.minus(getElapsedTime()),
                        destination.viewTimeout,
                        null,
                        destination.awaitsReindexing,
                        destination.requiresIdleNode)));
    }

    /** An index that is being restored answers no query. The restore itself sends the other messages. */
    private boolean failIfIncomplete(ShardTarget target, IndexMetadata index) {
        boolean isIncomplete = message == SearchMessage.QUERY && RestoreBlock.findSource(index) != null;
        if (isIncomplete) {
            recordFinalFailure(new ShardFailure(target, null, RestoreBlock.createError(index)));
        }
        return isIncomplete;
    }

    /** Assigns the shard or gives it up. Returns false if it has to wait. */
    private boolean assignTarget(
            ShardTarget target,
            List<String> candidates,
            boolean hasPaused,
            Map<Destination, List<ShardTarget>> assignments) {
        Attempts attempts = attemptsByTarget.getOrDefault(target, new Attempts());
        ShardFailure lastFailure = attempts.lastFailure;
        String nodeName = candidates.stream()
                .min(Comparator.comparingInt(name -> Collections.frequency(attempts.nodeNames, name)))
                .orElse(null);
        int attemptCount = Collections.frequency(attempts.nodeNames, nodeName);
        if (lastFailure != null && getElapsedTime().compareTo(timeout) > 0) {
            recordFinalFailure(
                    new ShardFailure(target, lastFailure.nodeName(), SearchTask.createTimeoutError(timeout)));
            return true;
        }
        if (attempts.fullQueueFailure != null) {
            nodeName = candidates.stream()
                    .filter(name -> !attempts.nodeNames.contains(name) && mayBeIdle(name))
                    .findFirst()
                    .orElse(null);
            if (nodeName == null) {
                recordFinalFailure(attempts.fullQueueFailure);
                return true;
            }
        } else if (nodeName == null || attemptCount > 0) {
            String errorType = lastFailure == null ? "" : lastFailure.error().getType();
            boolean isIndexing = errorType.equals(ViewFields.UNDECIDED_ERROR_TYPE)
                    ? attempts.undecidedCount == 1 && nodeName != null
                    : attemptCount == 1 && candidates.size() > 1 && errorType.equals(ViewRenewer.NOT_READY_ERROR_TYPE);
            if (!isIndexing
                    && (allowsFailures
                            || errorType.equals(DiskBudget.NO_CACHE_SPACE_ERROR_TYPE)
                            || errorType.equals(SearchAdmission.OVERLOAD_ERROR_TYPE)
                            || preference.onlyListedNodes()
                            || getElapsedTime().compareTo(RETRY_PERIOD) > 0)) {
                recordFinalFailure(
                        lastFailure != null
                                ? lastFailure
                                : new ShardFailure(
                                        target,
                                        null,
                                        new StoreException(
                                                503,
                                                "no_shard_available_action_exception",
                                                "no in-sync copy is available"
                                                        + (preference.onlyListedNodes()
                                                                ? " on nodes " + preference.nodePatterns()
                                                                : ""))));
                return true;
            }
            if (nodeName == null || !hasPaused) {
                return false;
            }
        }
        boolean awaitsReindexing = attempts.undecidedCount > 0;
        Duration viewTimeout = attemptCount == 0 && candidates.size() > 1
                ? SHORT_VIEW_TIMEOUT
                : awaitsReindexing ? timeout : LONG_VIEW_TIMEOUT;
        assignments
                .computeIfAbsent(
                        new Destination(nodeName, viewTimeout, awaitsReindexing, attempts.fullQueueFailure != null),
                        _ -> new ArrayList<>())
                .add(target);
        return true;
    }

    /** A node of an earlier release would accept the retry although it is busy. */
    private boolean mayBeIdle(String nodeName) {
        return !chooser.hasRecentRefusal(nodeName, System.nanoTime())
                && FeatureLevels.isSupportedByNode(peers.getMetadata(), nodeName, Release.FEATURE_LEVEL_0_5_0);
    }

    private void sendRequest(String nodeName, NodeRequest request) {
        WireWriter writer = request.encode();
        writeRequest(nodeName, request.contextId(), writer);
        CopyChooser.NodeQueue queue = new CopyChooser.NodeQueue(nodeName, scope.shareKey());
        chooser.recordRequest(queue);
        pending.sendRequest(
                nodeName,
                request,
                message,
                writer,
                request.timeout().plus(RESPONSE_GRACE_PERIOD),
                () -> chooser.recordCompletion(queue));
    }

    private void handleResponse(PendingResponses.Exchange<NodeRequest> exchange) {
        NodeRequest request = exchange.request();
        WireReader reader;
        try {
            reader = exchange.getPayload();
        } catch (StoreException error) {
            request.targets()
                    .forEach(target -> handleFailure(exchange, new ShardFailure(target, exchange.nodeName(), error)));
            return;
        }
        Set<ShardTarget> succeededTargets = new LinkedHashSet<>(request.targets());
        for (ShardFailure failure : reader.readList(ShardFailure::readFrom)) {
            succeededTargets.remove(failure.target());
            handleFailure(exchange, failure);
        }
        NodeTiming timing =
                readResponse(exchange.nodeName(), request.contextId(), List.copyOf(succeededTargets), reader);
        if (timing != null) {
            chooser.recordWaits(
                    new CopyChooser.NodeQueue(exchange.nodeName(), scope.shareKey()),
                    exchange.roundTripNanos().get() - timing.totalNanos(),
                    timing.getQueueNanos(),
                    System.nanoTime());
            // A replica first indexes what its primary already has, which says nothing about its node.
            boolean hasReplica = !request.targets().stream().allMatch(target -> isPrimary(exchange.nodeName(), target));
            long waitNanos = exchange.roundTripNanos().get()
                    - timing.barrierNanos()
                    - timing.executionNanos()
                    - (hasReplica ? timing.indexingNanos() : 0);
            waitNanosByNode.merge(exchange.nodeName(), waitNanos, Math::max);
        }
    }

    private boolean isPrimary(String nodeName, ShardTarget target) {
        ShardMetadata shard = peers.getMetadata().findShard(target.shardId());
        return shard != null && nodeName.equals(shard.primaryNode());
    }

    private void handleFailure(PendingResponses.Exchange<NodeRequest> exchange, ShardFailure failure) {
        boolean isQueueFull = SearchContexts.isFullQueueError(failure.error());
        if (isQueueFull) {
            chooser.recordRefusal(exchange.nodeName(), System.nanoTime());
        }
        // A data node can learn of an index deletion first. The retries end when this node has learned of it too.
        boolean isRetryable = isQueueFull
                || failure.error().getStatus() >= 500
                || failure.error().getType().equals("index_not_found_exception")
                || failure.error().getType().equals(DiskBudget.NO_CACHE_SPACE_ERROR_TYPE)
                // While all nodes are busy, another copy would only add its indexing.
                || (failure.error().getType().equals(SearchAdmission.OVERLOAD_ERROR_TYPE)
                        && chooser.isOffloaded(exchange.nodeName(), System.nanoTime()));
        if (!isRetryable || failure.isTimeout() || exchange.request().readsOpenViews()) {
            recordFinalFailure(failure);
            return;
        }
        Attempts attempts = attemptsByTarget.computeIfAbsent(failure.target(), _ -> new Attempts());
        if (!failure.awaitsBarrier()
                || !isPrimary(exchange.nodeName(), failure.target())
                || getElapsedTime().compareTo(PRIMARY_BARRIER_TIMEOUT) > 0) {
            attempts.nodeNames.add(exchange.nodeName());
        }
        attempts.lastFailure = failure;
        if (isQueueFull && attempts.fullQueueFailure == null) {
            attempts.fullQueueFailure = failure;
        }
        if (failure.error().getType().equals(ViewFields.UNDECIDED_ERROR_TYPE)) {
            attempts.undecidedCount++;
        }
        unassignedTargets.add(failure.target());
    }

    private void recordFinalFailure(ShardFailure failure) {
        if (allowsFailures || failure.isTimeout()) {
            failures.add(failure);
            return;
        }
        StoreException error = failure.error();
        if (error.getStatus() < 500) {
            throw error;
        }
        throw new StoreException(
                error.getStatus(),
                error.getType(),
                peers.getMetadata().describeShard(failure.target().shardId()) + " cannot be searched: "
                        + error.getReason(),
                error);
    }
}
