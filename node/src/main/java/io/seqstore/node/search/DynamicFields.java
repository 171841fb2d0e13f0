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
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Gathers the dynamic fields of indices, which only their shards know. Thread-safe. */
final class DynamicFields implements ShardRunner.ShardOperation {
    /** Of conflicting types, a mapping shows the first, so the order must not depend on which shard answers first. */
    private static final Comparator<FieldMapping> ORDER =
            Comparator.comparing(FieldMapping::name).thenComparing(FieldMapping::typeName);

    private final Map<Long, Set<FieldMapping>> fieldsByIndexId = new HashMap<>();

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
                            result.addFields(reader.readVarLong(), FieldCatalog.readFields(reader));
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

    private synchronized void addFields(long indexId, List<FieldMapping> fields) {
        fieldsByIndexId.computeIfAbsent(indexId, _ -> new TreeSet<>(ORDER)).addAll(fields);
    }

    synchronized List<FieldMapping> getFields(long indexId) {
        return List.copyOf(fieldsByIndexId.getOrDefault(indexId, Set.of()));
    }

    @Override
    public void processShard(int shardIndex, ShardView shard) {
        addFields(shard.index().indexId(), shard.view().getCatalog().getDynamicFields());
    }

    @Override
    public synchronized CompletableFuture<WireWriter> completeResponse(WireWriter response, SearchContext context) {
        fieldsByIndexId
                .keySet()
                .forEach(indexId -> FieldCatalog.writeFields(getFields(indexId), response.writeVarLong(indexId)));
        return CompletableFuture.completedFuture(response);
    }
}
