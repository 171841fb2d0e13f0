package io.seqstore.replication.primary;

import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.ResendTimer;
import org.jspecify.annotations.Nullable;

/**
 * The primary's side of the read barrier. A required copy adopts its term before it serves, so a round that every required
 * copy answers in this term proves that none of them succeeded this primary before the round began. An eligible copy can
 * succeed it too, and is usually unreachable, so the controller answers in its stead.
 */
final class TermConfirmation {
    private final CopyContext copy;
    private final long term;
    private final ReplicationGroup group;
    private final ResendTimer controllerTimer = new ResendTimer();
    private long lastSentRound;
    private long controllerSentRound;
    private long controllerConfirmedRound;

    TermConfirmation(CopyContext copy, ReplicationGroup group) {
        this.copy = copy;
        term = copy.getLog().getTerm();
        this.group = group;
    }

    /** Returns the number of a round that begins after this call. */
    long getNextRound() {
        return lastSentRound + 1;
    }

    /**
     * Returns whether every required copy has answered {@code round} or a later one, and asks those that have not.
     *
     * @param requester a copy whose request for the barrier has already confirmed its term
     */
    boolean pollRound(long round, @Nullable Peer requester) {
        boolean completed = true;
        for (Peer peer : group.getPeers()) {
            PeerSession session = peer.session;
            if (peer.isRequired()
                    && !peer.equals(requester)
                    && (session == null || session.getConfirmedRound() < round)) {
                completed = false;
                if (session != null && !session.isConfirmingTerm()) {
                    session.confirmTerm(++lastSentRound);
                }
            }
        }
        return (!copy.hasEligibleCopies() || pollController(round)) && completed;
    }

    /** Returns whether a quorum of controllers has confirmed the term in {@code round} or a later one, and asks if not. */
    boolean pollController(long round) {
        if (controllerConfirmedRound < round) {
            askControllerIfDue();
        }
        return controllerConfirmedRound >= round;
    }

    private void askControllerIfDue() {
        if (controllerConfirmedRound == controllerSentRound) {
            controllerTimer.restart(copy.getNowMillis());
        } else if (!controllerTimer.tryFire(copy.getNowMillis())) {
            return;
        }
        long round = ++lastSentRound;
        controllerSentRound = round;
        copy.getHost()
                .getPorts()
                .controller()
                .fetchLatestMetadata(metadata -> copy.getExecutor().runAndFlush(() -> {
                    ShardMetadata shard = metadata.findShard(copy.getShardId());
                    if (shard != null && shard.primaryTerm() == term) {
                        controllerConfirmedRound = Math.max(controllerConfirmedRound, round);
                    }
                }));
    }
}
