package io.seqstore.replication;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DeletedIndices;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.copy.HostContext;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.port.CopyStorage;
import io.seqstore.replication.port.DetachedCopy;
import io.seqstore.replication.port.HostConfig;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the detached copies of one host's shards once {@link CopyFilePolicy} allows it. Their age is the running time
 * of this process, so that no wrong clock shortens it.
 *
 * <p>Confirmed metadata can list copies that are lost, until the controllers notice. So the shard's primary must then pass a read
 * barrier, which every in-sync copy answers.
 */
final class DetachedCopyCleaner {
    private static final Logger LOG = LoggerFactory.getLogger(DetachedCopyCleaner.class);

    private final HostContext host;
    private final BiConsumer<ShardId, Runnable> localBarrier;
    private final Map<DetachedCopy, Long> firstSeenMillis = new HashMap<>();
    private final Map<DetachedCopy, Barrier> barriers = new LinkedHashMap<>();
    private final Set<DetachedCopy> pendingDeletions = new HashSet<>();

    /** It is requested once a copy is due, and again with the same id for as long as the copy and the in-sync set stay so. */
    private record Barrier(long id, long inSyncVersion) {}

    /** {@code localBarrier} runs its callback once the local copy of a shard has passed a read barrier. */
    DetachedCopyCleaner(HostContext host, BiConsumer<ShardId, Runnable> localBarrier) {
        this.host = host;
        this.localBarrier = localBarrier;
    }

    void deleteExpiredCopies() {
        boolean needsConfirmation = false;
        for (DetachedCopy copy : listDeletableCopies(host.getMetadata())) {
            if (DeletedIndices.containsIndex(host.getMetadata(), copy.shardId().indexId())) {
                deleteCopy(copy);
            } else {
                needsConfirmation = true;
            }
        }
        if (needsConfirmation) {
            host.getPorts().controller().fetchLatestMetadata(this::onMetadataConfirmed);
        }
    }

    /** Returns whether {@code barrierId} is one of this cleaner's. A primary denies a barrier only after it has confirmed its term. */
    boolean onBarrierDenied(long barrierId) {
        for (Map.Entry<DetachedCopy, Barrier> entry : barriers.entrySet()) {
            if (entry.getValue().id() == barrierId) {
                onBarrierPassed(entry.getKey(), entry.getValue());
                return true;
            }
        }
        return false;
    }

    private void onMetadataConfirmed(ClusterMetadata metadata) {
        for (DetachedCopy copy : listDeletableCopies(metadata)) {
            ShardMetadata shard = metadata.findShard(copy.shardId());
            if (shard == null || IndexArchive.findArchive(metadata, copy.shardId()) != null) {
                deleteCopy(copy);
            } else {
                requestBarrier(copy, shard);
            }
        }
    }

    private void requestBarrier(DetachedCopy copy, ShardMetadata shard) {
        Barrier barrier = barriers.compute(
                copy,
                (_, previous) -> previous != null && previous.inSyncVersion() == shard.inSyncVersion()
                        ? previous
                        : new Barrier(host.allocateId(), shard.inSyncVersion()));
        HostConfig config = host.getConfig();
        if (shard.isInSync(config.nodeName(), config.incarnation())) {
            localBarrier.accept(shard.shardId(), () -> onBarrierPassed(copy, barrier));
        } else {
            var request = new ToPrimary.BarrierRequest(barrier.id());
            host.getPorts()
                    .outbox()
                    .sendMessage(
                            requireNonNull(shard.primaryNode()),
                            new ShardMessage(shard.shardId(), shard.primaryTerm(), config.incarnation(), 0, request));
        }
    }

    private void onBarrierPassed(DetachedCopy copy, Barrier barrier) {
        ShardMetadata shard = host.getMetadata().findShard(copy.shardId());
        if (barrier.equals(barriers.get(copy)) && shard != null && shard.inSyncVersion() == barrier.inSyncVersion()) {
            deleteCopy(copy);
        }
    }

    /** Also forgets the copies that are gone, and the barriers of those that are no longer due. */
    private List<DetachedCopy> listDeletableCopies(ClusterMetadata metadata) {
        List<DetachedCopy> copies = host.getPorts().storage().listDetachedCopies().stream()
                .filter(copy -> host.getConfig().ownsShard().test(copy.shardId()))
                .toList();
        firstSeenMillis.keySet().retainAll(Set.copyOf(copies));
        List<DetachedCopy> dueCopies =
                copies.stream().filter(copy -> isDue(metadata, copy)).toList();
        barriers.keySet().retainAll(Set.copyOf(dueCopies));
        return dueCopies;
    }

    private boolean isDue(ClusterMetadata metadata, DetachedCopy copy) {
        long detachedMillis = host.getNowMillis() - firstSeenMillis.computeIfAbsent(copy, _ -> host.getNowMillis());
        return CopyFilePolicy.mayDeleteFiles(
                metadata, copy.shardId(), host.getConfig().nodeName(), copy.historyId(), detachedMillis);
    }

    private void deleteCopy(DetachedCopy copy) {
        if (pendingDeletions.add(copy)) {
            CopyStorage storage = host.getPorts().storage();
            host.getPorts()
                    .executor()
                    .execute(
                            () -> {
                                storage.deleteDetachedCopy(copy);
                                return copy;
                            },
                            pendingDeletions::remove,
                            failure -> {
                                LOG.warn("cannot delete {}: {}", copy, failure.toString());
                                pendingDeletions.remove(copy);
                            });
        }
    }
}
