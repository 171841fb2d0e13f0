package io.seqstore.controller.protocol;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * A long poll, of which a node keeps one open with every controller. The leader answers as soon as it has a higher
 * version or term, with its term, the {@link ClusterWitness} of its state and a list of {@link MetadataDelta}s. A delta with base version
 * 0 is a full snapshot. An expired poll gets term 0 and the voters, since the leader may not be among the node's
 * {@code cluster.controllers}.
 */
public record MetadataPoll(ClusterWitness witness, long version, long leaderTerm) {
    public static final long EXPIRY_MILLIS = 5_000;

    public static MetadataPoll readFrom(WireReader reader) {
        return new MetadataPoll(ClusterWitness.readFrom(reader), reader.readVarLong(), reader.readVarLong());
    }

    public WireWriter encode() {
        return witness.writeTo(new WireWriter(96)).writeVarLong(version).writeVarLong(leaderTerm);
    }
}
