package io.seqstore.controller.state;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.CopyContent;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The promotion rules. It removes a copy from an in-sync set only after an operator has accepted data loss. */
final class PrimarySelector {
    /** How long live nodes may take to report once a copy can be promoted. Safety does not depend on it. */
    static final long REPORT_TIMEOUT_MILLIS = 5_000;

    /** How long a primary may take to hand off before its successor is promoted regardless. */
    static final long HANDOFF_TIMEOUT_MILLIS = 2_000;

    private static final Comparator<CopyContent> PROGRESS_ORDER = Comparator.comparingLong(CopyContent::reconciledTerm)
            .thenComparingLong(CopyContent::globalCheckpoint)
            .thenComparingLong(CopyContent::maxSeqNo);

    private final MetadataEditor editor;

    PrimarySelector(MetadataEditor editor) {
        this.editor = editor;
    }

    ShardMetadata updatePrimary(ShardMetadata shard, PendingShard pending, long nowMillis) {
        ShardMetadata updated = editor.getMetadata().hasStartedPrimary(shard)
                ? replaceCutOffPrimary(shard)
                : replacePrimary(shard, pending, nowMillis);
        if (updated.inSyncVersion() != shard.inSyncVersion()) {
            pending.endWait();
        }
        updated =
                editor.getMetadata().hasStartedPrimary(updated) ? updateHandoff(updated, pending, nowMillis) : updated;
        return updated.primaryTerm() > shard.primaryTerm() ? restartRetentionWindows(updated, nowMillis) : updated;
    }

    /** Only the previous primary knew which copies were catching up, so each counts as present for as long as its node was.
     *
     * @param nowMillis 0 lets the evaluation of the shard set the time
     */
    ShardMetadata restartRetentionWindows(ShardMetadata shard, long nowMillis) {
        ShardMetadata updated = shard;
        for (AssignedCopy copy : shard.assignedCopies()) {
            NodeMetadata node = getNode(copy);
            if (copy.outOfSyncSinceMillis() != 0 && !node.isAtFloodStage() && !node.isImpaired()) {
                long sinceMillis =
                        node.isLive() ? nowMillis : Math.max(copy.outOfSyncSinceMillis(), node.stateSinceMillis());
                updated = updated.withAssignedCopy(copy.withSyncState(sinceMillis, copy.mayHaveMissedWrites()));
            }
        }
        return updated;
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

    /**
     * A primary that has lost every replica cannot tell which end of the links is broken, and the reports of all nodes can. A successor
     * that has not restarted has the admitted files. A restarted one must report its files, which it does only while there is no primary.
     * Its disk must be proven: the old primary would otherwise be promoted alone, and be replaced again without end.
     */
    private ShardMetadata replaceCutOffPrimary(ShardMetadata shard) {
        ClusterMetadata metadata = editor.getMetadata();
        InSyncCopy primary = requireNonNull(shard.findPrimary());
        if (shard.inSyncCopies().size() > 1
                || !metadata.getNode(primary.nodeName()).linksImpaired()) {
            return shard;
        }
        InSyncCopy successor = shard.eligibleCopies().stream()
                .filter(copy -> canSucceedCutOffPrimary(shard, copy))
                .min(Comparator.comparing(this::hasRestarted))
                .orElse(null);
        if (successor == null) {
            return shard;
        }
        List<InSyncCopy> eligibleCopies = new ArrayList<>(shard.eligibleCopies());
        eligibleCopies.set(eligibleCopies.indexOf(successor), primary);
        return shard.withCandidates(List.of(successor), eligibleCopies)
                .withPrimary(hasRestarted(successor) ? null : successor.nodeName());
    }

    private boolean canSucceedCutOffPrimary(ShardMetadata shard, InSyncCopy eligibleCopy) {
        AssignedCopy copy = requireNonNull(shard.findAssignedCopy(eligibleCopy.nodeName()));
        return !getNode(copy).isImpaired()
                && !isLeaving(shard, copy.nodeName())
                && isPromotable(shard, copy)
                && (!hasRestarted(eligibleCopy) || editor.getMetadata().isCopyProven(shard, copy));
    }

    private boolean hasRestarted(InSyncCopy copy) {
        return editor.getMetadata().getNode(copy.nodeName()).incarnation() != copy.incarnation();
    }

    private ShardMetadata replacePrimary(ShardMetadata shard, PendingShard pending, long nowMillis) {
        if (shard.conflictNode() != null) {
            return shard;
        }
        if (pending.isMetadataLost()) {
            return promoteAfterMetadataLoss(shard, pending);
        }
        if (shard.primaryTerm() == 0) {
            return startFirstTerm(shard, pending, nowMillis);
        }
        Optional<String> notRestarted = streamStartedReplicas(shard).min(createPreferenceOrder(shard));
        if (notRestarted.isPresent()) {
            return shard.withPrimary(notRestarted.get());
        }
        if (shard.primaryNode() == null) {
            return promoteReportedCopy(shard, pending, nowMillis);
        }
        // A primary that is cut off only from the controller keeps serving, so it stays until there is an alternative.
        List<NodeMetadata> nodes = filterCopies(shard, copy -> isPromotable(shard, copy)).stream()
                .map(this::getNode)
                .toList();
        boolean mayBeServing = nodes.stream().anyMatch(node -> shard.isPrimary(node.name(), node.incarnation()));
        return mayBeServing && nodes.stream().noneMatch(NodeMetadata::isLive) ? shard : shard.withPrimary(null);
    }

    private ShardMetadata startFirstTerm(ShardMetadata shard, PendingShard pending, long nowMillis) {
        List<CopyReport> reports = filterLive(listUsableReports(shard.assignedCopies(), pending));
        return reports.isEmpty() || awaitsLiveNode(shard.assignedCopies(), pending, nowMillis)
                ? shard
                : promoteAmong(shard, reports);
    }

    /** A copy with a proven disk needs no other. Without one, any candidate may be the only one with a current disk,
     * and one that cannot be compared with another may be an old image. */
    private ShardMetadata promoteReportedCopy(ShardMetadata shard, PendingShard pending, long nowMillis) {
        ClusterMetadata metadata = editor.getMetadata();
        List<AssignedCopy> promotableCopies = filterCopies(shard, copy -> isPromotable(shard, copy));
        List<CopyReport> provenReports =
                filterLive(listUsableReports(filterCopies(shard, copy -> metadata.isCopyProven(shard, copy)), pending));
        if (!provenReports.isEmpty()) {
            return awaitsLiveNode(promotableCopies, pending, nowMillis)
                    ? shard
                    : promoteAmong(shard, preferUnimpairedLinks(provenReports));
        }
        List<AssignedCopy> trustedCopies = filterCopies(shard, copy -> metadata.isDiskTrusted(shard, copy));
        List<CopyReport> failedReports = streamReports(trustedCopies, pending)
                .filter(CopyReport::isFailedWithKnownContent)
                .toList();
        if (countConclusiveReports(trustedCopies, pending) + failedReports.size() < trustedCopies.size()
                || awaitsLiveNode(shard.assignedCopies(), pending, nowMillis)) {
            return shard.withHandoffNode(null);
        }
        List<CopyReport> reports = listUsableReports(promotableCopies, pending);
        List<CopyReport> completeReports = findCompleteReports(reports).stream()
                .filter(report -> failedReports.stream()
                        .allMatch(failed -> report.content().covers(failed.content())))
                .toList();
        if (completeReports.isEmpty()) {
            return requestMerge(shard, reports);
        }
        // An intact candidate has reached every global checkpoint, so a copy with a higher one shows that none is left.
        long maxSeqNo = completeReports.getFirst().content().maxSeqNo();
        boolean corroborated = reports.size() + failedReports.size() > 1
                || metadata.isConfirmedSoleCandidate(
                        shard, completeReports.getFirst().nodeName());
        return listUsableReports(shard.assignedCopies(), pending).stream()
                .filter(report -> report.content().globalCheckpoint() > maxSeqNo)
                .findFirst()
                .map(report -> shard.withHandoffNode(null).withConflictNode(report.nodeName()))
                .orElseGet(() -> corroborated ? promoteAmong(shard, completeReports) : shard.withHandoffNode(null));
    }

    /** The lost changes may have admitted any assigned copy and removed any other, so neither set is evidence. */
    private ShardMetadata promoteAfterMetadataLoss(ShardMetadata shard, PendingShard pending) {
        boolean wasNew =
                shard.inSyncCopies().isEmpty() && shard.eligibleCopies().isEmpty();
        List<CopyReport> candidateReports =
                listUsableReports(filterCopies(shard, copy -> wasNew || isPromotable(shard, copy)), pending);
        if (candidateReports.isEmpty()
                || countConclusiveReports(shard.assignedCopies(), pending)
                        < shard.assignedCopies().size()) {
            return shard.withHandoffNode(null);
        }
        List<CopyReport> reports = streamReports(shard.assignedCopies(), pending)
                .filter(report ->
                        candidateReports.contains(report) || report.content().reconciledTerm() > 0)
                .toList();
        List<CopyReport> completeReports = findCompleteReports(reports);
        if (completeReports.isEmpty()) {
            return requestMerge(shard, reports);
        }
        ShardMetadata cleared = shard.withCandidates(List.of(), List.of());
        if (pending.hasUncomparedCopy()
                || candidateReports.size() < shard.assignedCopies().size()) {
            // The most advanced copy may be gone, so this is the forced promotion of a stale copy.
            cleared = startNextHistory(cleared, pending);
            CopyReport bestReport = selectBestReport(shard, completeReports);
            completeReports = List.of(bestReport);
            // A candidate that the lost changes rebuilt has been marked as failed.
            cleared = cleared.withAssignedCopy(requireNonNull(shard.findAssignedCopy(bestReport.nodeName()))
                    .withFailed(false));
        }
        pending.clearMetadataLost();
        return promoteAmong(cleared, completeReports);
    }

    /** After a loss of metadata, it skips the ids that a lost forced promotion can have used. */
    static ShardMetadata startNextHistory(ShardMetadata shard, PendingShard pending) {
        return shard.withHistoryId(
                shard.historyId() + (pending.isMetadataLost() ? Command.AcceptMetadataLoss.SKIPPED_COUNT : 1));
    }

    /** Puts every copy of {@code reports}, each known to be complete, in sync in its present incarnation, and promotes one. */
    private ShardMetadata promoteAmong(ShardMetadata shard, List<CopyReport> reports) {
        List<InSyncCopy> inSyncCopies = new ArrayList<>(shard.inSyncCopies());
        List<InSyncCopy> eligibleCopies = new ArrayList<>(shard.eligibleCopies());
        for (CopyReport report : reports) {
            inSyncCopies.remove(shard.findInSyncCopy(report.nodeName()));
            eligibleCopies.remove(shard.findEligibleCopy(report.nodeName()));
            inSyncCopies.add(createInSyncCopy(shard, report.nodeName(), report.incarnation()));
        }
        return shard.withCandidates(inSyncCopies, eligibleCopies)
                .withPrimary(selectBestReport(shard, reports).nodeName());
    }

    /** The copy with the highest checkpoint lacks only unstable operations, which it can fetch. */
    private ShardMetadata requestMerge(ShardMetadata shard, List<CopyReport> reports) {
        return shard.withHandoffNode(
                reports.isEmpty() ? null : selectBestReport(shard, reports).nodeName());
    }

    private CopyReport selectBestReport(ShardMetadata shard, List<CopyReport> reports) {
        return Collections.min(
                reports,
                Comparator.comparing(CopyReport::content, PROGRESS_ORDER.reversed())
                        .thenComparing(CopyReport::nodeName, createPreferenceOrder(shard)));
    }

    private List<CopyReport> findCompleteReports(List<CopyReport> reports) {
        return filterLive(reports).stream()
                .filter(report ->
                        reports.stream().allMatch(other -> report.content().covers(other.content())))
                .toList();
    }

    /** A copy whose disk failed may be intact, so its report does not count. */
    private long countConclusiveReports(List<AssignedCopy> copies, PendingShard pending) {
        return streamReports(copies, pending)
                .filter(report -> report.condition() != CopyReport.Condition.FAILED)
                .count();
    }

    private Stream<CopyReport> streamReports(List<AssignedCopy> copies, PendingShard pending) {
        return copies.stream().map(copy -> pending.findReport(getNode(copy))).filter(Objects::nonNull);
    }

    /** Returns whether to wait, for a bounded time, so that more copies start in sync and the primaries are balanced. */
    private boolean awaitsLiveNode(List<AssignedCopy> copies, PendingShard pending, long nowMillis) {
        return copies.stream().map(this::getNode).anyMatch(node -> node.isLive() && pending.findReport(node) == null)
                && !pending.hasWaited(REPORT_TIMEOUT_MILLIS, nowMillis);
    }

    private List<CopyReport> listUsableReports(List<AssignedCopy> copies, PendingShard pending) {
        return streamReports(copies, pending).filter(CopyReport::usable).toList();
    }

    private List<CopyReport> filterLive(List<CopyReport> reports) {
        return reports.stream()
                .filter(report ->
                        editor.getMetadata().getNode(report.nodeName()).isLive())
                .toList();
    }

    /** A copy behind impaired links would delay the new term until it is removed. It stays a candidate. */
    private List<CopyReport> preferUnimpairedLinks(List<CopyReport> reports) {
        List<CopyReport> unimpairedReports = reports.stream()
                .filter(report ->
                        !editor.getMetadata().getNode(report.nodeName()).linksImpaired())
                .toList();
        return unimpairedReports.isEmpty() ? reports : unimpairedReports;
    }

    private boolean isPromotable(ShardMetadata shard, AssignedCopy copy) {
        return editor.getMetadata().isCopyPromotable(shard, copy);
    }

    private NodeMetadata getNode(AssignedCopy copy) {
        return editor.getMetadata().getNode(copy.nodeName());
    }

    private static List<AssignedCopy> filterCopies(ShardMetadata shard, Predicate<AssignedCopy> predicate) {
        return shard.assignedCopies().stream().filter(predicate).toList();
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
                .thenComparing(
                        nodeName -> editor.getMetadata().getNode(nodeName).linksImpaired())
                .thenComparing(nodeName ->
                        requireNonNull(shard.findAssignedCopy(nodeName)).indexBehind())
                .thenComparing(editor.getPlacement()
                        .createPrimaryCountOrder(shard.shardId().indexId()));
    }
}
