package io.seqstore.node.warmup;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.ShardId;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchSealer;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.node.indexing.IndexingService;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.search.SearchRequest;
import io.seqstore.node.search.SearchResult;
import io.seqstore.node.search.SearchService;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Short pieces of a primary's work on the local copies, whose results are discarded. Not thread-safe. */
final class WarmupSteps {
    private static final int INDEXED_OPERATION_COUNT = 20_000;
    private static final int MAX_SEALED_BYTES = 2 << 20;
    private static final ThreadMXBean THREAD_CLOCKS = ManagementFactory.getThreadMXBean();

    private final Peers peers;
    private final LocalCopies copies;
    private final IndexingService indexing;
    private final SearchService searches;
    private final Map<ShardId, Long> checkpointsByShard = new HashMap<>();
    private final Queue<ObjectNode> pendingSearches = new ArrayDeque<>();
    private final List<Long> buildCpuNanos = new ArrayList<>();

    /** Searches stay on one copy, because each searched copy builds a tail. */
    private @Nullable LocalCopy searchedCopy;

    private @Nullable LocalCopy busiestCopy;
    private long buildNanos;
    private long searchNanos;
    private int searchCount;

    WarmupSteps(Peers peers, LocalCopies copies, IndexingService indexing, SearchService searches) {
        this.peers = peers;
        this.copies = copies;
        this.indexing = indexing;
        this.searches = searches;
    }

    /** Gives building and searching equal time. Returns false if no written copy has its search index yet. */
    boolean runNextStep() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        LocalCopy searched = searchedCopy;
        if (searched != null && searchNanos < buildNanos && indexing.isSearchReady(searched.shardId())) {
            try {
                runNextSearch(searched);
            } finally {
                searchNanos += System.nanoTime() - startNanos;
            }
            return true;
        }
        updateBusiestCopy();
        LocalCopy copy = busiestCopy;
        if (copy == null || !indexing.isSearchReady(copy.shardId())) {
            return false;
        }
        if (searched == null || !indexing.isSearchReady(searched.shardId())) {
            searchedCopy = copy;
            pendingSearches.clear();
        }
        buildAndDiscard(copy);
        buildNanos += System.nanoTime() - startNanos;
        return true;
    }

    /** Returns the processor time that indexing took in each build. */
    List<Long> getBuildCpuNanos() {
        return List.copyOf(buildCpuNanos);
    }

    int getSearchCount() {
        return searchCount;
    }

    String describeWork() {
        return buildCpuNanos.size() + " segments and " + searchCount + " searches";
    }

    /**
     * Selects the search-ready copy with the most operations since the last call, which are not sealed yet. A copy without writes is
     * never selected, because its files may be cold or archived.
     */
    void updateBusiestCopy() {
        long maxGrowth = 0;
        for (LocalCopy copy : copies.getCopies()) {
            long checkpoint = copy.history().getStableCheckpoint();
            long growth = checkpoint
                    - Objects.requireNonNullElse(checkpointsByShard.put(copy.shardId(), checkpoint), checkpoint);
            if (growth > maxGrowth && indexing.isSearchReady(copy.shardId())) {
                maxGrowth = growth;
                busiestCopy = copy;
            }
        }
    }

    private void buildAndDiscard(LocalCopy copy) throws IOException {
        long toSeqNo = copy.history().getStableCheckpoint();
        long fromSeqNo = Math.max(0, toSeqNo - INDEXED_OPERATION_COUNT);
        long startCpuNanos = THREAD_CLOCKS.getCurrentThreadCpuTime();
        indexing.indexAndDiscard(copy.shardId(), fromSeqNo, toSeqNo);
        buildCpuNanos.add(THREAD_CLOCKS.getCurrentThreadCpuTime() - startCpuNanos);
        List<Batch> batches = copy.history().readOverlappingBatches(fromSeqNo, toSeqNo, MAX_SEALED_BYTES);
        List<Batch> unsealedBatches = batches.stream()
                .filter(batch -> !batch.isSealed()
                        && batch.getTerm() == batches.getLast().getTerm()
                        && batch.getMappingVersion() == batches.getLast().getMappingVersion())
                .toList();
        if (!unsealedBatches.isEmpty()) {
            var _ = BatchSealer.sealBatches(unsealedBatches);
        }
    }

    private void runNextSearch(LocalCopy copy) throws IOException, InterruptedException {
        searchCount++;
        if (!pendingSearches.isEmpty()) {
            var _ = runSearch(copy, pendingSearches.remove());
            return;
        }
        ClusterMetadata metadata = peers.getMetadata();
        IndexMetadata index = metadata.getIndex(copy.shardId().indexId());
        for (BytesRef hit : runSearch(copy, WarmupSearches.createSampleSearch())) {
            JsonNode sampleHit = Json.MAPPER.readTree(hit.bytes, hit.offset, hit.length);
            pendingSearches.addAll(WarmupSearches.createSearches(
                    MappedFieldsReader.getCatalog(metadata, index),
                    sampleHit,
                    copy.history().getStableCheckpoint(),
                    ThreadLocalRandom.current()));
        }
    }

    private List<BytesRef> runSearch(LocalCopy copy, ObjectNode body) throws IOException, InterruptedException {
        IndexMetadata index = peers.getMetadata().getIndex(copy.shardId().indexId());
        String preference = "_shards:" + copy.shardId().shardNumber() + "|_only_local";
        SearchRequest request = new SearchRequest(List.of(index), body, preference, List.of(), null, null);
        try (SearchTask task = searches.createTask();
                JsonGenerator generator = Json.MAPPER.createGenerator(OutputStream.nullOutputStream())) {
            SearchResult result = searches.executeSearch(() -> request, task);
            generator.writeStartObject();
            result.renderFields(generator, /* typedKeys= */ false, /* totalAsNumber= */ false);
            return result.getRenderedHits();
        }
    }
}
