package io.seqstore.controller.raft;

import io.seqstore.common.NodeAddress;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member that may have lost votes or entries from breaking Raft's assumptions.
 *
 * <p>Unless its directory is {@link DirectoryState#CURRENT}, it takes no part in Raft until it has the status of all other
 * voters. Whatever it promised before is known to one
 * of those. It then starts in their highest term, and supports only candidates, itself included, with a log as advanced as
 * theirs. If most directories were replaced, a committed entry may be in no log, and it also needs an approval. Not
 * thread-safe.
 */
final class VotingGate {
    private final RaftSettings settings;
    private final long id;
    private final boolean configurationNew;
    private final Map<String, MemberStatus> statuses = new TreeMap<>();
    private boolean open;
    private boolean approved;
    private @Nullable EntryId resumedTarget;
    private long minimumTerm;
    private EntryId minimumEntry = EntryId.NONE;

    /** {@code configurationNew} tells that the configured voters may be newer than the directory. */
    VotingGate(RaftSettings settings, long id, DirectoryState state, boolean configurationNew) {
        this.configurationNew = configurationNew;
        this.settings = settings;
        this.id = id;
        open = state == DirectoryState.CURRENT;
    }

    void recordStatus(NodeAddress voter, MemberStatus status) {
        if (statuses.put(voter.name(), status) == null && !open) {
            // The first report bounds the terms in which this member can have voted before its start.
            minimumTerm = Math.max(minimumTerm, status.term());
        }
    }

    /** Continues a gate that had opened with the minimum entry {@code target}, for a directory that has lost nothing since. */
    void resumeCatchUp(@Nullable EntryId target) {
        resumedTarget = target;
    }

    void approveRejoin() {
        approved = true;
    }

    /** Returns whom to ask. If the log's voters were all removed since, the configured ones know their successors. */
    List<NodeAddress> findPeers(MemberStatus ownStatus) {
        MemberStatus reference = selectMostAdvanced(ownStatus);
        return selectOthers(Stream.of(reference.committedVoters(), reference.latestVoters(), settings.initialVoters())
                .flatMap(List::stream));
    }

    /**
     * Opens the gate if the reports suffice for the voters of the most advanced log. An open gate takes the newest
     * sufficient reports, since the entry that it waits for may be an uncommitted one that its only holder has lost.
     */
    void evaluateStatuses(MemberStatus ownStatus, long elapsedMillis) {
        MemberStatus reference = selectMostAdvanced(ownStatus);
        boolean timedOut = ownStatus.directoryState() == DirectoryState.UNVERIFIED
                && !settings.rejoinTimeout().isNegative()
                && elapsedMillis > settings.rejoinTimeout().toMillis();
        // A configured voter that the known logs lack may have been added after all of them.
        Set<String> knownNames = new HashSet<>(statuses.keySet());
        reference.latestVoters().forEach(voter -> knownNames.add(voter.name()));
        boolean peersMissing = configurationNew
                && !reference.leader()
                && !selectOthers(settings.initialVoters().stream()).stream()
                        .allMatch(voter -> knownNames.contains(voter.name()));
        if (timedOut
                || isConfirmedNonVoter(reference)
                || (!peersMissing
                        && (isVoterChangeCommitted(ownStatus, reference)
                                || hasEnoughReports(ownStatus, reference.committedVoters()))
                        && hasEnoughReports(ownStatus, reference.latestVoters()))) {
            if (!open && approved && !reference.lastEntry().equals(EntryId.NONE)) {
                minimumTerm = Math.max(minimumTerm, reference.lastEntry().getNextEpochTerm());
            }
            open = true;
            if (selectOthers(reference.latestVoters().stream()).size()
                    == reference.latestVoters().size()) {
                // A non-voter gets no Raft message, and only a term shows the leader that it can be added.
                minimumTerm = Math.max(minimumTerm, 1);
            }
            minimumEntry =
                    findReports(Stream.concat(reference.committedVoters().stream(), reference.latestVoters().stream()))
                            .stream()
                            .map(MemberStatus::lastEntry)
                            .max(Comparator.naturalOrder())
                            .orElse(EntryId.NONE);
        } else if (!open && resumedTarget != null && reference.lastEntry().compareTo(resumedTarget) >= 0) {
            // An empty log needs the voters of that reference.
            open = true;
            minimumEntry = resumedTarget;
        }
    }

    List<NodeAddress> findCommittedVoters(MemberStatus ownStatus) {
        return selectMostAdvanced(ownStatus).committedVoters();
    }

    /** A member that was removed has entries, so only an empty log asks to be added. */
    @Nullable
    NodeAddress findLeaderToJoin(MemberStatus ownStatus) {
        MemberStatus reference = selectMostAdvanced(ownStatus);
        boolean configured = selectOthers(settings.initialVoters().stream()).size()
                < settings.initialVoters().size();
        if (!configured || !ownStatus.lastEntry().equals(EntryId.NONE) || !isConfirmedNonVoter(reference)) {
            return null;
        }
        return reference.latestVoters().stream()
                .filter(voter -> reference.equals(statuses.get(voter.name())))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether this member is no voter, and does not ask to become one. */
    boolean isIdleNonVoter(MemberStatus ownStatus) {
        return open && isConfirmedNonVoter(selectMostAdvanced(ownStatus)) && findLeaderToJoin(ownStatus) == null;
    }

    /**
     * Returns whether the log predates a recovery. It may then hold a snapshot, or entries with the same ids, that the
     * recovered log contradicts, and Raft replaces neither.
     */
    boolean isLogSuperseded(MemberStatus ownStatus) {
        return !ownStatus.lastEntry().equals(EntryId.NONE)
                && minimumEntry.term() >= ownStatus.lastEntry().getNextEpochTerm();
    }

    long getId() {
        return id;
    }

    boolean isOpen() {
        return open;
    }

    EntryId getMinimumEntry() {
        return minimumEntry;
    }

    long getMinimumTerm() {
        return minimumTerm;
    }

    boolean acceptsLog(EntryId lastEntry) {
        return open && lastEntry.compareTo(minimumEntry) >= 0;
    }

    /**
     * Returns whether a leader that a majority still follows does not count this member as a voter. No promise of this
     * member matters then, so it can replace a voter that is lost.
     */
    private boolean isConfirmedNonVoter(MemberStatus reference) {
        return reference.leader()
                && Stream.of(reference.committedVoters(), reference.latestVoters())
                        .allMatch(voters -> selectOthers(voters.stream()).size() == voters.size()
                                && findReports(voters.stream()).stream()
                                                .filter(status ->
                                                        status.isCurrent() && status.term() == reference.term())
                                                .count()
                                        > voters.size() / 2);
    }

    /** Applies Raft's commit rule, since a power loss can precede the snapshot that records a change of the voters. */
    private boolean isVoterChangeCommitted(MemberStatus ownStatus, MemberStatus reference) {
        long term = reference.lastEntry().term();
        List<NodeAddress> voters = reference.latestVoters();
        return voters.stream()
                        .map(voter ->
                                voter.name().equals(settings.localAddress().name())
                                        ? ownStatus
                                        : statuses.get(voter.name()))
                        .filter(status -> status != null
                                && status.term() == term
                                && status.lastEntry().term() == term
                                && status.latestVoters().equals(voters))
                        .count()
                > voters.size() / 2;
    }

    private boolean hasEnoughReports(MemberStatus ownStatus, List<NodeAddress> voters) {
        int otherCount = selectOthers(voters.stream()).size();
        List<MemberStatus> reports = findReports(voters.stream());
        boolean majorityReplaced = MemberStatus.isMajorityReplaced(
                Stream.concat(reports.stream(), Stream.of(ownStatus)).toList());
        // A silent voter may be a leader or a candidate that still counts a lost acknowledgment or vote.
        return reports.size() == otherCount && (!majorityReplaced || approved);
    }

    private List<MemberStatus> findReports(Stream<NodeAddress> voters) {
        return voters.map(voter -> statuses.get(voter.name()))
                .filter(Objects::nonNull)
                .toList();
    }

    private List<NodeAddress> selectOthers(Stream<NodeAddress> voters) {
        return voters.filter(
                        voter -> !voter.name().equals(settings.localAddress().name()))
                .distinct()
                .toList();
    }

    private MemberStatus selectMostAdvanced(MemberStatus ownStatus) {
        Comparator<MemberStatus> order =
                Comparator.comparing(MemberStatus::lastEntry).thenComparing(MemberStatus::leader);
        return statuses.values().stream()
                .reduce(ownStatus, (best, status) -> order.compare(status, best) > 0 ? status : best);
    }
}
