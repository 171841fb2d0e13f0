package io.seqstore.node.search;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.read.Preference;
import io.seqstore.node.shard.Peers;
import io.seqstore.search.query.SearchTask;
import io.seqstore.transport.TransportException;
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

/**
 * Reads one copy of each shard, with one request per node. It hedges a late request on the other copies of its shards, and
 * retries a failed shard on them. Single use.
 */
abstract class ShardFanOut {
    /** Longer than a failover takes. */
    private static final Duration RETRY_PERIOD = Duration.ofSeconds(5);
    /** How long a copy may index its backlog while another copy has not been tried. */
    private static final Duration SHORT_VIEW_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration LONG_VIEW_TIMEOUT = Duration.ofSeconds(30);
    /** Lets a node report which of its shards finished before the timeout. */
    private static final Duration RESPONSE_GRACE_PERIOD = Duration.ofSeconds(1);

    /** The failed attempts on one shard. */
    private static final class Attempts {
        final List<String> nodeNames = new ArrayList<>();

        @Nullable
        ShardFailure lastFailure;
    }

    private record Destination(String nodeName, Duration viewTimeout) {}

    private final Coordinator coordinator;
    private final Peers peers;
    private final SearchTask task;
    private final SearchMessage message;
    private final Preference preference;
    private final Set<String> lateNodes;
    private final boolean allowsFailures;
    private final Duration timeout;
    private final long startNanos = System.nanoTime();
    private final PhaseRequests<NodeAttempt> requests;
    /** The responses of hedges that wait for their siblings. */
    private final Map<NodeAttempt, PhaseRequests.Response> heldResponses = new HashMap<>();

    private final Map<ShardTarget, Attempts> attemptsByTarget = new HashMap<>();
    private final List<ShardTarget> unassignedTargets = new ArrayList<>();
    private final List<ShardFailure> failures = new ArrayList<>();
    private int requestCount;
    private int hedgeCount;
    private long mergeNanos;

    /**
     * @param lateNodes if not empty, the whole search is a hedge of one that waits for these nodes
     * @param allowsFailures if false, the first final failure other than a timeout is thrown
     */
    ShardFanOut(
            Coordinator coordinator,
            SearchTask task,
            SearchMessage message,
            Preference preference,
            Set<String> lateNodes,
            boolean allowsFailures,
            Duration timeout) {
        this.coordinator = coordinator;
        this.peers = coordinator.peers();
        this.task = task;
        this.message = message;
        this.preference = preference;
        this.lateNodes = lateNodes;
        this.allowsFailures = allowsFailures;
        this.timeout = timeout;
        this.requests = new PhaseRequests<>(peers, task, NodeAttempt::getContext);
    }

    abstract void writeRequest(String nodeName, long contextId, WireWriter writer);

    /** Gets each shard at most once. {@code targets} are those that succeeded, possibly none. */
    abstract void readResponse(String nodeName, long contextId, List<ShardTarget> targets, WireReader reader);

    final void addTargets(Collection<ShardTarget> targets) {
        unassignedTargets.addAll(targets);
    }

    /** Reads the views of an existing context. No other copy can replace those. */
    final void addContext(String nodeName, long contextId, List<ShardTarget> targets) {
        sendRequest(nodeName, new NodeRequest(contextId, true, targets, timeout, Duration.ZERO, Duration.ZERO, null));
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
                        Duration.ZERO,
                        lender));
    }

    /** Blocks until every shard has succeeded or finally failed. */
    final List<ShardFailure> awaitResponses() throws InterruptedException {
        try {
            assignTargets(false);
            task.getTrace().recordSpan("send", System.nanoTime() - startNanos);
            ResponseListener listener = new ResponseListener();
            while (!requests.isEmpty() || !unassignedTargets.isEmpty()) {
                requests.awaitEvent(listener);
            }
            return failures;
        } finally {
            task.getTrace()
                    .recordSpan(
                            "query",
                            System.nanoTime() - startNanos,
                            "requests=" + requestCount + " hedges=" + hedgeCount + " failed_shards="
                                    + attemptsByTarget.size());
            task.getTrace().recordSpan("merge", mergeNanos);
            requests.recordSpans("");
        }
    }

    private List<String> listCandidates(ClusterMetadata metadata, ShardMetadata shard) {
        return coordinator.copySelector().listCandidates(metadata, shard, preference, lateNodes, startNanos);
    }

    private Duration getElapsedTime() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    /** @param hasPaused whether time has passed, so that a copy that failed may be tried again */
    private void assignTargets(boolean hasPaused) {
        ClusterMetadata metadata = peers.getMetadata();
        Map<Destination, List<ShardTarget>> assignments = new HashMap<>();
        unassignedTargets.removeIf(target -> {
            ShardMetadata shard = metadata.findShard(target.shardId());
            // An index that was deleted during the search has no documents.
            return shard == null || assignTarget(target, listCandidates(metadata, shard), hasPaused, assignments);
        });
        assignments.forEach((destination, targets) -> sendRequest(
                destination.nodeName, createRequest(targets, destination.viewTimeout, !lateNodes.isEmpty())));
    }

    private NodeRequest createRequest(List<ShardTarget> targets, Duration viewTimeout, boolean isHedge) {
        Duration hedgedWait = Duration.ofNanos(isHedge ? task.getElapsedNanos() : 0);
        Duration remainingTime = Collections.max(List.of(Duration.ZERO, timeout.minus(getElapsedTime())));
        return new NodeRequest(
                ThreadLocalRandom.current().nextLong(), false, targets, remainingTime, viewTimeout, hedgedWait, null);
    }

    /** Sends nothing unless every shard has another search-ready copy, because the late node would still be needed. */
    private void sendHedges(NodeAttempt late) {
        ClusterMetadata metadata = peers.getMetadata();
        Map<String, List<ShardTarget>> assignments = new HashMap<>();
        for (ShardTarget target : late.listUnhedgedTargets()) {
            ShardMetadata shard = metadata.findShard(target.shardId());
            String nodeName = shard == null
                    ? null
                    : late.selectHedgeNode(listCandidates(metadata, shard).stream()
                            .filter(name -> metadata.isCopySearchReady(shard, name))
                            .toList());
            if (nodeName == null) {
                return;
            }
            assignments.computeIfAbsent(nodeName, _ -> new ArrayList<>()).add(target);
        }
        assignments.forEach((nodeName, targets) ->
                late.addHedge(sendRequest(nodeName, createRequest(targets, late.request.viewTimeout(), true))));
        hedgeCount += assignments.size();
        coordinator.statistics().sentHedges.inc(assignments.size());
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
        if (nodeName == null || attemptCount > 0) {
            boolean isIndexing = attemptCount == 1
                    && candidates.size() > 1
                    && lastFailure != null
                    && lastFailure.error().getType().equals(ViewRenewer.NOT_READY_ERROR_TYPE);
            if (!isIndexing
                    && (allowsFailures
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
        Duration viewTimeout = attemptCount == 0 && candidates.size() > 1 ? SHORT_VIEW_TIMEOUT : LONG_VIEW_TIMEOUT;
        assignments
                .computeIfAbsent(new Destination(nodeName, viewTimeout), _ -> new ArrayList<>())
                .add(target);
        return true;
    }

    private NodeAttempt sendRequest(String nodeName, NodeRequest request) {
        WireWriter writer = request.encode();
        writeRequest(nodeName, request.contextId(), writer);
        NodeAttempt attempt = new NodeAttempt(nodeName, request);
        requests.sendRequest(
                attempt,
                request.isHedge() && lateNodes.isEmpty(),
                message,
                writer,
                request.timeout().plus(RESPONSE_GRACE_PERIOD));
        requestCount++;
        return attempt;
    }

    private final class ResponseListener implements PhaseRequests.Listener<NodeAttempt> {
        @Override
        public void handleResponse(NodeAttempt attempt, PhaseRequests.Response response) {
            List<ShardFailure> shardFailures = response.payload().readList(ShardFailure::readFrom);
            if (shardFailures.isEmpty()) {
                attempt.recordAnswer();
                heldResponses.put(attempt, response);
                acceptIfAnswered(attempt.getRoot());
            } else if (attempt.isRoot()) {
                cancelOthers(attempt, List.of(attempt));
                Set<ShardTarget> succeededTargets = new LinkedHashSet<>(attempt.request.targets());
                for (ShardFailure failure : shardFailures) {
                    succeededTargets.remove(failure.target());
                    handleShardFailure(attempt, failure);
                }
                acceptResponse(attempt, List.copyOf(succeededTargets), response);
                assignTargets(false);
            } else {
                requests.cancelRequest(attempt);
                attempt.removeFromTree();
            }
        }

        @Override
        public void handleFailure(NodeAttempt attempt, StoreException error) {
            Set<ShardTarget> unhedgedTargets = attempt.listUnhedgedTargets();
            List<NodeAttempt> hedges = attempt.removeFromTree();
            if (!attempt.isRoot()) {
                return;
            }
            hedges.forEach(ShardFanOut.this::acceptIfAnswered);
            if (attempt.request.isHedge() && lateNodes.isEmpty() && error.getStatus() == 429) {
                // The request that this one hedged has failed, so the node may no longer refuse these shards.
                unassignedTargets.addAll(unhedgedTargets);
            } else {
                // A request that is still queued at its timeout gets no response within the grace period.
                StoreException cause =
                        error instanceof TransportException && getElapsedTime().compareTo(timeout) > 0
                                ? SearchTask.createTimeoutError(timeout)
                                : error;
                unhedgedTargets.forEach(
                        target -> handleShardFailure(attempt, new ShardFailure(target, attempt.nodeName, cause)));
            }
            assignTargets(false);
        }

        @Override
        public void handleTick(List<NodeAttempt> lateAttempts) {
            lateAttempts.stream().filter(late -> !late.request.readsOpenViews()).forEach(ShardFanOut.this::sendHedges);
            assignTargets(true);
        }
    }

    private void acceptIfAnswered(NodeAttempt root) {
        List<NodeAttempt> answers = root.findCoveringAnswers();
        if (!answers.isEmpty()) {
            cancelOthers(root, answers);
        }
        for (NodeAttempt answer : answers) {
            acceptResponse(answer, answer.request.targets(), requireNonNull(heldResponses.remove(answer)));
            if (!answer.isRoot()) {
                coordinator.statistics().usedHedges.inc();
                coordinator.copySelector().recordWinner(answer.request.targets(), answer.nodeName, System.nanoTime());
            }
        }
    }

    private void cancelOthers(NodeAttempt root, List<NodeAttempt> winners) {
        for (NodeAttempt attempt : root.listSubtree()) {
            if (!winners.contains(attempt)) {
                requests.cancelRequest(attempt);
                heldResponses.remove(attempt);
            }
        }
    }

    private void acceptResponse(NodeAttempt attempt, List<ShardTarget> targets, PhaseRequests.Response response) {
        long mergeStartNanos = System.nanoTime();
        requests.recordUse(response);
        readResponse(attempt.nodeName, attempt.request.contextId(), targets, response.payload());
        mergeNanos += System.nanoTime() - mergeStartNanos;
    }

    private void handleShardFailure(NodeAttempt attempt, ShardFailure failure) {
        // A data node can learn of an index deletion first. The retries end when this node has learned of it too.
        boolean isRetryable =
                failure.error().getStatus() >= 500 || failure.error().getType().equals("index_not_found_exception");
        if (!isRetryable || failure.isTimeout() || attempt.request.readsOpenViews()) {
            recordFinalFailure(failure);
            return;
        }
        Attempts attempts = attemptsByTarget.computeIfAbsent(failure.target(), _ -> new Attempts());
        attempts.nodeNames.add(attempt.nodeName);
        attempts.lastFailure = failure;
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
