package io.seqstore.transport;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** Names both ends of a connection. {@code clusterUuid} is empty until the sender has joined a cluster. */
record Handshake(String clusterName, String clusterUuid, NodeAddress sender, String receiverName, Lane lane) {
    static final int MAX_BYTES = 4096;

    private static final int MAGIC = 0x54514553;
    private static final int WIRE_VERSION = 2;

    static Handshake readFrom(WireReader reader) {
        int magic = reader.readInt();
        int wireVersion = reader.readVarInt();
        if (magic != MAGIC || wireVersion != WIRE_VERSION) {
            throw new CorruptDataException("handshake has magic=%08x and wireVersion=%d, expected %08x and %d"
                    .formatted(magic, wireVersion, MAGIC, WIRE_VERSION));
        }
        return new Handshake(
                reader.readString(),
                reader.readString(),
                new NodeAddress(reader.readString(), reader.readEndpoint()),
                reader.readString(),
                reader.readEnum(Lane.values()));
    }

    Frame toFrame() {
        WireWriter writer = new WireWriter()
                .writeInt(MAGIC)
                .writeVarInt(WIRE_VERSION)
                .writeString(clusterName)
                .writeString(clusterUuid)
                .writeString(sender.name())
                .writeEndpoint(sender.endpoint())
                .writeString(receiverName);
        return new Frame(Frame.Kind.HANDSHAKE, 0, 0, writer.writeEnum(lane));
    }

    boolean isSameCluster(Handshake other) {
        return clusterName.equals(other.clusterName)
                && (clusterUuid.isEmpty() || other.clusterUuid.isEmpty() || clusterUuid.equals(other.clusterUuid));
    }

    @Override
    public String toString() {
        return "node [" + sender.name() + "] of cluster [" + clusterName + "/" + clusterUuid + "]";
    }
}
