package io.seqstore.node.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.ShardId;
import io.seqstore.common.batch.ShardRouting;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.read.Preference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A search as its coordinator receives it.
 *
 * @param routing if not empty, only the shards of these routing values are searched
 * @param allowPartialResults null allows partial results only when the body's {@code timeout} expires
 * @param scrollKeepAlive not null to open a scroll
 * @param pointInTime not null to read its views instead of recent ones
 * @param owner the user or API key to which a new scroll or point in time is charged
 * @param caller the user or API key that the slow log names
 */
public record SearchRequest(
        List<IndexMetadata> indices,
        ObjectNode body,
        @Nullable String preference,
        List<String> routing,
        @Nullable Boolean allowPartialResults,
        @Nullable Duration scrollKeepAlive,
        @Nullable PointInTimeUse pointInTime,
        String owner,
        String caller) {
    /** The owner of every request while security is off, and of those that a node of release 0.3.0 coordinates. */
    public static final String NO_OWNER = "";

    public SearchRequest(
            List<IndexMetadata> indices,
            ObjectNode body,
            @Nullable String preference,
            List<String> routing,
            @Nullable Boolean allowPartialResults,
            @Nullable Duration scrollKeepAlive) {
        this(indices, body, preference, routing, allowPartialResults, scrollKeepAlive, null, NO_OWNER, "");
    }

    /** @param keepAlive null keeps the previous value */
    public record PointInTimeUse(
            PointInTime views, @Nullable Duration keepAlive) {
        public PointInTimeUse {
            if (keepAlive != null) {
                Scrolls.validateKeepAlive("keep_alive", keepAlive);
            }
        }
    }

    List<ShardId> selectShards(Preference parsedPreference) {
        if (pointInTime != null) {
            return pointInTime.views.shards();
        }
        List<ShardId> shards = new ArrayList<>();
        for (IndexMetadata index : indices) {
            Set<Integer> routedShards = routing.stream()
                    .map(key -> ShardRouting.getShardNumber(key, index.getShardCount()))
                    .collect(Collectors.toSet());
            index.getShardIds().stream()
                    .filter(shardId -> parsedPreference.includesShard(shardId)
                            && (routedShards.isEmpty() || routedShards.contains(shardId.shardNumber())))
                    .forEach(shards::add);
        }
        return shards;
    }

    /** Returns whether any copy of every shard of the indices may be read, and only once. */
    boolean readsAllShards() {
        return routing.isEmpty()
                && scrollKeepAlive == null
                && pointInTime == null
                && (preference == null || !preference.startsWith("_"));
    }

    SearchRequest withIndices(List<IndexMetadata> newIndices) {
        return new SearchRequest(
                newIndices,
                body,
                preference,
                routing,
                allowPartialResults,
                scrollKeepAlive,
                pointInTime,
                owner,
                caller);
    }

    /** Returns whether this request reads every index of {@code other}. */
    boolean coversIndices(SearchRequest other) {
        Set<Long> indexIds = indices.stream().map(IndexMetadata::indexId).collect(Collectors.toSet());
        return other.indices.stream().allMatch(index -> indexIds.contains(index.indexId()));
    }
}
