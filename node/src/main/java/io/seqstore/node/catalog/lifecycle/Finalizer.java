package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.PeriodicTasks;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.controller.ControllerClient;
import io.seqstore.controller.state.Command;
import io.seqstore.node.catalog.transaction.CommitGuard;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Raises the feature level for an operator, and again if that change was among lost metadata. Thread-safe. */
public final class Finalizer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Finalizer.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    private final ControllerClient controller;
    private final MetadataAccess metadataAccess;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("finalizer").factory());

    /** @param directoryLevel the level of this node's data directory, which only the cluster's metadata raises */
    public Finalizer(ControllerClient controller, MetadataAccess metadataAccess, IntSupplier directoryLevel) {
        this.controller = controller;
        this.metadataAccess = metadataAccess;
        PeriodicTasks.scheduleTask(executor, CHECK_INTERVAL, () -> restoreLostLevel(directoryLevel.getAsInt()));
    }

    /** Blocks, and returns metadata that has the level. */
    public ClusterMetadata finalizeLevel(int level, CommitGuard guard) {
        metadataAccess.commitChanges(metadata -> PolicyUpgrade.planChanges(metadata, level));
        metadataAccess.commitChanges(metadata -> planEstimateRemoval(metadata, level));
        return guard.executeCommand(controller, new Command.FinalizeFeatureLevel(level))
                .join();
    }

    /** An index that release 0.4.0 restored has the key for estimates, but its segments have none, and a rebuild must agree with them. */
    private static List<MetadataChange> planEstimateRemoval(ClusterMetadata metadata, int level) {
        if (level < Release.FEATURE_LEVEL_0_5_0 || FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_5_0)) {
            return List.of();
        }
        FeatureLevels.requireFinalizable(metadata, level);
        return metadata.getIndices().stream()
                .filter(index ->
                        index.settings().hasEstimatesKey() && index.settings().getArchive() == null)
                .<MetadataChange>map(index -> new MetadataChange.UpdateSettings(
                        index.indexId(), Map.of(), List.of(IndexSettings.ESTIMATES_TIMESTAMPS_KEY)))
                .toList();
    }

    /** This node cannot roll back, and keeps writing files that the nodes with a lower level refuse. */
    private void restoreLostLevel(int level) {
        ClusterMetadata metadata = metadataAccess.getMetadata();
        if (!FeatureLevels.hasLevel(metadata, level)
                && !metadata.getEntries(Command.AcceptMetadataLoss.ENTRY_KIND).isEmpty()
                && FeatureLevels.getFinalizableLevel(metadata) >= level) {
            LOG.info("repeating the finalization to feature level {}, which was among lost metadata", level);
            finalizeLevel(level, _ -> {});
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
