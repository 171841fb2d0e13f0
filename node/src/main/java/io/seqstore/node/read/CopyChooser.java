package io.seqstore.node.read;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.archive.ServingNodes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Orders the copies of a shard for a read. All coordinators have the same default order, so that at low load only one copy
 * indexes recent operations for searches. A search deviates from it for a copy that is expected to answer much sooner, by
 * the waits that this coordinator has seen. It has no clock. Thread-safe.
 */
public final class CopyChooser {
    /** A copy keeps its view recent for this long after a search. */
    public static final long WARM_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The wait that is assumed for a copy that first has to index its recent operations. */
    private static final long COLD_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Makes unanswered requests count on a node that has shown no wait yet. */
    private static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A later copy must be better by this factor and margin, so that equally busy nodes do not exchange their searches. */
    private static final int SWITCH_FACTOR = 2;

    private static final long SWITCH_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A wait decays with this time constant, so that an avoided node is tried again. */
    private static final long DECAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A node that has refused a search gets no retry of another node's refusal for this long. */
    private static final long REFUSAL_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** More would each wait for a failed store in turn. */
    private static final int ARCHIVE_NODE_COUNT = 2;

    private static final double SAMPLE_WEIGHT = 1.0 / 3;

    /** The requests to one node that wait in one of its fair queues. */
    public record NodeQueue(String nodeName, String shareKey) {}

    /** @param primaryCounts the number of primaries of the searched shards, for each node that has any */
    public record SearchScope(String shareKey, Map<String, Integer> primaryCounts, int dataNodeCount) {
        /** Returns whether the primaries are on so many nodes that replicas would add indexing, but few processors. */
        boolean isWide() {
            return primaryCounts.size() > 1 && 3 * primaryCounts.size() > 2 * dataNodeCount;
        }
    }

    private record Copy(ShardId shardId, String nodeName) {}

    /** @param rank lower is better, whatever the waits */
    private record Candidate(String nodeName, int rank, boolean isPrimary) {}

    private static final Comparator<Candidate> DEFAULT_ORDER =
            Comparator.comparingInt(candidate -> 2 * candidate.rank + (candidate.isPrimary ? 0 : 1));

    /** A moving average. */
    private record Wait(double averageNanos, long updateNanos) {
        static final Wait NONE = new Wait(0, 0);

        double getNanos(long nowNanos) {
            return averageNanos * Math.exp((double) Math.min(0, updateNanos - nowNanos) / DECAY_NANOS);
        }

        Wait addSample(long sampleNanos, long nowNanos) {
            double previousNanos = getNanos(nowNanos);
            return new Wait(previousNanos + SAMPLE_WEIGHT * (Math.max(0, sampleNanos) - previousNanos), nowNanos);
        }
    }

    private final Predicate<String> isSilent;
    private final SearchOffloader offloader = new SearchOffloader();
    private final Map<String, Wait> networkWaits = new HashMap<>();
    private final Map<NodeQueue, Wait> queueWaits = new HashMap<>();
    private final Map<NodeQueue, Integer> unansweredCounts = new HashMap<>();

    private final Map<String, Long> refusalNanosByNode = new HashMap<>();

    /** When each copy was last chosen against the default order. */
    private final Map<Copy, Long> choiceNanos = new HashMap<>();

    /** @param isSilent whether a node has stopped answering this one */
    public CopyChooser(Predicate<String> isSilent) {
        this.isSilent = isSilent;
    }

    /** Returns the nodes to try in the default order: those that answer, then listed, then search-ready, then the primary. */
    public List<String> listCopies(ClusterMetadata metadata, ShardMetadata shard, Preference preference) {
        return listNodeNames(listCandidates(metadata, shard, preference));
    }

    /** As {@link #listCopies}, but the best copy among those of the first rank comes first. The caller searches that. */
    public List<String> chooseCopies(
            ClusterMetadata metadata, ShardMetadata shard, Preference preference, SearchScope scope, long nowNanos) {
        List<Candidate> candidates = listCandidates(metadata, shard, preference);
        if (candidates.size() > 1 && !preference.isStable()) {
            candidates.addFirst(candidates.remove(chooseIndex(shard.shardId(), candidates, scope, nowNanos)));
        }
        return listNodeNames(candidates);
    }

    private List<Candidate> listCandidates(ClusterMetadata metadata, ShardMetadata shard, Preference preference) {
        List<Candidate> candidates = new ArrayList<>();
        if (IndexArchive.findArchive(metadata, shard.shardId()) != null) {
            // Distinct ranks keep the searches of a shard on one cache, whatever the waits.
            for (String name : ServingNodes.listNodes(
                    metadata,
                    shard.shardId(),
                    node -> !preference.onlyListedNodes() || preference.isListed(node),
                    isSilent,
                    ARCHIVE_NODE_COUNT)) {
                candidates.add(new Candidate(name, candidates.size(), /* isPrimary= */ false));
            }
            return candidates;
        }
        for (AssignedCopy copy : shard.assignedCopies()) {
            String name = copy.nodeName();
            boolean isListed = preference.isListed(name);
            // A listed node decides itself whether it is in sync: this node's metadata may be older.
            if (preference.onlyListedNodes() ? isListed : metadata.isCopyStarted(shard, name)) {
                int rank = (isSilent.test(name) ? 4 : 0)
                        + (isListed ? 0 : 2)
                        + (metadata.isCopySearchReady(shard, name) ? 0 : 1);
                candidates.add(new Candidate(name, rank, name.equals(shard.primaryNode())));
            }
        }
        candidates.sort(DEFAULT_ORDER);
        return candidates;
    }

    private static List<String> listNodeNames(List<Candidate> candidates) {
        List<String> nodeNames = new ArrayList<>(candidates.size());
        candidates.forEach(candidate -> nodeNames.add(candidate.nodeName));
        return nodeNames;
    }

    private synchronized int chooseIndex(
            ShardId shardId, List<Candidate> candidates, SearchScope scope, long nowNanos) {
        if (offloader.isShardOffloaded(candidates.getFirst().nodeName, shardId, nowNanos)) {
            for (int index = 1; index < candidates.size(); index++) {
                Candidate candidate = candidates.get(index);
                if (candidate.rank == candidates.getFirst().rank
                        && !offloader.isOffloaded(candidate.nodeName, nowNanos)) {
                    return index;
                }
            }
        }
        // Under overload, the waits of the nodes differ severalfold by chance.
        return scope.isWide() ? 0 : chooseIndexByWaits(shardId, candidates, scope, nowNanos);
    }

    private int chooseIndexByWaits(ShardId shardId, List<Candidate> candidates, SearchScope scope, long nowNanos) {
        NodeQueue defaultQueue = new NodeQueue(candidates.getFirst().nodeName, scope.shareKey);
        int bestIndex = 0;
        double bestNanos = estimateWaitNanos(defaultQueue, 0, nowNanos);
        for (int index = 1;
                index < candidates.size()
                        && bestNanos > SWITCH_MARGIN_NANOS
                        && candidates.get(index).rank == candidates.getFirst().rank;
                index++) {
            String name = candidates.get(index).nodeName;
            NodeQueue queue = new NodeQueue(name, scope.shareKey);
            boolean isDefaultPausing = isPausing(defaultQueue, queue, nowNanos);
            // A node that serves the search anyway adds no processor, and a searched replica repeats its primary's
            // indexing.
            if (!isDefaultPausing && scope.primaryCounts.containsKey(name)) {
                continue;
            }
            // All shards of the default node have the same waits, so they move together, and each must be indexed.
            int movedShardCount = isDefaultPausing ? 1 : scope.primaryCounts.getOrDefault(defaultQueue.nodeName, 1);
            Long chosenNanos = choiceNanos.get(new Copy(shardId, name));
            boolean isWarm = chosenNanos != null && nowNanos - chosenNanos < WARM_NANOS;
            double waitNanos = estimateWaitNanos(queue, isWarm ? 0 : movedShardCount * COLD_WAIT_NANOS, nowNanos);
            if (bestNanos > SWITCH_FACTOR * waitNanos + SWITCH_MARGIN_NANOS) {
                bestIndex = index;
                bestNanos = waitNanos;
            }
        }
        if (bestIndex > 0) {
            choiceNanos.put(new Copy(shardId, candidates.get(bestIndex).nodeName), nowNanos);
        }
        return bestIndex;
    }

    /** Returns whether the node of {@code from} pauses for so long that any other copy is better (journal/679). */
    private boolean isPausing(NodeQueue from, NodeQueue to, long nowNanos) {
        return getNetworkNanos(from, nowNanos) > SWITCH_FACTOR * (getNetworkNanos(to, nowNanos) + COLD_WAIT_NANOS);
    }

    private double getNetworkNanos(NodeQueue queue, long nowNanos) {
        return networkWaits.getOrDefault(queue.nodeName, Wait.NONE).getNanos(nowNanos);
    }

    /** Waits are known only from responses, so the unanswered requests keep a burst from going to one node. */
    private double estimateWaitNanos(NodeQueue queue, long indexingNanos, long nowNanos) {
        double waitNanos = MIN_WAIT_NANOS
                + indexingNanos
                + getNetworkNanos(queue, nowNanos)
                + queueWaits.getOrDefault(queue, Wait.NONE).getNanos(nowNanos);
        return waitNanos * (1 + unansweredCounts.getOrDefault(queue, 0));
    }

    /** The caller must later call {@link #recordCompletion}, whatever the outcome. */
    public synchronized void recordRequest(NodeQueue queue) {
        unansweredCounts.merge(queue, 1, Integer::sum);
    }

    public synchronized void recordCompletion(NodeQueue queue) {
        unansweredCounts.computeIfPresent(queue, (_, count) -> count == 1 ? null : count - 1);
    }

    /**
     * Execution is not a wait, because an expensive search is so on every copy.
     *
     * @param networkNanos the part of the round trip outside the node's search service, which includes pauses of the node
     * @param queueNanos the wait for a search thread
     */
    public synchronized void recordWaits(NodeQueue queue, long networkNanos, long queueNanos, long nowNanos) {
        networkWaits.put(
                queue.nodeName,
                networkWaits.getOrDefault(queue.nodeName, Wait.NONE).addSample(networkNanos, nowNanos));
        queueWaits.put(queue, queueWaits.getOrDefault(queue, Wait.NONE).addSample(queueNanos, nowNanos));
    }

    /** See {@link SearchOffloader#recordSearch}. */
    public synchronized void recordSearch(SearchScope scope, Map<String, Long> waitNanosByNode, long nowNanos) {
        offloader.recordSearch(waitNanosByNode, scope.dataNodeCount, nowNanos);
    }

    /** Returns whether the node has been slow while the others had capacity. */
    public synchronized boolean isOffloaded(String nodeName, long nowNanos) {
        return offloader.isOffloaded(nodeName, nowNanos);
    }

    /** Notes that the node had a full queue, or was not idle for a retry. */
    public synchronized void recordRefusal(String nodeName, long nowNanos) {
        refusalNanosByNode.put(nodeName, nowNanos);
    }

    public synchronized boolean hasRecentRefusal(String nodeName, long nowNanos) {
        Long refusalNanos = refusalNanosByNode.get(nodeName);
        return refusalNanos != null && nowNanos - refusalNanos < REFUSAL_BACKOFF_NANOS;
    }

    /** Forgets what no longer affects a choice. */
    public synchronized void removeExpiredEntries(long nowNanos) {
        Predicate<Wait> isExpired =
                wait -> nowNanos - wait.updateNanos > DECAY_NANOS && wait.getNanos(nowNanos) < MIN_WAIT_NANOS;
        offloader.removeExpiredEntries(nowNanos);
        refusalNanosByNode.values().removeIf(refusalNanos -> nowNanos - refusalNanos >= REFUSAL_BACKOFF_NANOS);
        networkWaits.values().removeIf(isExpired);
        queueWaits.values().removeIf(isExpired);
        choiceNanos.values().removeIf(chosenNanos -> nowNanos - chosenNanos >= WARM_NANOS);
    }
}
