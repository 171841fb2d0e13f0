package io.seqstore.node.search;

import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.read.Preference;
import io.seqstore.node.shard.Peers;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.query.SearchTask;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Gathers the dynamic fields of indices, which only their shards know. Thread-safe. */
final class DynamicFields implements ShardRunner.ShardOperation {
    private static final Comparator<FieldMapping> BY_NAME_AND_TYPE =
            Comparator.comparing(FieldMapping::name).thenComparing(FieldMapping::typeName);

    /**
     * Of conflicting types, a mapping shows the first. A rank orders fields by the lowest shard that has them, then by
     * their age in that shard, whichever shard answers first.
     */
    private final Map<Long, Map<FieldMapping, Long>> ranksByIndexId = new HashMap<>();

    /** Asks one copy of every shard. Blocks. */
    static DynamicFields collectFields(Peers peers, Collection<IndexMetadata> indices, SearchTask task)
            throws InterruptedException {
        DynamicFields result = new DynamicFields();
        ShardFanOut fanOut =
                new ShardFanOut(
                        peers, task, SearchMessage.LIST_FIELDS, Preference.DEFAULT, false, task.getRemainingTime()) {
                    @Override
                    void writeRequest(String nodeName, long contextId, WireWriter writer) {}

                    @Override
                    void readResponse(String nodeName, long contextId, List<ShardTarget> targets, WireReader reader) {
                        while (reader.hasRemaining()) {
                            long indexId = reader.readVarLong();
                            FieldCatalog.readFields(reader)
                                    .forEach(field -> result.addField(indexId, field, reader.readVarLong()));
                        }
                    }
                };
        List<ShardTarget> targets = new ArrayList<>();
        indices.forEach(index ->
                index.getShardIds().forEach(shardId -> targets.add(new ShardTarget(targets.size(), shardId))));
        fanOut.addTargets(targets);
        List<ShardFailure> failures = fanOut.awaitResponses();
        if (!failures.isEmpty()) {
            throw failures.getFirst().error();
        }
        return result;
    }

    private synchronized void addField(long indexId, FieldMapping field, long rank) {
        ranksByIndexId
                .computeIfAbsent(indexId, _ -> new TreeMap<>(BY_NAME_AND_TYPE))
                .merge(field, rank, Math::min);
    }

    synchronized List<FieldMapping> getFields(long indexId) {
        return ranksByIndexId.getOrDefault(indexId, Map.of()).entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
    }

    @Override
    public void processShard(int shardIndex, ShardView shard) {
        long rank = (long) shardIndex << Integer.SIZE;
        for (FieldMapping field : shard.view().getCatalog().getDynamicFields()) {
            addField(shard.index().indexId(), field, rank++);
        }
    }

    @Override
    public synchronized CompletableFuture<WireWriter> completeResponse(WireWriter response, SearchContext context) {
        ranksByIndexId.forEach((indexId, ranks) -> {
            FieldCatalog.writeFields(List.copyOf(ranks.keySet()), response.writeVarLong(indexId));
            ranks.values().forEach(response::writeVarLong);
        });
        return CompletableFuture.completedFuture(response);
    }
}
