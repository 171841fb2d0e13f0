package io.seqstore.replication.primary;

import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.ResendTimer;
import io.seqstore.replication.message.ToReplica;

/**
 * The primary's side of the read barrier. Any successor is a required copy and adopts its term before it serves, so a
 * round that every required copy answers in this term proves that no successor served before the round began.
 */
final class TermConfirmation {
    private final CopyContext copy;
    private final ReplicationGroup group;
    private final ResendTimer resendTimer = new ResendTimer();
    private long requestedRound;
    private long startedRound;
    private long completedRound;

    TermConfirmation(CopyContext copy, ReplicationGroup group) {
        this.copy = copy;
        this.group = group;
    }

    /** Returns the number of a round that begins after this call. */
    long requestRound() {
        requestedRound = startedRound + 1;
        return requestedRound;
    }

    boolean isCompleted(long round) {
        return round <= completedRound;
    }

    /** Returns the round that required copies have yet to answer, or 0. */
    long getRunningRound() {
        return startedRound > completedRound ? startedRound : 0;
    }

    boolean isIdle() {
        return completedRound == requestedRound;
    }

    void flush() {
        while (!isIdle()) {
            if (startedRound == completedRound) {
                startedRound++;
                resendTimer.restart(copy.getNowMillis());
                sendRequests();
            }
            for (Peer peer : group.getPeers()) {
                if (isAwaited(peer)) {
                    return;
                }
            }
            completedRound = startedRound;
        }
    }

    void tick() {
        if (startedRound > completedRound && resendTimer.tryFire(copy.getNowMillis())) {
            sendRequests();
        }
    }

    private void sendRequests() {
        for (Peer peer : group.getPeers()) {
            if (peer.session != null && isAwaited(peer)) {
                peer.session.sendMessage(new ToReplica.ConfirmTerm(startedRound));
            }
        }
    }

    private boolean isAwaited(Peer peer) {
        return peer.isRequired() && (peer.session == null || peer.session.getConfirmedRound() < startedRound);
    }
}
