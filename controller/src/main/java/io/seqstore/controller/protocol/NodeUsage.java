package io.seqstore.controller.protocol;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * A node's periodic input to rebalancing. The leader keeps it in memory only.
 *
 * @param writeRates operations per second of each shard whose primary is on the node and is not idle
 * @param impairedPeers the nodes to which the node's links are slow or broken
 * @param outlierPeers those of {@code impairedPeers} that are much slower than another peer
 * @param loaded the node has been short of processor time in the last 5 s
 * @param unreachablePeers those of {@code impairedPeers} that no relay reaches either, unless the node reaches no data node at all
 */
public record NodeUsage(
        double diskUsedFraction,
        boolean atFloodStage,
        Map<ShardId, Double> writeRates,
        Set<String> impairedPeers,
        boolean diskFailed,
        Set<String> outlierPeers,
        boolean loaded,
        Set<String> unreachablePeers) {
    public NodeUsage(
            double diskUsedFraction,
            boolean atFloodStage,
            Map<ShardId, Double> writeRates,
            Set<String> impairedPeers,
            boolean diskFailed,
            Set<String> outlierPeers,
            boolean loaded) {
        this(diskUsedFraction, atFloodStage, writeRates, impairedPeers, diskFailed, outlierPeers, loaded, Set.of());
    }

    public NodeUsage(
            double diskUsedFraction, boolean atFloodStage, Map<ShardId, Double> writeRates, Set<String> impairedPeers) {
        this(diskUsedFraction, atFloodStage, writeRates, impairedPeers, false, Set.of(), false);
    }

    public static NodeUsage readFrom(WireReader reader) {
        double diskUsedFraction = reader.readDouble();
        boolean atFloodStage = reader.readBoolean();
        Map<ShardId, Double> writeRates = new HashMap<>();
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
            writeRates.put(reader.readShardId(), reader.readDouble());
        }
        return new NodeUsage(
                diskUsedFraction,
                atFloodStage,
                writeRates,
                Set.copyOf(reader.readList(WireReader::readString)),
                reader.hasRemaining() && reader.readBoolean(),
                reader.hasRemaining() ? Set.copyOf(reader.readList(WireReader::readString)) : Set.of(),
                reader.hasRemaining() && reader.readBoolean(),
                reader.hasRemaining() ? Set.copyOf(reader.readList(WireReader::readString)) : Set.of());
    }

    public WireWriter encode() {
        WireWriter writer = new WireWriter()
                .writeDouble(diskUsedFraction)
                .writeBoolean(atFloodStage)
                .writeVarInt(writeRates.size());
        writeRates.forEach((shardId, rate) -> writer.writeShardId(shardId).writeDouble(rate));
        return writer.writeCollection(impairedPeers, (nodeName, output) -> output.writeString(nodeName))
                .writeBoolean(diskFailed)
                .writeCollection(outlierPeers, (nodeName, output) -> output.writeString(nodeName))
                .writeBoolean(loaded)
                .writeCollection(unreachablePeers, (nodeName, output) -> output.writeString(nodeName));
    }
}
