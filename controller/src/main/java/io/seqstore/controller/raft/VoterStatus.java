package io.seqstore.controller.raft;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.MessageTypes;
import io.seqstore.transport.Lane;
import io.seqstore.transport.Transport;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A controller's Raft state, as it reports it to the other controllers.
 *
 * @param gateId identifies the {@link RejoinGate}, and so one opening of the directory
 * @param lastEntry {@link #NO_ENTRY} for an empty log
 * @param leaderDisconnected the connection to the leader has closed and cannot be opened again
 */
record VoterStatus(
        long gateId, long term, TermIndex lastEntry, DirectoryState directoryState, boolean leaderDisconnected) {
    static final TermIndex NO_ENTRY = TermIndex.valueOf(0, -1);

    private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(500);

    /** Passes each answer to {@code consumer} with the voter's name, and completes when every request has ended. */
    static CompletableFuture<?> requestAll(
            Transport transport, List<NodeAddress> voters, BiConsumer<String, VoterStatus> consumer) {
        return CompletableFuture.allOf(voters.stream()
                .map(voter -> transport
                        .request(voter, Lane.CONTROL, MessageTypes.RAFT_STATUS, new WireWriter(0), REQUEST_TIMEOUT)
                        .thenAccept(response -> consumer.accept(voter.name(), readFrom(response))))
                .toArray(CompletableFuture[]::new));
    }

    /** Returns the name of the voter with the most advanced log, and the first name among equals. */
    static String selectMostAdvanced(Map<String, VoterStatus> statuses) {
        return Collections.max(
                        new TreeMap<>(statuses).entrySet(),
                        Map.Entry.comparingByValue(Comparator.comparing(VoterStatus::lastEntry)))
                .getKey();
    }

    boolean isReplaced() {
        return directoryState == DirectoryState.REPLACED;
    }

    static VoterStatus readFrom(WireReader reader) {
        return new VoterStatus(
                reader.readLong(),
                reader.readLong(),
                TermIndex.valueOf(reader.readLong(), reader.readLong()),
                reader.readEnum(DirectoryState.values()),
                reader.readBoolean());
    }

    WireWriter encode() {
        return new WireWriter()
                .writeLong(gateId)
                .writeLong(term)
                .writeLong(lastEntry.getTerm())
                .writeLong(lastEntry.getIndex())
                .writeEnum(directoryState)
                .writeBoolean(leaderDisconnected);
    }
}
