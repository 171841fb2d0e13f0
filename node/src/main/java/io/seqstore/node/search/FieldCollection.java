package io.seqstore.node.search;

import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.read.CopyChooser;
import io.seqstore.node.read.Preference;
import io.seqstore.search.execution.SliceExecutor;
import io.seqstore.search.task.SearchTask;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds a metadata version that has the dynamic fields of all writes that a search would see. Opening a view indexes them,
 * which decides their fields. Thread-safe.
 */
final class FieldCollection implements ShardRunner.ShardOperation {
    private final Peers peers;
    private final AtomicLong metadataVersion = new AtomicLong();

    FieldCollection(Peers peers) {
        this.peers = peers;
    }

    /** Asks one copy of every shard. Blocks. */
    long findMetadataVersion(Collection<IndexMetadata> indices, CopyChooser chooser, SearchTask task)
            throws InterruptedException {
        ShardFanOut fanOut =
                new ShardFanOut(
                        peers,
                        chooser,
                        task,
                        SearchMessage.LIST_FIELDS,
                        Preference.DEFAULT,
                        false,
                        task.getRemainingTime()) {
                    @Override
                    void writeRequest(String nodeName, long contextId, WireWriter writer) {}

                    @Override
                    @Nullable
                    NodeTiming readResponse(
                            String nodeName, long contextId, List<ShardTarget> targets, WireReader reader) {
                        metadataVersion.accumulateAndGet(reader.readVarLong(), Math::max);
                        return null;
                    }
                };
        List<ShardTarget> targets = new ArrayList<>();
        // The metadata that names an archive has all its fields.
        indices.stream()
                .filter(index -> index.settings().getArchive() == null)
                .forEach(index ->
                        index.getShardIds().forEach(shardId -> targets.add(new ShardTarget(targets.size(), shardId))));
        fanOut.addTargets(targets);
        List<ShardFailure> failures = fanOut.awaitResponses();
        if (!failures.isEmpty()) {
            throw failures.getFirst().error();
        }
        return metadataVersion.get();
    }

    @Override
    public CompletableFuture<?> processShard(int shardIndex, ShardView shard, SliceExecutor executor) {
        shard.view().getFields().requireAllSettled();
        metadataVersion.accumulateAndGet(
                MappedFieldsReader.getFieldsVersion(
                        peers.getMetadata(), shard.index().indexId()),
                Math::max);
        return CompletableFuture.completedFuture(shard);
    }

    @Override
    public CompletableFuture<WireWriter> completeResponse(
            WireWriter response, SearchContext context, RequestProgress progress) {
        return CompletableFuture.completedFuture(response.writeVarLong(metadataVersion.get()));
    }
}
