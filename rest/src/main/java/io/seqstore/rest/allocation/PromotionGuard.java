package io.seqstore.rest.allocation;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.controller.state.Command;
import io.seqstore.node.admin.AdminService;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.replication.port.CopyStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Asks the target of a forced promotion whether it can read its copy. If it cannot, the shard starts empty and overwrites
 * its other copies, which the operator must have asked for.
 */
final class PromotionGuard {
    /** How long a node that has just joined may take to open its copy. */
    private static final long OPEN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long POLL_INTERVAL_MILLIS = 250;

    private final AdminService admin;
    private final ClusterMetadata metadata;
    private final Command.PromoteStaleCopy command;

    PromotionGuard(AdminService admin, ClusterMetadata metadata, Command.PromoteStaleCopy command) {
        this.admin = admin;
        this.metadata = metadata;
        this.command = command;
    }

    /** Completes with the command, or fails with status 400 unless the node has a readable copy exactly if {@code expectsCopy}. */
    CompletableFuture<Command> checkCopy(boolean expectsCopy) {
        return fetchStatus(System.nanoTime() + (expectsCopy ? OPEN_TIMEOUT_NANOS : 0))
                .thenApply(status -> {
                    if (status.filter(copy -> copy.failure() == null).isPresent() == expectsCopy) {
                        return command;
                    }
                    throw StoreException.ofIllegalArgument("node [" + command.nodeName() + "] has "
                            + (expectsCopy ? "no" : "a") + " readable copy of "
                            + metadata.describeShard(command.shardId())
                            + status.map(CopyStatus::failure)
                                    .map(failure -> " (" + failure + ")")
                                    .orElse("")
                            + (expectsCopy
                                    ? "; choose another node, or discard all of the shard's documents with"
                                            + " [allocate_empty_primary] or promote-stale --empty"
                                    : "; promote it with [allocate_stale_primary]"));
                });
    }

    private CompletableFuture<Optional<CopyStatus>> fetchStatus(long deadlineNanos) {
        return admin.getCopyStatistics(
                        List.of(metadata.getIndex(command.shardId().indexId())))
                .thenCompose(copies -> {
                    Optional<CopyStatus> status = copies.stream()
                            .filter(copy -> copy.nodeName().equals(command.nodeName()))
                            .map(CopyStatistics::status)
                            .filter(copy -> copy.shardId().equals(command.shardId()))
                            .findAny();
                    if (status.isPresent() || System.nanoTime() - deadlineNanos >= 0) {
                        return CompletableFuture.completedFuture(status);
                    }
                    return Futures.runDelayed(POLL_INTERVAL_MILLIS, () -> fetchStatus(deadlineNanos));
                });
    }
}
