package io.seqstore.replication.replica;

import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.CopyContent;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.ResendTimer;
import io.seqstore.replication.copy.Role;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.message.ToReplica;
import java.util.ArrayList;
import java.util.List;

/**
 * The designated successor of a shard that has no primary and no disk that is proven current. It fetches the unstable
 * operations that only other copies hold, and the controller promotes it once its report covers theirs. It only adds
 * operations, so a crash or a change of successor needs no undo.
 */
public final class MergeRole implements Role {
    private final CopyContext copy;
    private final CopyLog log;
    private final ResendTimer resendTimer = new ResendTimer();

    public MergeRole(CopyContext copy) {
        this.copy = copy;
        log = copy.getLog();
    }

    /** Answers another copy's {@link ToReplica.TailRequest}, in any role. */
    public static void answerRequest(CopyContext source, String requesterNode, ToReplica.TailRequest request) {
        CopyContent content = source.getLog().getContent();
        RangeSet missingSlots = RangeSet.copyOf(content.heldSlots());
        request.filledSlots().forEachRange(missingSlots::removeRange);
        List<Batch> batches = new ArrayList<>();
        int remainingBytes = source.getLimits().chunkBytes();
        for (int index = 0; index < missingSlots.getRangeCount() && remainingBytes > 0; index++) {
            for (Batch batch : source.getLog()
                    .readBatches(missingSlots.getFrom(index), missingSlots.getTo(index), remainingBytes)) {
                batches.add(batch);
                remainingBytes -= batch.getEncodedLength();
            }
        }
        source.sendMessage(
                requesterNode,
                source.getIncarnation(),
                0,
                new ToPrimary.TailResponse(
                        source.getLog().getHistoryId(), content.reconciledTerm(), content.maxSeqNo(), batches));
    }

    @Override
    public void onMessage(String senderNode, ShardMessage message) {
        // What only a copy from an earlier reconciliation holds was voided since.
        if (message.payload() instanceof ToPrimary.TailResponse response
                && response.historyId() == log.getHistoryId()
                && response.reconciledTerm() == log.getContent().reconciledTerm()) {
            long fetchedCount =
                    response.batches().stream().mapToLong(log::mergeBatch).sum();
            if (response.maxSeqNo() > log.getMaxSeqNo()) {
                log.voidSlots(response.maxSeqNo(), response.maxSeqNo());
            }
            if (fetchedCount > 0) {
                sendRequest(senderNode, message.replicaIncarnation());
            }
        }
    }

    @Override
    public void requestBarrier(long barrierId) {}

    @Override
    public void flush() {
        if (isIdle() || !resendTimer.tryFire(copy.getNowMillis())) {
            return;
        }
        ClusterMetadata metadata = copy.getHost().getMetadata();
        for (AssignedCopy assigned : copy.getShard().assignedCopies()) {
            NodeMetadata node = metadata.getNode(assigned.nodeName());
            // Without a recorded term, only a candidate is known to have applied every void.
            if (!node.name().equals(copy.getNodeName())
                    && (log.getContent().reconciledTerm() > 0
                            || metadata.isCopyPromotable(copy.getShard(), assigned))) {
                sendRequest(node.name(), node.incarnation());
            }
        }
    }

    @Override
    public void tick() {}

    @Override
    public boolean isIdle() {
        return !copy.getShard().isMergeTarget(copy.getNodeName());
    }

    @Override
    public void close(String reason) {}

    private void sendRequest(String nodeName, long incarnation) {
        copy.sendMessage(
                nodeName,
                incarnation,
                0,
                new ToReplica.TailRequest(log.getContent().getFilledSlots()));
    }
}
