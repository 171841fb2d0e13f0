package io.seqstore.controller.raft;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Keeps a controller that may have lost votes or log entries from breaking Raft's assumptions.
 *
 * <p>After a start, the controller takes no part in Raft until it knows the status of all other voters, or more than
 * half of them report a directory that was not replaced. Whatever it promised before is known to one of those. It then accepts no
 * leader of a lower term than they had, and supports only candidates, itself included, with a higher term and a log as
 * advanced as theirs. A controller whose {@link ProgressRecord} proves its directory current does not wait.
 *
 * <p>If a majority of the directories was replaced, a committed entry may be in no log. The gate then also needs the
 * approval of {@link MetadataRecovery}. Thread-safe.
 */
final class RejoinGate {
    private final Map<String, VoterStatus> statuses = new HashMap<>();
    private final long id = ThreadLocalRandom.current().nextLong();
    private boolean open;
    private boolean recoveryApproved;
    private DirectoryState directoryState = DirectoryState.REPLACED;
    private long minimumTerm;
    private TermIndex minimumEntry = VoterStatus.NO_ENTRY;

    /** Records the directory as it was opened. A vote in its own {@code term} may be lost, so none is cast in it. */
    synchronized void initializeDirectory(DirectoryState state, long term) {
        directoryState = state;
        minimumTerm = term;
        open = state == DirectoryState.CURRENT;
    }

    synchronized void recordStatus(String voterName, VoterStatus status) {
        if (!open && statuses.put(voterName, status) == null) {
            // Only the first report bounds the terms in which this controller can have voted before its start.
            minimumTerm = Math.max(minimumTerm, status.term());
        }
    }

    /** Opens the gate if the reports suffice, and returns whether it is open. */
    synchronized boolean tryOpen(Set<String> otherVoters, boolean timedOut) {
        long replacedCount =
                statuses.values().stream().filter(VoterStatus::isReplaced).count();
        boolean majorityReplaced = isMajorityReplaced(
                replacedCount + (directoryState == DirectoryState.REPLACED ? 1 : 0), otherVoters.size() + 1);
        if (!open
                && ((statuses.keySet().containsAll(otherVoters) && (!majorityReplaced || recoveryApproved))
                        || statuses.size() - replacedCount > otherVoters.size() / 2
                        || (directoryState == DirectoryState.UNVERIFIED && timedOut))) {
            open = true;
            minimumEntry = statuses.values().stream()
                    .map(VoterStatus::lastEntry)
                    .max(Comparator.naturalOrder())
                    .orElse(VoterStatus.NO_ENTRY);
        }
        return open;
    }

    /** A sole controller has no other log to wait for, so only the nodes' witnesses can stop it. */
    static boolean isMajorityReplaced(long replacedCount, int voterCount) {
        return voterCount > 1 && replacedCount > voterCount / 2;
    }

    long getId() {
        return id;
    }

    synchronized boolean isOpen() {
        return open;
    }

    synchronized void approveRecovery() {
        recoveryApproved = true;
    }

    synchronized DirectoryState getDirectoryState() {
        return directoryState;
    }

    synchronized void markCurrent() {
        directoryState = DirectoryState.CURRENT;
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
