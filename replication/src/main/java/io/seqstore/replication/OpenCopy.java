package io.seqstore.replication;

import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.Role;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.replication.primary.ConflictRole;
import io.seqstore.replication.primary.PrimaryRole;
import io.seqstore.replication.replica.MergeRole;
import io.seqstore.replication.replica.ReplicaRole;
import org.jspecify.annotations.Nullable;

/** A copy with usable files. It fences messages by term and incarnation, and gives each term its role. */
final class OpenCopy {
    private final CopyContext context;
    private final CopyLog log;
    private final long creationIncarnation;
    private final TombstoneExpiry tombstoneExpiry;
    private Role role;
    private @Nullable String previousPrimaryNode;

    /** The highest session id of the closed roles, valid only in {@link #closedSessionTerm}. */
    private long closedSessionId;

    private long closedSessionTerm;

    OpenCopy(CopyContext context) {
        this.context = context;
        log = context.getLog();
        creationIncarnation = log.getStore().getState().creationIncarnation();
        tombstoneExpiry = new TombstoneExpiry(context);
        role = new ReplicaRole(context);
    }

    CopyContext getContext() {
        return context;
    }

    /** Returns whether these files are the ones that were admitted, so that they may be promoted. */
    boolean isPromotable(ShardMetadata shard) {
        InSyncCopy member = shard.findCandidate(context.getNodeName());
        return log.getHistoryId() == shard.historyId()
                && (member == null || creationIncarnation <= member.incarnation());
    }

    /** Returns whether a file copy is replacing the store, so that no event may be handled. */
    boolean isInstalling() {
        return role instanceof ReplicaRole replica && replica.isInstalling();
    }

    /** Returns whether a file copy has begun to replace the files, which no promotion can then need. */
    boolean isReceivingFiles() {
        return role instanceof ReplicaRole replica
                && replica.isReceivingFiles()
                && context.getShard().findCandidate(context.getNodeName()) == null;
    }

    boolean isFileCopyProgressing() {
        return role instanceof ReplicaRole replica && replica.isFileCopyProgressing();
    }

    /** Returns the highest session id that this copy joined in the log's term, also in an earlier role, or 0. */
    long getSessionId() {
        return Math.max(
                role instanceof ReplicaRole replica ? replica.getSessionId() : 0,
                closedSessionTerm == log.getTerm() ? closedSessionId : 0);
    }

    @Nullable
    PrimaryRole findPrimaryRole() {
        return role instanceof PrimaryRole primary ? primary : null;
    }

    void applyMetadata(ShardMetadata shard) {
        if (context.getShard().primaryNode() != null) {
            previousPrimaryNode = context.getShard().primaryNode();
        }
        context.setShard(shard);
        if (!isInstalling()) {
            adoptMetadataTerm();
            role.onMetadataChanged();
        }
    }

    void onMessage(String senderNode, ShardMessage message) {
        if (isInstalling() || message.term() < log.getTerm() || isStoppedByConflict()) {
            return;
        }
        if (message.term() > log.getTerm()) {
            if (message.payload() instanceof ToPrimary) {
                return; // The metadata that promotes this copy has not arrived yet.
            }
            followTerm(message.term());
        }
        if (message.payload() instanceof ToReplica.TailRequest request) {
            MergeRole.answerRequest(context, senderNode, request);
            return;
        }
        role.onMessage(senderNode, message);
        String conflictNode = role instanceof PrimaryRole primary ? primary.findConflictNode() : null;
        if (conflictNode != null) {
            resetRole("history conflict");
            role = new ConflictRole(context, conflictNode);
        }
    }

    void flush() {
        if (!isInstalling()) {
            tombstoneExpiry.expireIfDue();
            adoptMetadataTerm();
            context.getReads().startBarrier(role);
            do {
                role.flush();
                context.getReads().completeCoveredReads();
            } while (context.getReads().startBarrier(role));
        }
    }

    void tick() {
        role.tick();
        context.getReads().tick(role);
    }

    void persistState() {
        if (!isInstalling()) {
            log.persistState();
        }
    }

    boolean hasUnexpiredTombstones() {
        return tombstoneExpiry.isPending();
    }

    boolean isQuiet() {
        return context.getReads().isEmpty() && role.isQuiet();
    }

    boolean isIdle() {
        return !log.hasPendingSync() && context.getReads().isEmpty() && role.isIdle();
    }

    void close(String reason) {
        role.close(reason);
        context.getReads().failAllReads(reason);
    }

    CopyStatus getStatus(@Nullable String failure, boolean recoverable) {
        int gapCount = log.getDurableSlots().getRangeCount() - (log.getLocalCheckpoint() < 0 ? 0 : 1);
        return new CopyStatus(
                context.getShardId(),
                context.getCopyId(),
                log.getHistoryId(),
                failure == null && role instanceof PrimaryRole,
                failure == null && context.isInSync(),
                log.getTerm(),
                log.getMaxSeqNo(),
                log.getLocalCheckpoint(),
                log.getGlobalCheckpoint(),
                log.getRetentionFloor(),
                gapCount,
                context.getRecovery().getStatus(),
                failure,
                log.getVoidedSlots(),
                log.getHeldSlots(),
                recoverable);
    }

    /** A successor would continue the same history, so only a forced promotion ends a conflict. */
    private boolean isStoppedByConflict() {
        return role instanceof ConflictRole && context.getShard().historyId() == log.getHistoryId();
    }

    private void adoptMetadataTerm() {
        if (isStoppedByConflict()) {
            return;
        }
        ShardMetadata shard = context.getShard();
        boolean namedPrimary = context.isNamedPrimary();
        if (shard.primaryTerm() <= log.getTerm()) {
            if (!namedPrimary && role instanceof PrimaryRole) {
                resetRole("the controller revoked the primary role");
            }
        } else if (namedPrimary) {
            resetRole("term " + shard.primaryTerm() + " began");
            role = new PrimaryRole(context, describePromotion(shard));
        } else {
            followTerm(shard.primaryTerm());
        }
        if (shard.isMergeTarget(context.getNodeName())
                && shard.primaryTerm() == log.getTerm()
                && !(role instanceof MergeRole)) {
            resetRole("the shard has no primary");
            role = new MergeRole(context);
        }
    }

    private void followTerm(long term) {
        resetRole("term " + term + " began");
        log.raiseTerm(term, log.getHistoryId());
    }

    private void resetRole(String reason) {
        closedSessionId = getSessionId();
        closedSessionTerm = log.getTerm();
        role.close(reason);
        role = new ReplicaRole(context);
        context.getReads().restartReads();
    }

    private String describePromotion(ShardMetadata shard) {
        if (shard.historyId() != log.getHistoryId()) {
            return "forced promotion with historyId=" + shard.historyId();
        }
        NodeMetadata previous = previousPrimaryNode == null
                ? null
                : context.getHost().getMetadata().findNode(previousPrimaryNode);
        if (previous == null) {
            return shard.primaryTerm() == 1 ? "new shard" : "the shard had no primary";
        }
        return "replaces " + previous.name() + ", which is " + previous.state();
    }
}
