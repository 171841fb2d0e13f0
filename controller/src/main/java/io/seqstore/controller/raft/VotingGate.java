package io.seqstore.controller.raft;

import io.seqstore.common.NodeAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Keeps a member that may have lost votes or entries from breaking Raft's assumptions.
 *
 * <p>Unless its directory is {@link DirectoryState#CURRENT}, it takes no part in Raft until it has the status of all other
 * voters, or more than half of them report a directory that was not replaced. Whatever it promised before is known to one
 * of those. It then starts in their highest term, and supports only candidates, itself included, with a log as advanced as
 * theirs. If most directories were replaced, a committed entry may be in no log, and it also needs an approval. Not
 * thread-safe.
 */
final class VotingGate {
    private final String nodeName;
    private final long id;
    private final Map<String, MemberStatus> statuses = new TreeMap<>();
    private boolean open;
    private boolean approved;
    private long minimumTerm;
    private EntryId minimumEntry = EntryId.NONE;

    VotingGate(String nodeName, long id, DirectoryState state) {
        this.nodeName = nodeName;
        this.id = id;
        open = state == DirectoryState.CURRENT;
    }

    void recordStatus(String voterName, MemberStatus status) {
        if (statuses.put(voterName, status) == null) {
            // The first report bounds the terms in which this member can have voted before its start.
            minimumTerm = Math.max(minimumTerm, status.term());
        }
    }

    void approveRejoin() {
        approved = true;
    }

    /** Returns the other voters, as the most advanced known log has them before and after its last change of voters. */
    List<NodeAddress> findPeers(MemberStatus ownStatus) {
        MemberStatus reference = selectMostAdvanced(ownStatus);
        return Stream.concat(reference.committedVoters().stream(), reference.latestVoters().stream())
                .filter(voter -> !voter.name().equals(nodeName))
                .distinct()
                .toList();
    }

    /**
     * Opens the gate if the reports suffice. An open gate takes the newest sufficient reports, since the entry that it
     * waits for may be an uncommitted one that its only holder has lost.
     */
    void evaluateStatuses(MemberStatus ownStatus, boolean timedOut) {
        MemberStatus reference = selectMostAdvanced(ownStatus);
        if ((hasEnoughReports(ownStatus, reference.committedVoters())
                        && hasEnoughReports(ownStatus, reference.latestVoters()))
                || (timedOut && ownStatus.directoryState() == DirectoryState.UNVERIFIED)) {
            open = true;
            minimumEntry = findPeers(ownStatus).stream()
                    .map(voter -> statuses.getOrDefault(voter.name(), ownStatus).lastEntry())
                    .max(Comparator.naturalOrder())
                    .orElse(EntryId.NONE);
        }
    }

    long getId() {
        return id;
    }

    boolean isOpen() {
        return open;
    }

    long getMinimumTerm() {
        return minimumTerm;
    }

    boolean acceptsLog(EntryId lastEntry) {
        return open && lastEntry.compareTo(minimumEntry) >= 0;
    }

    private boolean hasEnoughReports(MemberStatus ownStatus, List<NodeAddress> voters) {
        List<String> names = voters.stream()
                .map(NodeAddress::name)
                .filter(name -> !name.equals(nodeName))
                .toList();
        List<MemberStatus> reports =
                names.stream().map(statuses::get).filter(Objects::nonNull).toList();
        boolean majorityReplaced = MemberStatus.isMajorityReplaced(
                Stream.concat(reports.stream(), Stream.of(ownStatus)).toList());
        return (reports.size() == names.size() && (!majorityReplaced || approved))
                || reports.stream().filter(status -> !status.isReplaced()).count() > names.size() / 2;
    }

    private MemberStatus selectMostAdvanced(MemberStatus ownStatus) {
        return statuses.values().stream()
                .reduce(
                        ownStatus,
                        (best, status) -> status.lastEntry().compareTo(best.lastEntry()) > 0 ? status : best);
    }
}
