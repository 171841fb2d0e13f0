package io.seqstore.node.search;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The position of a live tail in each shard. A sequence number names the same operation on every copy for as long as the history
 * lasts, so the cursor is valid on any node. A client can forge one, which only selects among the documents that it may read. Pure.
 *
 * <p>Pages take the lowest sequence numbers, so a backlog is read in rounds: its first full page fixes a limit in each shard, and later
 * writes wait until every shard has reached its limit. Otherwise a busy new index would starve the older ones.
 *
 * @param positions a shard without one is read from its beginning
 */
record TailCursor(String clusterUuid, Map<ShardId, Position> positions) {
    private static final int FORMAT_VERSION = 1;

    static final long NO_LIMIT = Long.MAX_VALUE;

    /**
     * @param seqNo every match up to it has been delivered
     * @param limitSeqNo the end of the current round, which is at least {@code seqNo}
     */
    record Position(long historyId, long seqNo, long limitSeqNo) {
        Position(long historyId, long seqNo) {
            this(historyId, seqNo, NO_LIMIT);
        }

        Position readLimit(WireReader reader) {
            long limitDistance = reader.readVarLong() - 1;
            return limitDistance < 0 ? this : new Position(historyId, seqNo, Math.addExact(seqNo, limitDistance));
        }

        void writeLimit(WireWriter writer) {
            writer.writeVarLong(limitSeqNo == NO_LIMIT ? 0 : limitSeqNo - seqNo + 1);
        }
    }

    record Delivery(ShardId shardId, long seqNo) {}

    /** Throws status 400 if {@code text} is malformed. */
    static TailCursor parse(String text) {
        try {
            WireReader reader = new WireReader(Base64.getUrlDecoder().decode(text));
            int version = reader.readVarInt();
            if (version != FORMAT_VERSION) {
                throw new IllegalArgumentException("version=" + version);
            }
            String clusterUuid = reader.readString();
            Map<ShardId, Position> positions = new LinkedHashMap<>();
            for (int count = reader.readVarInt(); count > 0; count--) {
                positions.put(
                        new ShardId(reader.readVarLong(), reader.readVarInt()),
                        new Position(reader.readVarLong(), reader.readVarLong() - 1));
            }
            // Release 0.4.0 neither writes nor reads the limits, which only order the pages.
            if (reader.hasRemaining()) {
                positions.replaceAll((_, position) -> position.readLimit(reader));
            }
            return new TailCursor(clusterUuid, positions);
        } catch (RuntimeException e) {
            throw new StoreException(
                    400, "illegal_argument_exception", "[cursor] is not the cursor of a [_tail] response", e);
        }
    }

    String encode() {
        WireWriter writer = new WireWriter()
                .writeVarInt(FORMAT_VERSION)
                .writeString(clusterUuid)
                .writeVarInt(positions.size());
        List<Map.Entry<ShardId, Position>> entries = List.copyOf(positions.entrySet());
        entries.forEach(entry -> writer.writeVarLong(entry.getKey().indexId())
                .writeVarInt(entry.getKey().shardNumber())
                .writeVarLong(entry.getValue().historyId)
                .writeVarLong(entry.getValue().seqNo + 1));
        entries.forEach(entry -> entry.getValue().writeLimit(writer));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
    }

    long getSeqNo(ShardId shardId) {
        Position position = positions.get(shardId);
        return position == null ? -1 : position.seqNo;
    }

    long getLimitSeqNo(ShardId shardId) {
        Position position = positions.get(shardId);
        return position == null ? NO_LIMIT : position.limitSeqNo;
    }

    /** Returns whether a view has operations that only the next round reads. */
    boolean excludesOperations(Map<ShardId, Position> viewEnds) {
        return viewEnds.entrySet().stream().anyMatch(end -> end.getValue().seqNo > getLimitSeqNo(end.getKey()));
    }

    /**
     * Returns the cursor after a page.
     *
     * @param viewEnds of the searched shards. A view can be older than this cursor.
     * @param deliveries if {@code isTruncated}, the matches with the lowest sequence numbers, in ascending order
     */
    TailCursor advance(Map<ShardId, Position> viewEnds, List<Delivery> deliveries, boolean isTruncated) {
        // Another shard can have an undelivered match with the sequence number of the last delivery.
        long completeSeqNo = isTruncated ? deliveries.getLast().seqNo - 1 : Long.MAX_VALUE;
        Map<ShardId, Long> deliveredSeqNos = new HashMap<>();
        deliveries.forEach(delivery -> deliveredSeqNos.merge(delivery.shardId, delivery.seqNo, Math::max));
        Map<ShardId, Position> advanced = new HashMap<>(positions);
        viewEnds.forEach((shardId, end) -> {
            Position previous = positions.getOrDefault(shardId, new Position(end.historyId, -1));
            long searchedSeqNo = Math.min(end.seqNo, previous.limitSeqNo);
            long seqNo = Math.max(
                    Math.max(previous.seqNo, Math.min(searchedSeqNo, completeSeqNo)),
                    deliveredSeqNos.getOrDefault(shardId, -1L));
            long limitSeqNo = previous.limitSeqNo == NO_LIMIT ? Math.max(seqNo, end.seqNo) : previous.limitSeqNo;
            advanced.put(shardId, new Position(previous.historyId, seqNo, limitSeqNo));
        });
        TailCursor next = new TailCursor(clusterUuid, advanced);
        return isTruncated ? next : next.withoutLimits();
    }

    TailCursor withoutLimits() {
        Map<ShardId, Position> unlimited = new HashMap<>(positions);
        unlimited.replaceAll((_, position) -> new Position(position.historyId, position.seqNo));
        return new TailCursor(clusterUuid, unlimited);
    }

    TailCursor withoutShards(Predicate<ShardId> isDeleted) {
        Map<ShardId, Position> remaining = new HashMap<>(positions);
        remaining.keySet().removeIf(isDeleted);
        return new TailCursor(clusterUuid, remaining);
    }
}
