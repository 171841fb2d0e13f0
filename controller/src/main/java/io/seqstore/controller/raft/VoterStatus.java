package io.seqstore.controller.raft;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A controller's Raft state, as it reports it to the other controllers.
 *
 * @param lastEntry {@link #NO_ENTRY} for an empty log
 * @param leaderDisconnected the connection to the leader has closed and cannot be opened again
 */
record VoterStatus(long term, TermIndex lastEntry, boolean trusted, boolean leaderDisconnected) {
    static final TermIndex NO_ENTRY = TermIndex.valueOf(0, -1);

    static VoterStatus readFrom(WireReader reader) {
        return new VoterStatus(
                reader.readLong(),
                TermIndex.valueOf(reader.readLong(), reader.readLong()),
                reader.readBoolean(),
                reader.readBoolean());
    }

    WireWriter encode() {
        return new WireWriter()
                .writeLong(term)
                .writeLong(lastEntry.getTerm())
                .writeLong(lastEntry.getIndex())
                .writeBoolean(trusted)
                .writeBoolean(leaderDisconnected);
    }
}
