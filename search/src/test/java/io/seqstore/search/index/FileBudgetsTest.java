package io.seqstore.search.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.DiskBudget;
import io.seqstore.common.MappingBudget;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Indices that share a small disk and few mappings. */
class FileBudgetsTest {
    private static final long FLOOD_STAGE_BYTES = 4 << 20;
    private static final long RESUMPTION_BYTES = 6 << 20;
    private static final int HASHED_DOCUMENT_COUNT = 20_000;
    private static final int MAPPING_LIMIT = 100;

    @TempDir
    Path directory;

    private long capacityBytes = 1L << 40;
    private final DiskBudget diskBudget =
            new DiskBudget(() -> capacityBytes - countBytes(""), () -> 0, FLOOD_STAGE_BYTES, Long.MAX_VALUE);
    private final MappingBudget mappingBudget = new MappingBudget(MAPPING_LIMIT);
    private final Random random = new Random(1);
    private final List<ShardIndex> indices = new ArrayList<>();

    private record Shard(MemoryOperationSource history, ShardIndex index) {}

    @AfterEach
    void closeIndices() throws IOException {
        IOUtils.close(indices);
        assertThat(mappingBudget.describeUsage()).startsWith("mapped_files=0 ");
    }

    @Test
    void searchIsRefusedBeforeItsRestoredTermsReachTheFloodStage() throws IOException {
        Shard shard = createShard(1, HASHED_DOCUMENT_COUNT);
        setFreeBytes(FLOOD_STAGE_BYTES + 1000);

        assertThatThrownBy(() -> countTerms(shard))
                .isInstanceOfSatisfying(
                        StoreException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(429));
        assertThat(countBytes(".restored")).isZero();

        setFreeBytes(RESUMPTION_BYTES);
        assertThat(countTerms(shard)).isEqualTo(HASHED_DOCUMENT_COUNT);
    }

    @Test
    void restoredTermsYieldToLaterSearchesAndToWrites() throws IOException {
        List<Shard> shards = new ArrayList<>();
        for (int count = 0; count < 4; count++) {
            shards.add(createShard(1, HASHED_DOCUMENT_COUNT));
        }
        countTerms(shards.getFirst());
        long fileBytes = countBytes(".restored");
        capacityBytes = countBytes("") + FLOOD_STAGE_BYTES + fileBytes;

        for (Shard shard : shards.reversed()) {
            assertThat(countTerms(shard)).isEqualTo(HASHED_DOCUMENT_COUNT);
            assertThat(countBytes(".restored")).isBetween(1L, 2 * fileBytes);
        }

        setFreeBytes(FLOOD_STAGE_BYTES - 1);
        assertThat(countBytes(".restored")).isZero();
        assertThat(diskBudget.isAtFloodStage()).isFalse();
    }

    @Test
    void restoredTermsStayWhileASearchReadsThem() throws IOException {
        try (SearchView view = createShard(1, HASHED_DOCUMENT_COUNT).index.acquireView()) {
            view.runGuarded(() -> {
                SortedSetDocValues values = openValues(view);
                BytesRef expectedTerm = BytesRef.deepCopyOf(values.lookupOrd(7));

                setFreeBytes(0);

                assertThat(values.lookupTerm(expectedTerm)).isEqualTo(7);
                assertThat(countBytes(".restored")).isPositive();
            });
            diskBudget.sampleFreeBytes();
            assertThat(countBytes(".restored")).isZero();
        }
    }

    @Test
    void viewOfAClosedIndexRestoresTermsIntoABudgetedFile() throws IOException {
        Shard shard = createShard(1, HASHED_DOCUMENT_COUNT);
        try (SearchView view = shard.index.acquireView()) {
            shard.index.close();
            IOUtils.rm(directory.resolve("s0"));
            setFreeBytes(FLOOD_STAGE_BYTES + 1000);
            assertThatThrownBy(() -> view.runGuarded(() -> openValues(view).getValueCount()))
                    .hasMessageContaining("flood stage");

            setFreeBytes(RESUMPTION_BYTES);
            view.runGuarded(() -> assertThat(openValues(view).getValueCount()).isEqualTo(HASHED_DOCUMENT_COUNT));

            assertThat(mappingBudget.describeUsage()).startsWith("mapped_files=2 ");
            assertThat(directory).isEmptyDirectory();
        }
    }

    @Test
    void mergeWaitsForSpaceAboveTheFloodStage() throws IOException {
        Shard shard = createShard(32, 1);
        setFreeBytes(RESUMPTION_BYTES);

        assertThat(shard.index.getMerger().needsMerge(Long.MAX_VALUE)).isFalse();
        shard.index.getMerger().mergeSegments(Long.MAX_VALUE);
        assertThat(countSegments(shard)).isEqualTo(32);
        assertThat(shard.index.getMerger().pollMergeDeferral()).isTrue();

        setFreeBytes(2 * RESUMPTION_BYTES);
        runMerges(shard, Long.MAX_VALUE);
        assertThat(countSegments(shard)).isOne();
        assertThat(shard.index.getMerger().pollMergeDeferral()).isFalse();
    }

    @Test
    void eagerMergeRunsDownToTheFloodStage() throws IOException {
        Shard shard = createShard(50, 1);
        setFreeBytes(FLOOD_STAGE_BYTES);
        assertThat(shard.index.getMerger().needsMerge(Long.MAX_VALUE)).isFalse();

        setFreeBytes(RESUMPTION_BYTES - 1);
        runMerges(shard, Long.MAX_VALUE);
        assertThat(mappingBudget.isScarce()).isFalse();
    }

    @Test
    void inputsOfAMergeStartNoHysteresisBeforeTheirCommit() throws IOException {
        Shard shard = createShard(32, 1);
        shard.index.commit();
        runMerges(shard, Long.MAX_VALUE);

        setFreeBytes(FLOOD_STAGE_BYTES - 1);
        shard.index.commit();
        diskBudget.sampleFreeBytes();
        assertThat(diskBudget.isAtFloodStage()).isFalse();

        setFreeBytes(FLOOD_STAGE_BYTES - 1);
        assertThat(diskBudget.getMinFreeBytes()).isEqualTo(RESUMPTION_BYTES);
    }

    @Test
    void segmentsPassTheFloodStageButLeaveSpaceForTheLog() throws IOException {
        Shard shard = createShard(1, 1);
        setFreeBytes(FLOOD_STAGE_BYTES / 2);
        addSegment(shard, 1);

        setFreeBytes(FLOOD_STAGE_BYTES / 4);
        long usedBytes = countBytes("");
        assertThatThrownBy(() -> addSegment(shard, 1))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("too full");
        assertThat(countBytes("")).isEqualTo(usedBytes);
    }

    @Test
    void scarceMappingsMergeFewSegmentsEvenOnAReplica() throws IOException {
        List<Shard> shards = new ArrayList<>();
        for (int count = 0; count < 9; count++) {
            shards.add(createShard(5, 1));
        }
        assertThat(shards).noneMatch(shard -> shard.index.getMerger().needsMerge(Long.MAX_VALUE));

        createShard(5, 1);
        for (Shard shard : shards) {
            runMerges(shard, -1);
        }

        assertThat(countSegments(shards.getFirst())).isOne();
        assertThat(mappingBudget.isScarce()).isFalse();
    }

    @Test
    void writesStopWellBeforeASegmentIsRefusedAMapping() throws IOException {
        Shard shard = createShard(62, 1);
        assertThat(mappingBudget.getPressure()).isLessThan(0.5);
        for (int count = 62; count < 92; count++) {
            addSegment(shard, 1);
            assertThat(mappingBudget.getPressure()).isGreaterThan(count + 1 >= 75 ? 1.5 : 0.5);
        }

        assertThatThrownBy(() -> addSegment(shard, 1))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("vm.max_map_count=100");
    }

    @Test
    void deferredUnmappingKeepsItsBudgetAndLeavesTheFilesOfASuccessor() throws IOException {
        Shard shard = createShard(1, HASHED_DOCUMENT_COUNT);
        countTerms(shard);
        shard.index.commit();
        List<Runnable> unmappings = new ArrayList<>();

        shard.index.close(unmappings::add);
        assertThat(mappingBudget.describeUsage()).startsWith("mapped_files=2 ");

        var resources = new IndexResources(64 << 20, Runnable::run);
        try (ShardIndex successor = new ShardIndex(directory.resolve("s0"), shard.history, resources)) {
            countTerms(new Shard(shard.history, successor));
            long expectedBytes = countBytes("");
            unmappings.forEach(Runnable::run);

            assertThat(mappingBudget.describeUsage()).startsWith("mapped_files=0 ");
            assertThat(countBytes("")).isEqualTo(expectedBytes);
            assertThat(countTerms(new Shard(shard.history, successor))).isEqualTo(HASHED_DOCUMENT_COUNT);
        }
    }

    private Shard createShard(int segmentCount, int documentsPerSegment) throws IOException {
        MemoryOperationSource history = new MemoryOperationSource("{\"properties\":{\"id\":{\"type\":\"keyword\"}}}");
        var resources = new IndexResources(
                64 << 20,
                Runnable::run,
                _ -> {},
                new BuildMemory(Long.MAX_VALUE),
                diskBudget,
                mappingBudget,
                directory);
        Shard shard = new Shard(history, new ShardIndex(directory.resolve("s" + indices.size()), history, resources));
        indices.add(shard.index);
        for (int count = 0; count < segmentCount; count++) {
            addSegment(shard, documentsPerSegment);
        }
        return shard;
    }

    private void addSegment(Shard shard, int documentCount) throws IOException {
        for (int count = 0; count < documentCount; count++) {
            String id = "%016x%016x".formatted(random.nextLong(), random.nextLong());
            shard.history.appendOperation(id, "{\"id\":\"" + id + "\"}");
        }
        shard.index.indexOperations(shard.history.getMaxSeqNo());
        if (documentCount > 1) {
            shard.index.getMerger().forceMerge();
        }
    }

    private static void runMerges(Shard shard, long limitSeqNo) throws IOException {
        while (shard.index.getMerger().needsMerge(limitSeqNo)) {
            shard.index.getMerger().mergeSegments(limitSeqNo);
        }
    }

    private static int countSegments(Shard shard) {
        try (SearchView view = shard.index.acquireView()) {
            return view.getReader().leaves().size();
        }
    }

    private static long countTerms(Shard shard) throws IOException {
        AtomicLong termCount = new AtomicLong();
        try (SearchView view = shard.index.acquireView()) {
            view.runGuarded(() -> termCount.set(openValues(view).getValueCount()));
        }
        return termCount.get();
    }

    private static SortedSetDocValues openValues(SearchView view) throws IOException {
        return view.getReader()
                .leaves()
                .getFirst()
                .reader()
                .getSortedSetDocValues(view.getField("id").getIndexedName());
    }

    private void setFreeBytes(long freeBytes) throws IOException {
        capacityBytes = countBytes("") + freeBytes;
        diskBudget.sampleFreeBytes();
    }

    private long countBytes(String suffix) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(path -> path.toString().endsWith(suffix))
                    .map(Path::toFile)
                    .mapToLong(file -> file.isFile() ? file.length() : 0)
                    .sum();
        }
    }
}
