package io.seqstore.simulator.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.replication.ShardHost;
import io.seqstore.replication.port.StoredOperation;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.OperationId;
import io.seqstore.replication.retry.WriteAttempt;
import io.seqstore.replication.retry.WriteRetry;
import io.seqstore.simulator.check.ClientChecker;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.check.ShardModel;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Clients with their coordinators, which run the production retry logic and reach both sides of any partition. Every
 * answer is checked.
 */
public final class SimulatedClient {
    /** The clients' address in the {@link SimulatedNetwork}. */
    public static final String ADDRESS = "client";

    private static final long REQUEST_TIMEOUT_MILLIS = 6_000;
    private static final long RETRY_POLL_MILLIS = 50;

    private static final AttemptResult TIMEOUT =
            new AttemptResult.Uncertain(StoreException.ofUnavailableShard("the attempt timed out"));

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Map<ShardModel, ClientChecker> checkers = new HashMap<>();
    private final Set<Coordinator> coordinators = new LinkedHashSet<>();
    private final NavigableMap<Long, ClusterMetadata> metadataByCommitMillis = new TreeMap<>();
    private final Map<Reply<?>, NodeProcess> processesByRead = new HashMap<>();
    private final Map<ShardId, OperationId> lastOperations = new HashMap<>();
    private double wrongClockProbability;
    private long attemptTimeoutMillis = 3_000;
    private long maxMetadataLagMillis;
    private long firstRequestMillis = -1;
    private int sourceCount;
    private int scheduledRequestCount;

    SimulatedClient(SimulatedCluster cluster, Scheduler scheduler) {
        this.cluster = cluster;
        this.scheduler = scheduler;
    }

    /** Sets after how long an unanswered attempt counts as a transport failure, and how stale a coordinator's metadata may be. */
    public void setTiming(long newAttemptTimeoutMillis, long newMaxMetadataLagMillis) {
        attemptTimeoutMillis = newAttemptTimeoutMillis;
        maxMetadataLagMillis = newMaxMetadataLagMillis;
    }

    /** Sets the probability that a request id has a timestamp in 1970. */
    public void setWrongClockProbability(double probability) {
        wrongClockProbability = probability;
    }

    /** Runs {@code sendRequest} after {@code delayMillis}. The request counts as pending from now on. */
    public void scheduleRequest(long delayMillis, Runnable sendRequest) {
        scheduledRequestCount++;
        scheduler.scheduleEvent(delayMillis, () -> {
            scheduledRequestCount--;
            sendRequest.run();
        });
    }

    /** Returns whether a request is scheduled, or whether a write, or a read whose process still runs, has no answer. */
    public boolean hasPendingRequests() {
        processesByRead
                .entrySet()
                .removeIf(read -> read.getKey().isDone() || !read.getValue().isRunning());
        return scheduledRequestCount > 0 || !coordinators.isEmpty() || !processesByRead.isEmpty();
    }

    /** Builds a request of {@code items}, each with a unique source except that all updates have the same body. */
    public WriteRequest createRequest(ShardId shardId, List<WriteItem> items) {
        WriteRequest.Builder builder = new WriteRequest.Builder();
        for (WriteItem item : items) {
            String source = switch (item.action()) {
                case DELETE -> "";
                case UPDATE -> "{\"updated\":true}";
                case INDEX, CREATE -> "{\"number\":" + sourceCount++ + "}";
            };
            builder.addItem(item, source.getBytes(UTF_8));
        }
        RequestId requestId = RequestId.generate(
                scheduler.drawBoolean(wrongClockProbability)
                        ? scheduler.getNowMillis()
                        : scheduler.getWallClockMillis(),
                scheduler.getRandom(),
                shardId.shardNumber(),
                cluster.getSpec().shardCount());
        return builder.build(requestId);
    }

    public Reply<WriteResults> sendWrite(ShardId shardId, WriteRequest request) {
        firstRequestMillis = firstRequestMillis < 0 ? scheduler.getNowMillis() : firstRequestMillis;
        Coordinator coordinator = new Coordinator(shardId, request);
        coordinators.add(coordinator);
        coordinator.advanceRetry();
        scheduler.scheduleRepeatedly(RETRY_POLL_MILLIS, coordinator::advanceRetry);
        return coordinator.reply;
    }

    /** Reads from the copy on {@code node}. A node that is not running never answers. */
    public Reply<Optional<StoredOperation>> sendGet(SimulatedNode node, ShardId shardId, String id) {
        Reply<Optional<StoredOperation>> reply = new Reply<>(getChecker(shardId).beginGet(id));
        return sendRead(node, reply, host -> host.get(shardId, id, reply));
    }

    /** Passes the barrier of a search on {@code node}. */
    public Reply<Long> sendBarrier(SimulatedNode node, ShardId shardId) {
        Reply<Long> reply = new Reply<>(getChecker(shardId).beginBarrier());
        return sendRead(node, reply, host -> host.passReadBarrier(shardId, reply));
    }

    void publishMetadata(ClusterMetadata metadata) {
        metadataByCommitMillis.put(scheduler.getNowMillis(), metadata);
        scheduler.scheduleEvent(1, () -> List.copyOf(coordinators).forEach(Coordinator::advanceRetry));
    }

    private <T> Reply<T> sendRead(SimulatedNode node, Reply<T> reply, Consumer<ShardHost> read) {
        node.runOnHost(read.andThen(_ -> processesByRead.put(reply, node.getProcess())));
        return reply;
    }

    private ClientChecker getChecker(ShardId shardId) {
        return checkers.computeIfAbsent(
                cluster.getModel(shardId),
                model -> new ClientChecker(model, cluster.getCoverage(), () -> isWriteBlocked(shardId)));
    }

    private boolean isWriteBlocked(ShardId shardId) {
        return cluster.getController()
                .getMetadata()
                .getIndex(shardId.indexId())
                .settings()
                .isWriteBlocked();
    }

    private final class Coordinator implements WriteRetry.Driver {
        private final ShardId shardId;
        private final WriteRequest request;
        private final Reply<WriteResults> reply;
        private final ClientChecker checker;
        private final WriteRetry retry;
        private final long metadataLagMillis = scheduler.drawMillis(maxMetadataLagMillis);

        Coordinator(ShardId shardId, WriteRequest request) {
            this.shardId = shardId;
            this.request = request;
            checker = getChecker(shardId);
            reply = new Reply<>(checker.beginWrite(request));
            retry = new WriteRetry(
                    shardId, scheduler.getNowMillis() + REQUEST_TIMEOUT_MILLIS, getLastOperation(), this);
        }

        private OperationId getLastOperation() {
            return lastOperations.getOrDefault(shardId, OperationId.NONE);
        }

        /** Returns whether the write is still pending. */
        boolean advanceRetry() {
            long viewMillis = Math.max(firstRequestMillis, scheduler.getNowMillis() - metadataLagMillis);
            retry.advance(
                    requireNonNull(metadataByCommitMillis.floorEntry(viewMillis))
                            .getValue()
                            .findShard(shardId),
                    scheduler.getNowMillis());
            return !retry.isDone();
        }

        @Override
        public void sendAttempt(String nodeName, WriteAttempt attempt) {
            SimulatedNetwork network = cluster.getNetwork();
            network.sendAtMostOnce(
                    ADDRESS,
                    nodeName,
                    () -> cluster.getNode(nodeName).runOnHost(host -> {
                        scheduler.traceEvent(ADDRESS, "->", nodeName, request.getRequestId(), attempt);
                        host.write(
                                shardId,
                                request,
                                attempt,
                                result -> network.sendAtMostOnce(nodeName, ADDRESS, () -> onResult(attempt, result)));
                    }));
            scheduler.scheduleEvent(
                    attemptTimeoutMillis, () -> retry.onResult(attempt, TIMEOUT, scheduler.getNowMillis()));
        }

        @Override
        public void complete(WriteResults results) {
            coordinators.remove(this);
            lastOperations.put(shardId, OperationId.findLastIn(results, getLastOperation()));
            reply.onSuccess(results);
            if (!cluster.hasIndex()) {
                return;
            }
            ShardModel model = cluster.getModel(shardId);
            if (!model.isAbandoned() && results.getSeqNo(0) > model.getCommittedCheckpoint() + 1) {
                cluster.getCoverage().countState(Coverage.State.ACKNOWLEDGED_ABOVE_GAP);
            }
            cluster.getChecker().checkInSyncCopies(cluster.getShard(shardId));
        }

        @Override
        public void fail(StoreException failure) {
            coordinators.remove(this);
            if (!retry.mayHaveExecuted()) {
                checker.recordRefusal(request);
            }
            reply.onFailure(failure);
        }

        private void onResult(WriteAttempt attempt, AttemptResult result) {
            scheduler.traceEvent(
                    ADDRESS,
                    "receives",
                    request.getRequestId(),
                    attempt,
                    result.getClass().getSimpleName());
            if (result instanceof AttemptResult.Completed(WriteResults results)
                    && results.getOutcome(0) == WriteOutcome.CREATED
                    && results.getTerm(0) < attempt.term()) {
                cluster.getCoverage().countState(Coverage.State.RETRY_ANSWERED_FROM_HISTORY);
            }
            retry.onResult(attempt, result, scheduler.getNowMillis());
        }
    }
}
