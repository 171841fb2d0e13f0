package io.seqstore.rest.allocation;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.allocation.PromotionInspector;
import io.seqstore.controller.state.Command;
import io.seqstore.node.admin.AdminService;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.replication.port.CopyStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Collects the statuses of the running copies, from which the {@link PromotionInspector} decides a forced promotion. */
final class PromotionGuard {
    /** How long a node that has just joined may take to open its copy. */
    private static final long OPEN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long POLL_INTERVAL_MILLIS = 250;

    private final AdminService admin;
    private final Supplier<ClusterMetadata> metadataSupplier;
    private final ShardMetadata requestedShard;
    private final String nodeName;
    private final boolean empty;
    private final List<String> lostNodes;
    private final long deadlineNanos = System.nanoTime() + OPEN_TIMEOUT_NANOS;

    PromotionGuard(
            AdminService admin,
            Supplier<ClusterMetadata> metadataSupplier,
            ShardMetadata requestedShard,
            String nodeName,
            boolean empty,
            List<String> lostNodes) {
        this.admin = admin;
        this.metadataSupplier = metadataSupplier;
        this.requestedShard = requestedShard;
        this.nodeName = nodeName;
        this.empty = empty;
        this.lostNodes = lostNodes;
    }

    /** Completes with the result of {@link PromotionInspector#createCommand}. */
    CompletableFuture<Command> createCommand() {
        ClusterMetadata metadata = metadataSupplier.get();
        ShardId shardId = requestedShard.shardId();
        // The command must not end a history that another promotion has started meanwhile.
        ShardMetadata shard = metadata.getShard(shardId).withHistoryId(requestedShard.historyId());
        return admin.getCopyStatistics(List.of(metadata.getIndex(shardId.indexId())))
                .thenCompose(copies -> {
                    Map<String, CopyStatus> statusesByNode = copies.stream()
                            .filter(copy -> copy.status().shardId().equals(shardId))
                            .collect(Collectors.toMap(
                                    CopyStatistics::nodeName, CopyStatistics::status, (first, _) -> first));
                    var inspector = new PromotionInspector(metadata, shard, statusesByNode);
                    return inspector.awaitsStatus(nodeName, empty, lostNodes) && System.nanoTime() - deadlineNanos < 0
                            ? Futures.runDelayed(POLL_INTERVAL_MILLIS, this::createCommand)
                            : CompletableFuture.completedFuture(inspector.createCommand(nodeName, empty, lostNodes));
                });
    }
}
