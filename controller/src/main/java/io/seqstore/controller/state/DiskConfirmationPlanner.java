package io.seqstore.controller.state;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskConfirmation;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.NodeMetadata;
import org.jspecify.annotations.Nullable;

/** Maintains the {@link DiskConfirmation} of each node. */
final class DiskConfirmationPlanner {
    private DiskConfirmationPlanner() {}

    /** Runs after {@code command} has been applied to the node, whose metadata was {@code previous}. */
    static void recordRegistration(
            MetadataEditor editor, @Nullable NodeMetadata previous, Command.RegisterNode command) {
        ClusterMetadata metadata = editor.getMetadata();
        NodeMetadata node = metadata.getNode(command.descriptor().name());
        if (previous == null
                || previous.incarnation() == node.incarnation()
                || !FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_4_0)) {
            return;
        }
        DiskConfirmation inherited = previous.diskConfirmation();
        // Only the previous process knew the position that the missing answers were to be compared with.
        long oldestIncarnation = inherited.pending() ? previous.incarnation() : inherited.oldestIncarnation();
        boolean unproven = node.oldestProvenIncarnation() == node.incarnation();
        if (unproven && node.oldestTrustedIncarnation() < node.incarnation()) {
            // The directory may be a copy, whose original has acknowledged more. A copy of the only node is a cluster
            // of its own, and an original that had stopped would have registered again first.
            boolean hadStopped = command.followsOrderlyStop() && command.diskIncarnation() == previous.incarnation();
            boolean moved = !node.transportEndpoint().equals(previous.transportEndpoint())
                    && !hadStopped
                    && metadata.getNodes().size() > 1;
            // The candidates of a disk that returns get a new incarnation, which would hide an unconfirmed start.
            boolean returned = node.oldestTrustedIncarnation() > previous.oldestTrustedIncarnation();
            if (moved || (returned && oldestIncarnation > 0)) {
                oldestIncarnation = node.incarnation();
            }
        }
        editor.putNode(node.withDiskConfirmation(
                new DiskConfirmation(oldestIncarnation, unproven && !command.positionQueryComplete())));
    }

    static void completeQuery(MetadataEditor editor, Command.CompletePositionQuery command) {
        NodeMetadata node = editor.getMetadata().findNode(command.nodeName());
        if (node != null && node.incarnation() == command.incarnation()) {
            long oldestIncarnation =
                    command.diskCurrent() ? node.diskConfirmation().oldestIncarnation() : node.incarnation();
            editor.putNode(node.withDiskConfirmation(new DiskConfirmation(oldestIncarnation, false)));
        }
    }
}
