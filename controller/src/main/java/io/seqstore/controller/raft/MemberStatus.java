package io.seqstore.controller.raft;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.ControllerMembership;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * A controller's Raft state, as it reports it to the other controllers.
 *
 * @param gateId identifies one opening of the directory
 * @param committedVoters the voters of the snapshot, which follows each committed change of them
 */
public record MemberStatus(
        long gateId,
        long term,
        EntryId lastEntry,
        DirectoryState directoryState,
        boolean leader,
        List<NodeAddress> committedVoters,
        List<NodeAddress> latestVoters) {
    /**
     * Returns whether a committed entry may be in no log, given the {@code statuses} of all voters. A sole voter has no
     * other log to wait for, so only the nodes' witnesses can stop it.
     */
    public static boolean isMajorityReplaced(Collection<MemberStatus> statuses) {
        return statuses.size() > 1
                && statuses.stream().filter(MemberStatus::isReplaced).count() > statuses.size() / 2;
    }

    /**
     * Returns whether this member acknowledges entries, given an earlier {@code leaderStatus}. A current directory does not show
     * that, since its disk may be blocked.
     */
    public boolean followsLeader(MemberStatus leaderStatus) {
        return gateId != 0 && lastEntry.compareTo(leaderStatus.lastEntry) >= 0;
    }

    boolean hasOnlyVoter(String name) {
        return Stream.concat(committedVoters.stream(), latestVoters.stream())
                .allMatch(voter -> voter.name().equals(name));
    }

    boolean isCurrent() {
        return directoryState == DirectoryState.CURRENT;
    }

    public boolean isReplaced() {
        return directoryState == DirectoryState.REPLACED;
    }

    static MemberStatus readFrom(WireReader reader) {
        return new MemberStatus(
                reader.readLong(),
                reader.readVarLong(),
                EntryId.readFrom(reader),
                reader.readEnum(DirectoryState.values()),
                reader.readBoolean(),
                ControllerMembership.readVoters(reader),
                ControllerMembership.readVoters(reader));
    }

    WireWriter encode() {
        WireWriter writer = lastEntry
                .writeTo(new WireWriter().writeLong(gateId).writeVarLong(term))
                .writeEnum(directoryState)
                .writeBoolean(leader);
        return ControllerMembership.writeVoters(
                ControllerMembership.writeVoters(writer, committedVoters), latestVoters);
    }
}
