package io.seqstore.rest.document;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.ingest.Pipeline;
import io.seqstore.replication.health.RouteTable;
import io.seqstore.rest.http.Authorizer;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RequestFilter;
import io.seqstore.rest.http.RestRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Holds a bulk while {@code next} fails with status 503, because the node has not joined its cluster or cannot confirm credentials.
 * It applies to the clients that would discard the request. The body is not yet buffered. Such a bulk also waits for request memory.
 */
public record HeldBulkFilter(RequestFilter next, MetadataAccess metadataAccess, RouteTable routes)
        implements RequestFilter {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    @Override
    public CompletableFuture<Authorizer> authenticate(RestRequest request, Privilege privilege) {
        CompletableFuture<Authorizer> result = next.authenticate(request, privilege);
        if (!request.getPath().endsWith("/_bulk")
                || ClientType.identifySender(request, /* hasAttemptCount= */ true)
                                .getInterimStatus()
                        == null) {
            return result;
        }
        request.setMemoryWaitPolicy(HeldBulkFilter::startMemoryWait);
        request.setWritabilityCheck(name -> isWritable(request, name));
        if (result.state() == Future.State.SUCCESS) {
            return result;
        }
        ClientType clientType = ClientType.identifyUnparsedSender(request);
        if (clientType.getInterimStatus() == null) {
            return result;
        }
        request.setInterimStatus(clientType.getInterimStatus());
        return retryWhileUnavailable(
                request,
                privilege,
                result,
                System.nanoTime(),
                request.getWaitTime(),
                clientType.getHoldTimeout(request));
    }

    /** A missing index is created, and a named one with a block refuses at once. With one writable shard, items without an id go there. */
    private boolean isWritable(RestRequest request, String name) {
        ClusterMetadata metadata = metadataAccess.getMetadata();
        try {
            IndexMetadata index = Catalog.findWriteIndex(metadata, name);
            return index == null
                    || ((!index.settings().isWriteBlocked() || index.name().equals(name))
                            && !lacksPipeline(request, metadata, index.settings())
                            && !metadata.getShards(index).stream()
                                    .allMatch(shard ->
                                            ClusterHealth.refusesWrites(metadata, shard) || hasSilentCopy(shard)));
        } catch (StoreException _) {
            // An alias without a write index.
            return false;
        }
    }

    /** A pipeline that the sender names replaces the default one. */
    private static boolean lacksPipeline(RestRequest request, ClusterMetadata metadata, IndexSettings settings) {
        boolean namesPipeline = request.getParameter("pipeline") != null
                || request.getBody().getStart().contains("\"pipeline\"");
        return Stream.of(
                        namesPipeline ? IndexSettings.NO_PIPELINE : settings.getDefaultPipeline(),
                        settings.getFinalPipeline())
                .anyMatch(name -> !name.equals(IndexSettings.NO_PIPELINE) && !Pipeline.exists(metadata, name));
    }

    /** Without a controller quorum, the metadata shows the copies of dead nodes as in sync. */
    private boolean hasSilentCopy(ShardMetadata shard) {
        return shard.inSyncCopies().stream()
                .anyMatch(copy -> routes.isSilent(copy.nodeName()) && routes.findRelay(copy.nodeName()) == null);
    }

    /** The other held clients resend a refused request. */
    private static Duration startMemoryWait(RestRequest request) {
        ClientType clientType = ClientType.identifyUnparsedSender(request);
        if (clientType.getInterimStatus() == null) {
            return Duration.ZERO;
        }
        request.setInterimStatus(clientType.getInterimStatus());
        return clientType.getHoldTimeout(request);
    }

    private CompletableFuture<Authorizer> retryWhileUnavailable(
            RestRequest request,
            Privilege privilege,
            CompletableFuture<Authorizer> attempt,
            long startNanos,
            Duration earlierWaitTime,
            Duration holdTimeout) {
        return attempt.exceptionallyCompose(failure -> {
            Duration waitTime = RETRY_DELAY.plusNanos(System.nanoTime() - startNanos);
            if (StoreException.from(failure).getStatus() != 503
                    || request.isDisconnected()
                    || waitTime.compareTo(holdTimeout) > 0) {
                return attempt;
            }
            request.setWaitTime(earlierWaitTime.plus(waitTime));
            CompletableFuture<Authorizer> retry = attempt.exceptionallyComposeAsync(
                    _ -> next.authenticate(request, privilege),
                    CompletableFuture.delayedExecutor(
                            RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS, request.getEventLoop()));
            return retryWhileUnavailable(request, privilege, retry, startNanos, earlierWaitTime, holdTimeout);
        });
    }
}
