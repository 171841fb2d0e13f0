package io.seqstore.controller.protocol;

import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Collection;
import java.util.List;

/**
 * A long poll, of which a node keeps one open with every controller. The leader answers as soon as it has a higher
 * version or term, with its term, the {@link ClusterWitness} of its state and a list of {@link MetadataDelta}s. A delta with base version
 * 0 is a full snapshot. An expired poll gets term 0 and the voters, since the leader may not be among the node's
 * {@code cluster.controllers}.
 *
 * @param readsCompressedDeltas whether the response may leave its list empty and append one of {@link CompressedDelta}s. Releases
 *     before 0.5.0 neither send nor read this field.
 */
public record MetadataPoll(ClusterWitness witness, long version, long leaderTerm, boolean readsCompressedDeltas) {
    public static final long EXPIRY_MILLIS = 5_000;

    public static MetadataPoll readFrom(WireReader reader) {
        return new MetadataPoll(
                ClusterWitness.readFrom(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.hasRemaining() && reader.readBoolean());
    }

    /** Reads the end of a response. */
    public static List<MetadataDelta> readDeltas(WireReader response) {
        List<MetadataDelta> deltas = response.readList(MetadataDelta::readFrom);
        return response.hasRemaining() ? response.readList(CompressedDelta::readDelta) : deltas;
    }

    public void writeDeltas(Collection<CompressedDelta> deltas, WireWriter response) {
        if (readsCompressedDeltas) {
            response.writeVarInt(0).writeCollection(deltas, CompressedDelta::writeTo);
        } else {
            response.writeCollection(deltas, CompressedDelta::writeUncompressed);
        }
    }

    /** Returns about the number of bytes that {@link #writeDeltas} writes. */
    public int estimateBytes(Collection<CompressedDelta> deltas) {
        return deltas.stream()
                .mapToInt(delta -> readsCompressedDeltas ? 10 + delta.getStoredLength() : delta.getRawLength())
                .sum();
    }

    public WireWriter encode() {
        return witness.writeTo(new WireWriter(96))
                .writeVarLong(version)
                .writeVarLong(leaderTerm)
                .writeBoolean(readsCompressedDeltas);
    }
}
