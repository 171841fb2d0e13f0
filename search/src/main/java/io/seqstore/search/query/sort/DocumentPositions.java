package io.seqstore.search.query.sort;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The sort values of {@code _doc} and {@code _shard_doc}. Shards sort by sequence number, which is the same on every copy,
 * and ties go by shard. A value names both, so {@code search_after} continues at exactly the next document.
 *
 * <p>A value is the number {@code seqNo * shardCount + shardIndex} if the list of shards cannot change between pages: for
 * one index, and for {@code _shard_doc} in a point in time. Otherwise it is the string {@code seqNo:indexId:shardNumber}.
 *
 * @param shards by shard index, in {@link #SHARD_ORDER} if a sort has such a key
 */
public record DocumentPositions(List<ShardId> shards, boolean isPointInTime) {
    /** A new index comes last, so it does not change the order of the others. */
    public static final Comparator<ShardId> SHARD_ORDER =
            Comparator.comparingLong(ShardId::indexId).thenComparingInt(ShardId::shardNumber);

    private static final Pattern TEXT_FORM = Pattern.compile("(\\d{1,18}):(\\d{1,18}):(\\d{1,9})");

    /** @param shardIndex the last shard whose document with {@code seqNo} is not after this position, or -1 */
    public record Position(long seqNo, int shardIndex) {}

    private boolean isFixed(SortKey key) {
        return (isPointInTime && key.name().equals(SortKey.SHARD_DOCUMENT))
                || shards.getFirst().indexId() == shards.getLast().indexId();
    }

    void writeValue(SortKey key, long seqNo, int shardIndex, JsonGenerator generator) throws IOException {
        if (isFixed(key)) {
            generator.writeNumber(
                    seqNo * shards.size() + (key.descending() ? shards.size() - 1 - shardIndex : shardIndex));
        } else {
            ShardId shard = shards.get(shardIndex);
            generator.writeString(seqNo + ":" + shard.indexId() + ":" + shard.shardNumber());
        }
    }

    /** Reverses {@link #writeValue}, or throws status 400. There must be a shard. */
    public Position parseValue(SortKey key, JsonNode value) {
        Matcher text = TEXT_FORM.matcher(value.asText());
        if (text.matches()) {
            int found = Collections.binarySearch(
                    shards, new ShardId(Long.parseLong(text.group(2)), Integer.parseInt(text.group(3))), SHARD_ORDER);
            return new Position(Long.parseLong(text.group(1)), found >= 0 ? found : ~found - 1);
        }
        if (!value.asText().matches("-?\\d{1,19}")) {
            throw StoreException.ofIllegalArgument(
                    "[search_after] value [" + value + "] is not a sort value of [" + key.name() + "]");
        }
        long number = new BigInteger(value.asText())
                .min(BigInteger.valueOf(Long.MAX_VALUE))
                .max(BigInteger.valueOf(Long.MIN_VALUE))
                .longValue();
        // If the search now has several indices, the number was written before the later ones were created.
        int shardCount = isFixed(key)
                ? shards.size()
                : (int) shards.stream()
                        .filter(shard -> shard.indexId() == shards.getFirst().indexId())
                        .count();
        int remainder = Math.floorMod(number, shardCount);
        return new Position(
                Math.floorDiv(number, shardCount), key.descending() ? shardCount - 1 - remainder : remainder);
    }
}
