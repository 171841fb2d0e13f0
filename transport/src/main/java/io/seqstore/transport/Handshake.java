package io.seqstore.transport;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.Endpoint;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** Identifies the connecting node. {@code clusterUuid} is empty until that node has joined a cluster. */
record Handshake(String clusterName, String clusterUuid, String nodeName, Endpoint endpoint, Lane lane) {
    static final int MAX_BYTES = 4096;

    private static final int MAGIC = 0x54514553;
    private static final int WIRE_VERSION = 1;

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
                reader.readString(),
                reader.readEndpoint(),
                reader.readEnum(Lane.values()));
    }

    Frame toFrame() {
        WireWriter writer = new WireWriter()
                .writeInt(MAGIC)
                .writeVarInt(WIRE_VERSION)
                .writeString(clusterName)
                .writeString(clusterUuid)
                .writeString(nodeName)
                .writeEndpoint(endpoint);
        return new Frame(Frame.Kind.HANDSHAKE, 0, 0, writer.writeEnum(lane));
    }

    boolean isSameCluster(Handshake other) {
        return clusterName.equals(other.clusterName)
                && (clusterUuid.isEmpty() || other.clusterUuid.isEmpty() || clusterUuid.equals(other.clusterUuid));
    }

    @Override
    public String toString() {
        return "node [" + nodeName + "] of cluster [" + clusterName + "/" + clusterUuid + "]";
    }
}
