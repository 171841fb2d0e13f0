package io.seqstore.node;

import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the cluster's feature level into the handshake and the data directory. */
final class FeatureLevelTracker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FeatureLevelTracker.class);

    private final FeatureLevelFile file;
    private final Transport transport;
    private final Consumer<Throwable> fatalFailureListener;
    private final ExecutorService diskExecutor = Executors.newSingleThreadExecutor(
            Thread.ofVirtual().name("feature-level").factory());

    FeatureLevelTracker(FeatureLevelFile file, Transport transport, Consumer<Throwable> fatalFailureListener) {
        this.file = file;
        this.transport = transport;
        this.fatalFailureListener = fatalFailureListener;
        transport.setFeatureLevel(file.getLevel());
    }

    /** Does not block. A failed write of the level is repeated at the next call, and the old formats are used meanwhile. */
    void observeMetadata(ClusterMetadata metadata) {
        if (metadata.getNodes().isEmpty() || !FeatureLevels.hasLevel(metadata, Release.CURRENT.minFeatureLevel())) {
            return; // A registration decides the level of a new cluster, and raises a lower one or is refused.
        }
        try {
            FeatureLevels.requireSupport(metadata, transport.getLocalAddress().name(), Release.CURRENT);
        } catch (StoreException e) {
            fatalFailureListener.accept(e);
            return;
        }
        int clusterLevel = FeatureLevels.getClusterLevel(metadata);
        transport.setFeatureLevel(Math.max(clusterLevel, file.getLevel()));
        if (!file.hasReached(clusterLevel)) {
            diskExecutor.execute(() -> recordLevel(clusterLevel));
        }
    }

    private void recordLevel(int level) {
        try {
            file.raiseLevel(level);
        } catch (IOException e) {
            LOG.warn("cannot record feature level {} in the data directory: {}", level, e.toString());
        }
    }

    @Override
    public void close() {
        diskExecutor.close();
    }
}
