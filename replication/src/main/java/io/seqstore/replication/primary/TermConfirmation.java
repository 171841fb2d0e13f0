package io.seqstore.replication.primary;

import org.jspecify.annotations.Nullable;

/**
 * The primary's side of the read barrier. Any successor is a required copy and adopts its term before it serves, so a
 * round that every required copy answers in this term proves that no successor served before the round began.
 */
final class TermConfirmation {
    private final ReplicationGroup group;
    private long lastSentRound;

    TermConfirmation(ReplicationGroup group) {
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
        return completed;
    }
}
