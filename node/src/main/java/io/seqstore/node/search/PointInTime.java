package io.seqstore.node.search;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The views of a point in time. Its id encodes this record, so any node can use it, and no coordinator keeps state. A
 * client can forge an id: the caller checks the privileges for {@link #resolveIndices}, and each data node checks that
 * its context holds those indices.
 *
 * @param shards by shard index, in {@link DocumentPositions#SHARD_ORDER}
 * @param contexts the context that holds each of {@code shards}
 */
public record PointInTime(List<ShardId> shards, List<RemoteContext> contexts) {
    /** Throws status 400 if {@code id} is malformed. */
    public static PointInTime parseId(String id) {
        try {
            WireReader reader = new WireReader(Base64.getUrlDecoder().decode(id));
            List<RemoteContext> distinctContexts =
                    reader.readList(input -> new RemoteContext(input.readString(), input.readLong()));
            List<ShardId> shards = reader.readList(WireReader::readShardId);
            return new PointInTime(
                    shards,
                    shards.stream()
                            .map(_ -> distinctContexts.get(reader.readVarInt()))
                            .toList());
        } catch (RuntimeException e) {
            throw new StoreException(
                    400, "illegal_argument_exception", "cannot parse the [id] of the point in time", e);
        }
    }

    public String encodeId() {
        List<RemoteContext> distinctContexts = contexts.stream().distinct().toList();
        WireWriter writer = new WireWriter()
                .writeCollection(
                        distinctContexts,
                        (context, output) ->
                                output.writeString(context.nodeName()).writeLong(context.contextId()))
                .writeCollection(shards, (shardId, output) -> output.writeShardId(shardId));
        contexts.forEach(context -> writer.writeVarInt(distinctContexts.indexOf(context)));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
    }

    /** Returns the indices that still exist. */
    public List<IndexMetadata> resolveIndices(ClusterMetadata metadata) {
        return shards.stream()
                .map(ShardId::indexId)
                .distinct()
                .map(metadata::findIndex)
                .filter(Objects::nonNull)
                .toList();
    }

    Map<RemoteContext, List<ShardTarget>> groupTargets() {
        return IntStream.range(0, shards.size())
                .mapToObj(shardIndex -> new ShardTarget(shardIndex, shards.get(shardIndex)))
                .collect(Collectors.groupingBy(target -> contexts.get(target.shardIndex())));
    }
}
