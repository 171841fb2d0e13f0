package io.seqstore.node.search;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.search.json.JsonFields;
import java.util.List;

/**
 * One of several disjoint parts of a scroll or a point in time. It consists of whole shards, so a document stays in its slice
 * even if it is updated between the requests that open two slices.
 */
record Slice(int id, int count) {
    /** Takes the slice out of the body, because the coordinator applies it by its choice of shards. */
    static Slice extractFrom(SearchRequest request, ClusterMetadata metadata) {
        JsonNode definition = request.body().get("slice");
        if (definition == null || definition.isNull()) {
            return new Slice(0, 1);
        }
        if (request.scrollKeepAlive() == null && request.pointInTime() == null) {
            throw StoreException.ofIllegalArgument("[slice] requires [scroll] or [pit]");
        }
        FeatureLevels.requireLevel(metadata, Release.FEATURE_LEVEL_0_4_0, "[slice]");
        request.body().remove("slice");
        JsonFields fields = JsonFields.ofSupportedKeys("slice", definition, "id", "max");
        Slice slice = new Slice(fields.getInt("id", -1, 0), fields.getInt("max", 0, 1));
        if (slice.id < 0 || slice.id >= slice.count) {
            throw StoreException.ofIllegalArgument("[slice] requires an [id] from 0 to [max] minus 1, but they are ["
                    + slice.id + "] and [" + slice.count + "]");
        }
        return slice;
    }

    List<ShardTarget> selectTargets(List<ShardTarget> targets) {
        return targets.stream()
                .filter(target -> Math.floorMod(
                                target.shardId().indexId() + target.shardId().shardNumber(), count)
                        == id)
                .toList();
    }
}
