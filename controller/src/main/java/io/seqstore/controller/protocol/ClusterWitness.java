package io.seqstore.controller.protocol;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * The newest committed metadata that a node has seen.
 *
 * @param checksum tells this version from another with the same number, which a rollback of the Raft log can produce
 * @param raftIndex a committed Raft log index, or -1
 */
public record ClusterWitness(String clusterUuid, long metadataVersion, int checksum, long raftIndex) {
    public static final ClusterWitness NONE = new ClusterWitness("", 0, 0, -1);

    public static ClusterWitness readFrom(WireReader reader) {
        return new ClusterWitness(reader.readString(), reader.readLong(), reader.readInt(), reader.readLong());
    }

    public WireWriter writeTo(WireWriter writer) {
        return writer.writeString(clusterUuid)
                .writeLong(metadataVersion)
                .writeInt(checksum)
                .writeLong(raftIndex);
    }
}
