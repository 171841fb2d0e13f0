package io.seqstore.node.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.esql.PlannedSearch;
import io.seqstore.search.execution.SearchSource;
import io.seqstore.search.query.TailQuery;
import io.seqstore.search.query.sort.Hit;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.TypedValue;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * One page of a live tail, as an ordinary search. With a cursor it takes the matches with the lowest sequence numbers after it,
 * which are a prefix of each shard's. Without one it takes the newest matches, and continues after the views that had them.
 */
public final class TailSearch {
    private static final String BODY_KEY = "_tail";

    private final TailCursor cursor;
    private final boolean isFirstPage;
    private final ClusterMetadata metadata;

    public record TimedHit(@Nullable TypedValue time, BytesRef json) {}

    /**
     * @param hits oldest first
     * @param hasMore whether the page is full, or ends a round that later operations follow
     */
    public record Page(List<TimedHit> hits, String cursor, boolean hasMore) {
        /** @param next the page after this one's cursor */
        public Page appendPage(Page next) {
            return new Page(sortByTime(Stream.concat(hits.stream(), next.hits.stream())), next.cursor, next.hasMore);
        }
    }

    /** @param metadata read before the search, so that no view is of an earlier history */
    public TailSearch(@Nullable String cursorText, ClusterMetadata metadata) {
        this.metadata = metadata;
        isFirstPage = cursorText == null;
        cursor =
                cursorText == null ? new TailCursor(metadata.getClusterUuid(), Map.of()) : TailCursor.parse(cursorText);
        if (!cursor.clusterUuid().equals(metadata.getClusterUuid())) {
            throw createLostPositionError("it is from another cluster");
        }
    }

    /** Returns the body of the search. {@code options} has its query, size and what to return of each hit. */
    public ObjectNode createBody(ObjectNode options, String timeField) {
        ObjectNode body = options.deepCopy().put("track_total_hits", false).putPOJO(BODY_KEY, cursor);
        ArrayNode sort = body.putArray("sort");
        if (!isFirstPage) {
            sort.add("_doc");
        }
        sort.addObject()
                .putObject(timeField)
                .put("order", isFirstPage ? "desc" : "asc")
                .put("unmapped_type", "date");
        if (isFirstPage) {
            sort.addObject().put("_doc", "desc");
        }
        return body;
    }

    /** @param currentMetadata read after the search, so that it has every searched index that still exists */
    public Page createPage(SearchResult result, int size, ClusterMetadata currentMetadata) {
        List<ShardId> shards = result.getShards();
        Map<ShardId, TailCursor.Position> viewEnds = new HashMap<>();
        result.queryResult.getViewSeqNos().forEach((shardIndex, seqNo) -> {
            ShardId shardId = shards.get(shardIndex);
            requireSameHistory(shardId, currentMetadata);
            viewEnds.put(shardId, new TailCursor.Position(getHistoryId(shardId, metadata), seqNo));
        });
        List<Hit> hits = result.queryResult.getHits();
        List<TailCursor.Delivery> deliveries = isFirstPage
                ? List.of()
                : hits.stream()
                        .map(hit -> new TailCursor.Delivery(
                                shards.get(hit.shardIndex()),
                                requireNonNull(hit.sortValues()[0]).number()))
                        .toList();
        boolean isTruncated = !isFirstPage && hits.size() == size;
        // Index ids ascend, so an unknown index below a known one was deleted. A later one can be unknown only to this
        // node.
        long knownIndexId = shards.stream()
                .mapToLong(ShardId::indexId)
                .filter(indexId -> currentMetadata.findIndex(indexId) != null)
                .max()
                .orElse(-1);
        TailCursor next = cursor.advance(viewEnds, deliveries, isTruncated)
                .withoutShards(shardId ->
                        shardId.indexId() < knownIndexId && currentMetadata.findIndex(shardId.indexId()) == null);
        // Release 0.4.0 cannot read a limit in the body of a search.
        boolean hasRounds = FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_5_0);
        return new Page(
                orderByTime(hits, result.getRenderedHits()),
                (hasRounds ? next : next.withoutLimits()).encode(),
                isTruncated || cursor.excludesOperations(viewEnds));
    }

    private List<TimedHit> orderByTime(List<Hit> hits, List<BytesRef> renderedHits) {
        Stream<TimedHit> timedHits = IntStream.range(0, hits.size())
                .mapToObj(index ->
                        new TimedHit(hits.get(index).sortValues()[isFirstPage ? 0 : 1], renderedHits.get(index)));
        return isFirstPage ? timedHits.toList().reversed() : sortByTime(timedHits);
    }

    private static List<TimedHit> sortByTime(Stream<TimedHit> hits) {
        return hits.sorted(Comparator.comparing(TimedHit::time, Comparator.nullsLast(Comparator.naturalOrder())))
                .toList();
    }

    private void requireSameHistory(ShardId shardId, ClusterMetadata currentMetadata) {
        TailCursor.Position position = cursor.positions().get(shardId);
        if (position != null && getHistoryId(shardId, currentMetadata) > position.historyId()) {
            throw createLostPositionError(
                    "a forced promotion has replaced the history of shard [" + shardId.shardNumber() + "] of index ["
                            + currentMetadata.getIndex(shardId.indexId()).name() + "]");
        }
    }

    /** An unknown shard is new, archived or deleted. */
    private static long getHistoryId(ShardId shardId, ClusterMetadata metadata) {
        ShardMetadata shard = metadata.findShard(shardId);
        return shard == null ? 1 : shard.historyId();
    }

    private static StoreException createLostPositionError(String cause) {
        return new StoreException(
                409,
                "tail_cursor_exception",
                "[cursor] cannot continue, because " + cause + "; start without a cursor");
    }

    /** Parses the body of any search on its coordinator. A client cannot send a tail's cursor, which is an object and not JSON. */
    static SearchSource parseLocalBody(ObjectNode body, long nowMillis) {
        return findCursor(body) == null
                ? PlannedSearch.parseLocalBody(body, nowMillis)
                : createSource(body, List.of(), nowMillis);
    }

    /** Replaces a cursor in {@code body} by the positions of {@code shards}. */
    static ObjectNode createRemoteBody(ObjectNode body, List<ShardId> shards) {
        TailCursor cursor = findCursor(body);
        if (cursor == null) {
            return body;
        }
        ObjectNode remoteBody = body.objectNode().setAll(body);
        ArrayNode ranges = remoteBody.putArray(BODY_KEY);
        for (ShardId shardId : shards) {
            if (cursor.getLimitSeqNo(shardId) == TailCursor.NO_LIMIT) {
                ranges.add(cursor.getSeqNo(shardId));
            } else {
                ranges.addArray().add(cursor.getSeqNo(shardId)).add(cursor.getLimitSeqNo(shardId));
            }
        }
        return remoteBody;
    }

    /** Parses the body of any search that a coordinator has sent. */
    static SearchSource parseRemoteBody(JsonNode body, long nowMillis, SearchTask task) {
        return body.get(BODY_KEY) instanceof ArrayNode ranges
                ? createSource(
                        (ObjectNode) body,
                        ranges.valueStream().map(TailSearch::parseRange).toList(),
                        nowMillis)
                : PlannedSearch.parseRemoteBody(body, nowMillis, task);
    }

    private static TailQuery.Range parseRange(JsonNode range) {
        return range.isArray()
                ? new TailQuery.Range(
                        range.required(0).asLong(), range.required(1).asLong())
                : new TailQuery.Range(range.asLong(), TailCursor.NO_LIMIT);
    }

    private static @Nullable TailCursor findCursor(ObjectNode body) {
        return body.get(BODY_KEY) instanceof POJONode node && node.getPojo() instanceof TailCursor cursor
                ? cursor
                : null;
    }

    private static SearchSource createSource(ObjectNode body, List<TailQuery.Range> ranges, long nowMillis) {
        SearchSource source =
                SearchSource.parse(body.objectNode().<ObjectNode>setAll(body).without(BODY_KEY), nowMillis);
        return source.toInternal(new TailQuery(source.query(), ranges), source.aggregations());
    }
}
