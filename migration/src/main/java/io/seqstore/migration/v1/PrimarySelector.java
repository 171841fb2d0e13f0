package io.seqstore.migration.v1;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The promotion rules. It removes a copy from an in-sync set only after an operator has accepted data loss. */
final class PrimarySelector {
    /** How long the other copies may take to report after the first usable one. */
    static final long REPORT_TIMEOUT_MILLIS = 5_000;

    /** How long a primary may take to hand off before its successor is promoted regardless. */
    static final long HANDOFF_TIMEOUT_MILLIS = 2_000;

    private static final Comparator<CopyReport> PROGRESS_ORDER = Comparator.comparingLong(CopyReport::term)
            .thenComparingLong(CopyReport::maxSeqNo)
            .thenComparingLong(CopyReport::globalCheckpoint);

    private final MetadataEditor editor;

    PrimarySelector(MetadataEditor editor) {
        this.editor = editor;
    }

    ShardMetadata updatePrimary(ShardMetadata shard, PendingShard pending, long nowMillis) {
        ShardMetadata updated =
                editor.getMetadata().hasStartedPrimary(shard) ? shard : replacePrimary(shard, pending, nowMillis);
        if (updated.inSyncVersion() != shard.inSyncVersion()) {
            pending.endWait();
        }
        return editor.getMetadata().hasStartedPrimary(updated) ? updateHandoff(updated, pending, nowMillis) : updated;
    }

    /** Returns {@code preferredNode} if it can take over from a running primary, else the best replica that can. */
    @Nullable
    String selectSuccessor(ShardMetadata shard, @Nullable String preferredNode) {
        return streamStartedReplicas(shard)
                .filter(nodeName -> !isLeaving(shard, nodeName))
                .min(Comparator.comparing((String nodeName) -> !nodeName.equals(preferredNode))
                        .thenComparing(createPreferenceOrder(shard)))
                .orElse(null);
    }

    private ShardMetadata updateHandoff(ShardMetadata shard, PendingShard pending, long nowMillis) {
        boolean needsHandoff = shard.handoffNode() != null || isLeaving(shard, requireNonNull(shard.primaryNode()));
        String successor = needsHandoff ? selectSuccessor(shard, shard.handoffNode()) : null;
        if (successor != null && !pending.hasWaited(HANDOFF_TIMEOUT_MILLIS, nowMillis)) {
            return shard.withHandoffNode(successor);
        }
        pending.endWait();
        return successor == null ? shard.withHandoffNode(null) : shard.withPrimary(successor);
    }

    private ShardMetadata replacePrimary(ShardMetadata shard, PendingShard pending, long nowMillis) {
        Optional<String> notRestarted = streamStartedReplicas(shard).min(createPreferenceOrder(shard));
        if (notRestarted.isPresent()) {
            return shard.withPrimary(notRestarted.get());
        }
        List<NodeMetadata> candidates = shard.assignedCopies().stream()
                .filter(copy -> shard.primaryTerm() == 0 || editor.getMetadata().isCopyPromotable(shard, copy))
                .map(copy -> editor.getMetadata().getNode(copy.nodeName()))
                .toList();
        if (shard.primaryNode() == null) {
            return promoteReportedCopy(shard, candidates, pending, nowMillis);
        }
        // A primary that is cut off only from the controller keeps serving, so it stays until there is an alternative.
        boolean mayBeServing = candidates.stream().anyMatch(node -> shard.isPrimary(node.name(), node.incarnation()));
        return mayBeServing && candidates.stream().noneMatch(NodeMetadata::isLive) ? shard : shard.withPrimary(null);
    }

    private ShardMetadata promoteReportedCopy(
            ShardMetadata shard, List<NodeMetadata> candidates, PendingShard pending, long nowMillis) {
        List<CopyReport> reports = candidates.stream()
                .filter(NodeMetadata::isLive)
                .map(pending::findReport)
                .filter(Objects::nonNull)
                .toList();
        long expectedCount = candidates.stream()
                .filter(node -> shard.primaryTerm() > 0 || node.isLive())
                .count();
        if (reports.isEmpty()
                || (reports.size() < expectedCount && !pending.hasWaited(REPORT_TIMEOUT_MILLIS, nowMillis))) {
            return shard;
        }
        CopyReport best = Collections.min(
                reports, PROGRESS_ORDER.reversed().thenComparing(CopyReport::nodeName, createPreferenceOrder(shard)));
        Stream<InSyncCopy> inSyncCopies = shard.primaryTerm() == 0
                ? reports.stream().map(report -> createInSyncCopy(shard, report.nodeName(), report.incarnation()))
                : shard.inSyncCopies().stream()
                        .map(copy -> copy.nodeName().equals(best.nodeName())
                                ? new InSyncCopy(copy.copyId(), copy.nodeName(), best.incarnation())
                                : copy);
        ShardMetadata updated = shard.withInSyncCopies(inSyncCopies.toList());
        if (pending.clearMetadataLost()) {
            updated = skipLostTerms(updated);
            if (reports.size() < shard.assignedCopies().size()) {
                // A copy that was not compared may be ahead, so this is the forced promotion of a stale copy.
                updated = updated.withInSyncCopies(
                                List.of(createInSyncCopy(shard, best.nodeName(), best.incarnation())))
                        .withNextHistoryId();
            }
        }
        return updated.withPrimary(best.nodeName());
    }

    static ShardMetadata skipLostTerms(ShardMetadata shard) {
        return shard.withPrimaryTerm(shard.primaryTerm() + Command.AcceptMetadataLoss.SKIPPED_COUNT);
    }

    static InSyncCopy createInSyncCopy(ShardMetadata shard, String nodeName, long incarnation) {
        return new InSyncCopy(requireNonNull(shard.findAssignedCopy(nodeName)).copyId(), nodeName, incarnation);
    }

    private Stream<String> streamStartedReplicas(ShardMetadata shard) {
        return shard.inSyncCopies().stream()
                .map(InSyncCopy::nodeName)
                .filter(nodeName -> !nodeName.equals(shard.primaryNode())
                        && editor.getMetadata().isCopyStarted(shard, nodeName));
    }

    private boolean isLeaving(ShardMetadata shard, String nodeName) {
        return !editor.getMetadata().getNode(nodeName).isLive()
                || requireNonNull(shard.findAssignedCopy(nodeName)).retiring();
    }

    private Comparator<String> createPreferenceOrder(ShardMetadata shard) {
        return Comparator.comparing((String nodeName) -> isLeaving(shard, nodeName))
                .thenComparing(editor.getPlacement()
                        .createPrimaryCountOrder(shard.shardId().indexId()));
    }
}
