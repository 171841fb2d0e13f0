package io.seqstore.controller.raft;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Keeps a controller that may have lost votes or log entries from breaking Raft's assumptions.
 *
 * <p>After a start, the controller takes no part in Raft until it knows the status of all other voters, or more than
 * half of them report as trusted. Whatever it promised before is known to one of those. It then accepts no
 * leader of a lower term than they had, and supports only candidates, itself included, with a higher term and a log as
 * advanced as theirs. A controller whose directory shows no sign of replacement stops waiting after a timeout, so that a
 * bare majority can restart the cluster. Thread-safe.
 */
final class RejoinGate {
    private final Map<String, VoterStatus> statuses = new HashMap<>();
    private boolean open;
    private boolean trusted;
    private long minimumTerm;
    private TermIndex minimumEntry = VoterStatus.NO_ENTRY;

    RejoinGate(boolean directoryIntact) {
        trusted = directoryIntact;
    }

    synchronized void recordStatus(String voterName, VoterStatus status) {
        if (!open && statuses.put(voterName, status) == null) {
            // Only the first report bounds the terms in which this controller can have voted before its start.
            minimumTerm = Math.max(minimumTerm, status.term());
        }
    }

    /** Opens the gate if the reports suffice, and returns whether it is open. */
    synchronized boolean tryOpen(Set<String> otherVoters, boolean timedOut) {
        long trustedCount =
                statuses.values().stream().filter(VoterStatus::trusted).count();
        if (!open
                && (statuses.keySet().containsAll(otherVoters)
                        || trustedCount > otherVoters.size() / 2
                        || (trusted && timedOut))) {
            open = true;
            minimumEntry = statuses.values().stream()
                    .map(VoterStatus::lastEntry)
                    .max(Comparator.naturalOrder())
                    .orElse(VoterStatus.NO_ENTRY);
        }
        return open;
    }

    synchronized boolean isTrusted() {
        return trusted;
    }

    synchronized void markTrusted() {
        trusted = true;
    }

    synchronized boolean acceptsLeader(long term) {
        return open && term >= minimumTerm;
    }

    /** Returns whether a voter in {@code term} whose log ends at {@code lastEntry} has all that the others reported. */
    synchronized boolean isCaughtUp(long term, TermIndex lastEntry) {
        return acceptsLeader(term) && lastEntry.compareTo(minimumEntry) >= 0;
    }

    synchronized boolean acceptsCandidate(long term, boolean preVote, TermIndex lastEntry) {
        return isCaughtUp(preVote ? minimumTerm : term - 1, lastEntry);
    }
}
