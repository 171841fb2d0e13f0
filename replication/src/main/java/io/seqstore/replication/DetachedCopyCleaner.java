package io.seqstore.replication;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DeletedIndices;
import io.seqstore.replication.copy.HostContext;
import io.seqstore.replication.port.CopyStorage;
import io.seqstore.replication.port.DetachedCopy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the detached copies of one host's shards once {@link CopyFilePolicy} allows it. Their age is the running time
 * of this process, so that no wrong clock shortens it.
 */
final class DetachedCopyCleaner {
    private static final Logger LOG = LoggerFactory.getLogger(DetachedCopyCleaner.class);

    /** A confirmation that takes longer shows that the controllers were unavailable. */
    private static final long MAX_CONFIRMATION_MILLIS = 5_000;

    /** Controllers that return confirm their old metadata until they have detected the nodes that failed meanwhile. */
    private static final long FAILURE_DETECTION_MILLIS = 60_000;

    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final HostContext host;
    private final Map<DetachedCopy, Long> firstSeenMillis = new HashMap<>();
    private final Set<DetachedCopy> pendingDeletions = new HashSet<>();
    private long waitingSinceMillis = NOT_WAITING;
    private long earliestDeletionMillis = Long.MIN_VALUE;

    DetachedCopyCleaner(HostContext host) {
        this.host = host;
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
        waitingSinceMillis = needsConfirmation ? Math.min(waitingSinceMillis, host.getNowMillis()) : NOT_WAITING;
        if (needsConfirmation) {
            // The local metadata can be from before the loss of the shard's other copies.
            host.getPorts().controller().fetchLatestMetadata(this::onMetadataConfirmed);
        }
    }

    private void onMetadataConfirmed(ClusterMetadata metadata) {
        if (waitingSinceMillis < host.getNowMillis() - MAX_CONFIRMATION_MILLIS) {
            earliestDeletionMillis = host.getNowMillis() + FAILURE_DETECTION_MILLIS;
        }
        waitingSinceMillis = NOT_WAITING;
        if (host.getNowMillis() >= earliestDeletionMillis) {
            listDeletableCopies(metadata).forEach(this::deleteCopy);
        }
    }

    private List<DetachedCopy> listDeletableCopies(ClusterMetadata metadata) {
        List<DetachedCopy> copies = host.getPorts().storage().listDetachedCopies().stream()
                .filter(copy -> host.getConfig().ownsShard().test(copy.shardId()))
                .toList();
        firstSeenMillis.keySet().retainAll(Set.copyOf(copies));
        return copies.stream()
                .filter(copy -> CopyFilePolicy.mayDeleteFiles(
                        metadata,
                        copy.shardId(),
                        host.getConfig().nodeName(),
                        copy.historyId(),
                        host.getNowMillis() - firstSeenMillis.computeIfAbsent(copy, _ -> host.getNowMillis())))
                .toList();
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
