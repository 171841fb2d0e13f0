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
 */
public record NodeUsage(
        double diskUsedFraction,
        boolean atFloodStage,
        Map<ShardId, Double> writeRates,
        Set<String> impairedPeers,
        boolean diskFailed) {
    public NodeUsage(
            double diskUsedFraction, boolean atFloodStage, Map<ShardId, Double> writeRates, Set<String> impairedPeers) {
        this(diskUsedFraction, atFloodStage, writeRates, impairedPeers, false);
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
                reader.hasRemaining() && reader.readBoolean());
    }

    public WireWriter encode() {
        WireWriter writer = new WireWriter()
                .writeDouble(diskUsedFraction)
                .writeBoolean(atFloodStage)
                .writeVarInt(writeRates.size());
        writeRates.forEach((shardId, rate) -> writer.writeShardId(shardId).writeDouble(rate));
        return writer.writeCollection(impairedPeers, (nodeName, output) -> output.writeString(nodeName))
                .writeBoolean(diskFailed);
    }
}
