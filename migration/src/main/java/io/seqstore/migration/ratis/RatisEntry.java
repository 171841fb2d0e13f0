package io.seqstore.migration.ratis;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A decoded {@code LogEntryProto}.
 *
 * @param commands the state machine's input, if the entry has one
 * @param voters present in a configuration entry, with which every term starts. Of a joint configuration, these are the
 *     old voters: the entry that ends it adds or removes one.
 */
public record RatisEntry(
        long term,
        long index,
        byte @Nullable [] commands,
        @Nullable List<NodeAddress> voters) {
    private static final int TERM_FIELD = 1;
    private static final int INDEX_FIELD = 2;
    private static final int STATE_MACHINE_ENTRY_FIELD = 3;
    private static final int CONFIGURATION_FIELD = 4;
    private static final int LOG_DATA_FIELD = 1;
    private static final int PEERS_FIELD = 1;
    private static final int OLD_PEERS_FIELD = 2;
    private static final int PEER_ID_FIELD = 1;
    private static final int PEER_ADDRESS_FIELD = 2;

    static RatisEntry parse(ByteString bytes) throws InvalidProtocolBufferException {
        UnknownFieldSet entry = UnknownFieldSet.parseFrom(bytes);
        byte[] commands = null;
        if (entry.hasField(STATE_MACHINE_ENTRY_FIELD)) {
            commands = getBytes(parseMessage(entry, STATE_MACHINE_ENTRY_FIELD), LOG_DATA_FIELD)
                    .toByteArray();
        }
        return new RatisEntry(
                getNumber(entry, TERM_FIELD),
                getNumber(entry, INDEX_FIELD),
                commands,
                entry.hasField(CONFIGURATION_FIELD) ? parseVoters(parseMessage(entry, CONFIGURATION_FIELD)) : null);
    }

    private static List<NodeAddress> parseVoters(UnknownFieldSet configuration) throws InvalidProtocolBufferException {
        List<NodeAddress> voters = new ArrayList<>();
        int field = configuration.hasField(OLD_PEERS_FIELD) ? OLD_PEERS_FIELD : PEERS_FIELD;
        for (ByteString bytes : configuration.getField(field).getLengthDelimitedList()) {
            UnknownFieldSet peer = UnknownFieldSet.parseFrom(bytes);
            voters.add(new NodeAddress(
                    getBytes(peer, PEER_ID_FIELD).toStringUtf8(),
                    Endpoint.parse(getBytes(peer, PEER_ADDRESS_FIELD).toStringUtf8())));
        }
        return voters;
    }

    private static UnknownFieldSet parseMessage(UnknownFieldSet message, int field)
            throws InvalidProtocolBufferException {
        return UnknownFieldSet.parseFrom(getBytes(message, field));
    }

    /** Protocol Buffers omits a field whose value is 0 or empty. */
    private static long getNumber(UnknownFieldSet message, int field) {
        return message.getField(field).getVarintList().stream().findFirst().orElse(0L);
    }

    private static ByteString getBytes(UnknownFieldSet message, int field) {
        return message.getField(field).getLengthDelimitedList().stream()
                .findFirst()
                .orElse(ByteString.EMPTY);
    }
}
