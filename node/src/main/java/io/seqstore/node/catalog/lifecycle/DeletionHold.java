package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.controller.state.Command;
import io.seqstore.node.catalog.transaction.ClockSample;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends deletions by age after an accepted loss of metadata, because a lost change may have extended a retention. The loss has no
 * timestamp, so the hold applies from its commit, and expires {@link #DURATION} after a node has recorded {@code startMillis}.
 */
public record DeletionHold(long startMillis) {
    public static final Duration DURATION = Duration.ofHours(12);
    public static final String INSTRUCTIONS =
            "check and repeat recent changes to lifecycle policies, index.lifecycle.* settings, data stream retentions and snapshot policies";

    private static final Logger LOGGER = LoggerFactory.getLogger(DeletionHold.class);
    private static final EntryType<DeletionHold> ENTRIES = new EntryType<>("deletion_hold", DeletionHold.class);
    private static final String ENTRY_NAME = "metadata_loss";

    /** Returns why nothing may be deleted by its age at {@code nowMillis}, or null if no hold applies. */
    public static @Nullable String findReason(ClusterMetadata metadata, long nowMillis) {
        if (!hasLoss(metadata)) {
            return null;
        }
        DeletionHold hold = findHoldOfLastLoss(metadata);
        if (hold != null && nowMillis >= hold.computeEndMillis()) {
            return null;
        }
        return "deletions by age are suspended after recover-metadata, "
                + (hold == null
                        ? "for " + DURATION.toHours() + " hours"
                        : "until " + Instant.ofEpochMilli(hold.computeEndMillis()))
                + ", because a lost change may have extended a retention; " + INSTRUCTIONS;
    }

    /** Records the start of a hold that lacks one. Blocks only in that case. */
    public static void recordStart(MetadataAccess metadataAccess) {
        if (!needsStart(metadataAccess.getMetadata(), FaultPoints.getWallClockMillis())) {
            return;
        }
        ClockSample clocks = metadataAccess.sampleClocks();
        if (needsStart(metadataAccess.getMetadata(), clocks.getCurrentLatestMillis()) && clocks.isConfirmed()) {
            ClusterMetadata committed =
                    metadataAccess.commitChanges(metadata -> planStart(metadata, clocks.getCurrentLatestMillis()));
            LOGGER.warn("{}", findReason(committed, clocks.earliestMillis()));
        }
    }

    /** @param latestMillis the latest of several clocks */
    static List<MetadataChange> planStart(ClusterMetadata metadata, long latestMillis) {
        return needsStart(metadata, latestMillis)
                ? List.of(ENTRIES.createChange(metadata, ENTRY_NAME, new DeletionHold(latestMillis)))
                : List.of();
    }

    /** A start in the future came from a wrong clock, and would extend the hold by its error. */
    private static boolean needsStart(ClusterMetadata metadata, long nowMillis) {
        DeletionHold hold = findHoldOfLastLoss(metadata);
        return hasLoss(metadata) && (hold == null || hold.startMillis > nowMillis);
    }

    private static boolean hasLoss(ClusterMetadata metadata) {
        return !metadata.getEntries(Command.AcceptMetadataLoss.ENTRY_KIND).isEmpty();
    }

    private static @Nullable DeletionHold findHoldOfLastLoss(ClusterMetadata metadata) {
        long version = ENTRIES.getVersion(metadata, ENTRY_NAME);
        return metadata.getEntries(Command.AcceptMetadataLoss.ENTRY_KIND).stream()
                        .allMatch(loss -> loss.version() < version)
                ? ENTRIES.findValue(metadata, ENTRY_NAME)
                : null;
    }

    private long computeEndMillis() {
        return startMillis + DURATION.toMillis();
    }
}
