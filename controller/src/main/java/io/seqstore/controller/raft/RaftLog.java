package io.seqstore.controller.raft;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.ControllerMembership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a Raft member stores.
 *
 * @param votedFor the name of the candidate that got this member's vote in {@code term}
 * @param entries the entries that follow {@code snapshot}, committed or not
 */
public record RaftLog(long term, @Nullable String votedFor, Snapshot snapshot, List<Entry> entries) {
    /** The voters and the state after {@code lastEntry}. A new log has {@link EntryId#NONE} and an empty state. */
    public record Snapshot(EntryId lastEntry, List<NodeAddress> voters, byte[] state) {}

    /**
     * An entry has a payload for the state machine, or the voters after one was added or removed, or neither.
     */
    public record Entry(long term, byte[] payload, List<NodeAddress> voters) {
        static Entry readFrom(WireReader reader) {
            return new Entry(reader.readVarLong(), reader.readByteArray(), ControllerMembership.readVoters(reader));
        }

        WireWriter writeTo(WireWriter writer) {
            return ControllerMembership.writeVoters(writer.writeVarLong(term).writeByteArray(payload), voters);
        }
    }

    public EntryId getLastEntry() {
        return entries.isEmpty()
                ? snapshot.lastEntry
                : new EntryId(entries.getLast().term, snapshot.lastEntry.index() + entries.size());
    }

    /** Returns the voters of the last entry that names any, which take effect before it is committed. */
    public List<NodeAddress> getVoters() {
        // It runs for each Raft message, where a stream took 3% of a cluster's CPU while indices were being created.
        for (int index = entries.size() - 1; index >= 0; index--) {
            if (!entries.get(index).voters.isEmpty()) {
                return entries.get(index).voters;
            }
        }
        return snapshot.voters;
    }
}
