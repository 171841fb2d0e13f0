package io.seqstore.search.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.CorruptDataException;
import io.seqstore.search.index.tail.TailLeaf;
import io.seqstore.search.mapping.DynamicField;
import io.seqstore.search.mapping.DynamicFields;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.KeyedFields;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardIndexTest {

    private final Random random = new Random(1);
    private final MemoryOperationSource history = new MemoryOperationSource("{}");
    private final Map<String, Long> liveSeqNos = new HashMap<>();

    @TempDir
    Path directory;

    @Test
    void searchesRecentOperationsWithoutAFileAndWritesThemOnce() throws IOException {
        try (ShardIndex index = openIndex("copy")) {
            for (int round = 0; round < 30; round++) {
                index.appendOperations(appendOperations(40));
                assertLiveDocuments(index);
            }
            assertThat(directory.resolve("copy")).doesNotExist();
            assertThat(index.hasUncommittedChanges()).isFalse();
            try (SearchView view = index.acquireView()) {
                assertThat(view.getReader().leaves()).hasSize(1);
                List<Long> expected = readLiveSeqNos(view);
                // Sealing could not parse the operations again.
                history.setMaxAvailableMappingVersion(-1);
                index.indexOperations(history.getMaxSeqNo());
                assertThat(readLiveSeqNos(view)).isEqualTo(expected);
            }
            assertThat(listFiles("copy")).hasSize(1);
            assertThat(index.getTailBytes()).isZero();
            assertLiveDocuments(index);
        }
    }

    /** Each round appends, merges and reads while the writer of a frozen tail is held at a fault point. */
    @Test
    void viewsAreExactWhileAFrozenTailIsWrittenAndSegmentsAreMerged() throws Exception {
        try (ShardIndex index = openIndex("copy")) {
            for (int round = 0; round < 60; round++) {
                String frozenId = "frozen" + round;
                String nextId = "next" + round;
                appendOperations(30);
                index.appendOperations(appendDocument(frozenId));
                List<Future<?>> overwrites = new ArrayList<>();
                ScopedFaultInjector.runWithAction(
                        "index.frozen_tail_written",
                        () -> {
                            index.appendOperations(appendDocument(nextId));
                            assertLiveDocuments(index);
                            index.getMerger().mergeSegments(Long.MAX_VALUE);
                            assertLiveDocuments(index);
                            List<Long> expected =
                                    liveSeqNos.values().stream().sorted().toList();

                            appendOperations(30);
                            overwrites.add(startWaitingAppend(index, appendDocument(frozenId)));
                            try (SearchView view = index.acquireView()) {
                                assertThat(view.getReader().leaves())
                                        .filteredOn(leaf -> leaf.reader() instanceof TailLeaf)
                                        .hasSize(2);
                                assertThat(readLiveSeqNos(view)).isEqualTo(expected);
                            }
                            return null;
                        },
                        () -> index.sealTail(-1));
                assertThat(overwrites).hasSize(1);
                overwrites.getFirst().get();
                assertLiveDocuments(index);
            }
        }
    }

    /** Returns once the append, which supersedes a document of the frozen tail, waits for that tail's segment. */
    private static Future<?> startWaitingAppend(ShardIndex index, long toSeqNo) throws InterruptedException {
        FutureTask<?> append = new FutureTask<>(() -> {
            index.appendOperations(toSeqNo);
            return null;
        });
        Thread thread = Thread.ofPlatform().daemon().start(append);
        while (thread.getState() != Thread.State.WAITING) {
            assertThat(thread.join(Duration.ofMillis(1)))
                    .as("the append has ended")
                    .isFalse();
        }
        return append;
    }

    private long appendDocument(String id) {
        liveSeqNos.put(id, history.appendOperation(id, "{\"message\":\"common\"}"));
        return history.getMaxSeqNo();
    }

    /** The threads interleave freely, and every order must give the same views. */
    @Test
    void viewsAreExactBesideThreadsThatSealAndMerge() throws Exception {
        Map<Long, List<Long>> expectedBySeqNo = new LinkedHashMap<>();
        for (int round = 0; round < 1_500; round++) {
            // A single operation usually supersedes nothing of the frozen tail, and thirty often do.
            long seqNo = appendOperations(round % 8 == 0 ? 30 : 1);
            expectedBySeqNo.put(seqNo, liveSeqNos.values().stream().sorted().toList());
        }
        AtomicBoolean isAppending = new AtomicBoolean(true);
        try (ShardIndex index = openIndex("copy");
                ExecutorService threads = Executors.newFixedThreadPool(2)) {
            List<Future<?>> tasks = new ArrayList<>();
            for (IORunnable step : List.<IORunnable>of(
                    () -> index.sealTail(-1), () -> index.getMerger().mergeSegments(Long.MAX_VALUE))) {
                tasks.add(threads.submit(() -> {
                    while (isAppending.get()) {
                        step.run();
                        Thread.sleep(1);
                    }
                    return null;
                }));
            }
            try {
                for (Map.Entry<Long, List<Long>> expected : expectedBySeqNo.entrySet()) {
                    index.appendOperations(expected.getKey());
                    try (SearchView view = index.acquireView()) {
                        assertThat(readLiveSeqNos(view)).isEqualTo(expected.getValue());
                    }
                }
            } finally {
                isAppending.set(false);
            }
            for (Future<?> task : tasks) {
                task.get();
            }
            index.sealTail(-1);
            index.commit();
        }
        try (ShardIndex index = openIndex("copy")) {
            assertLiveDocuments(index);
        }
    }

    @Test
    void commitsNoDeletionOfTheTail() throws IOException {
        List<Long> expected;
        try (ShardIndex index = openIndex("copy")) {
            index.indexOperations(appendOperations(500));
            expected = liveSeqNos.values().stream().sorted().toList();
            index.appendOperations(appendOperations(500));
            index.getMerger().forceMerge();
            index.commit();
            assertLiveDocuments(index);
        }
        try (ShardIndex index = openIndex("copy");
                SearchView view = index.acquireView()) {
            assertThat(view.getMaxSeqNo()).isEqualTo(499);
            assertThat(readLiveSeqNos(view)).isEqualTo(expected);
        }
    }

    @Test
    void sealsATailThatReachesItsMemoryLimit() throws IOException {
        try (ShardIndex index = openIndex("copy")) {
            index.appendOperations(appendOperations(40));
            index.appendOperations(appendOperations(30_000));
            assertThat(index.getSealedSeqNo()).isEqualTo(history.getMaxSeqNo());
            assertLiveDocuments(index);
        }
    }

    @Test
    void keepsItsTailWhileAMappingVersionIsMissing() throws IOException {
        try (ShardIndex index = openIndex("copy")) {
            index.appendOperations(appendOperations(100));
            appendOperations(100);
            history.addMapping(Mapping.EMPTY);
            long lastSeqNo = appendOperations(100);
            history.setMaxAvailableMappingVersion(0);
            assertThatThrownBy(() -> index.appendOperations(lastSeqNo)).hasMessageContaining("mappingVersion=1");
            assertThat(index.getIndexedSeqNo()).isEqualTo(99);
            history.setMaxAvailableMappingVersion(1);
            index.appendOperations(lastSeqNo);
            assertLiveDocuments(index);
        }
    }

    @Test
    void reopensAtTheLastCommitAndRepeatsLaterDeletions() throws IOException {
        try (ShardIndex index = openIndex("copy")) {
            index.indexOperations(appendOperations(500));
            index.commit();
            index.indexOperations(appendOperations(500));
            index.getMerger().forceMerge();
        }
        try (ShardIndex index = openIndex("copy")) {
            assertThat(index.getIndexedSeqNo()).isEqualTo(499);
            assertThat(listFiles("copy")).hasSize(2);
            index.indexOperations(history.getMaxSeqNo());
            assertLiveDocuments(index);
        }
    }

    @Test
    void keepsDeletionsThatArriveDuringMergesAndCommits() throws Exception {
        AtomicBoolean finished = new AtomicBoolean();
        try (ShardIndex index = openIndex("copy");
                ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<Object>> tasks = Stream.<IORunnable>of(index.getMerger()::forceMerge, index::commit)
                    .map(task -> executor.submit(() -> {
                        while (!finished.get()) {
                            task.run();
                        }
                        return null;
                    }))
                    .toList();
            try {
                for (int round = 0; round < 300; round++) {
                    index.appendOperations(appendOperations(30));
                    if (round % 3 == 0) {
                        index.indexOperations(history.getMaxSeqNo() - random.nextInt(2) * 10L);
                    }
                    assertLiveDocuments(index);
                }
            } finally {
                finished.set(true);
            }
            for (Future<Object> task : tasks) {
                task.get();
            }
        }
        try (ShardIndex index = openIndex("copy")) {
            index.indexOperations(history.getMaxSeqNo());
            assertLiveDocuments(index);
        }
    }

    @Test
    void boundsTheSegmentCountAndDeletesMergedFiles() throws IOException {
        try (ShardIndex index = openIndex("copy")) {
            for (int round = 0; round < 600; round++) {
                index.indexOperations(history.appendOperation("id" + round, "{}"));
                index.getMerger().mergeSegments(Long.MAX_VALUE);
            }
            assertThat(listFiles("copy")).hasSizeLessThan(13);
        }
    }

    @Test
    void derivesTheSameDynamicFieldsInParallel() throws IOException {
        int fieldLimit = 400;
        history.setFieldLimit(fieldLimit);
        for (int number = 0; number < 6_000; number++) {
            String value = List.of("1", "1.5", "\"x\"", "true").get(random.nextInt(4));
            history.appendOperation(
                    "id" + random.nextInt(3_000), "{\"f" + random.nextInt(1 + number / 10) + "\":" + value + "}");
        }
        try (ShardIndex sequential = openIndex("sequential");
                ShardIndex parallel = openIndex("parallel")) {
            for (int seqNo = 99; seqNo < 6_000; seqNo += 100) {
                sequential.indexOperations(seqNo);
            }
            List<String> expected = countDocumentsByField(sequential);
            List<FieldMapping> expectedTypes = listTypes();
            history.setDynamicFields(DynamicFields.EMPTY);
            parallel.indexOperations(history.getMaxSeqNo());

            assertThat(listTypes()).hasSize(fieldLimit).isEqualTo(expectedTypes);
            // The order of the variants that follow a type has no meaning.
            assertThat(countDocumentsByField(parallel)).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    @Test
    void indexesAKnownFieldInEveryPartAfterTheLimitIsLowered() throws IOException {
        history.appendOperation("first", "{\"known\":1}");
        for (int number = 1; number < 3_000; number++) {
            history.appendOperation("id" + number, "{\"known\":1}");
        }
        try (ShardIndex index = openIndex("copy")) {
            index.indexOperations(0);
            history.setFieldLimit(0);
            index.indexOperations(history.getMaxSeqNo(), 4, List.of());

            assertThat(countDocumentsByField(index)).containsExactly("known#long=3000");
        }
    }

    @Test
    void leavesNoFileWhileAMappingVersionIsMissing() throws IOException {
        appendOperations(20_000);
        history.addMapping(Mapping.EMPTY);
        long lastSeqNo = appendOperations(100);
        history.setMaxAvailableMappingVersion(0);
        try (ShardIndex index = openIndex("copy")) {
            assertThatThrownBy(() -> index.indexOperations(lastSeqNo)).hasMessageContaining("mappingVersion=1");
            assertThat(listFiles("copy")).isEmpty();
            assertThatThrownBy(() -> index.getSharing().buildRange(new RangeRequest(0, lastSeqNo)))
                    .hasMessageContaining("mappingVersion=1");
            assertThat(listFiles("copy")).isEmpty();

            history.setMaxAvailableMappingVersion(1);
            index.indexOperations(lastSeqNo);
            assertLiveDocuments(index);
        }
    }

    @Test
    void rebuildsTheSameFieldsFromCompactedHistory() throws IOException {
        Mapping mapping = Mapping.parse("""
                {"dynamic_templates":[{"a":{"match":"*1","mapping":{"enabled":false}}},
                  {"b":{"match":"*2","match_mapping_type":"object","mapping":{"type":"nested"}}},
                  {"c":{"match":"*3","match_mapping_type":"string","mapping":{"type":"flattened"}}}]}""");
        List<String> values = List.of("1", "1.5", "\"x\"", "\"7\"", "true", "\"2027-01-01\"", "{\"m\":1}", "{\"\":1}");
        try (ShardIndex original = openIndex("original");
                ShardIndex rebuilt = openIndex("rebuilt")) {
            for (int number = 0; number < 6_000; number++) {
                if (number % 100 == 0) {
                    original.indexOperations(history.getMaxSeqNo());
                    history.addMapping(mapping);
                    history.setFieldLimit(number / 40 + random.nextInt(20));
                }
                history.appendOperation(
                        "id" + random.nextInt(3_000),
                        "{\"f%d\":%s}"
                                .formatted(random.nextInt(1 + number / 50), values.get(random.nextInt(values.size()))));
            }
            original.indexOperations(history.getMaxSeqNo());

            while (original.hasUnsettledDocuments() || !isSettled(original)) {
                original.reindexDocuments();
            }
            DynamicFields fields = history.getCatalog().getDynamicFields();

            history.compactHistory();
            rebuilt.indexOperations(history.getMaxSeqNo());

            assertThat(history.getCatalog().getDynamicFields().getFields()).isEqualTo(fields.getFields());
            assertThat(countDocumentsByField(rebuilt))
                    .hasSizeGreaterThan(100)
                    .isEqualTo(countDocumentsByField(original));
        }
    }

    @Test
    void keepsViewsUsableAndChangesNoFileAfterClosing() throws IOException {
        ShardIndex index = openIndex("copy");
        index.indexOperations(appendOperations(100));
        try (SearchView view = index.acquireView()) {
            List<Long> expected = readLiveSeqNos(view);
            index.close();

            assertThatThrownBy(() -> index.indexOperations(appendOperations(100)))
                    .hasMessageContaining("closed");
            assertThat(listFiles("copy")).hasSize(1);
            assertThat(readLiveSeqNos(view)).isEqualTo(expected);
        }
    }

    @Test
    void neverServesOrMergesAFlippedByte() throws IOException {
        try (ShardIndex index = openIndex("copy")) {
            index.indexOperations(appendOperations(700));
            index.commit();
        }
        for (Path file : listFiles("copy")) {
            byte[] bytes = Files.readAllBytes(file);
            for (int offset = bytes.length - 1; offset >= 0; offset -= 1 + (bytes.length - offset) / 10) {
                bytes[offset] ^= 4;
                Files.write(file, bytes);
                assertThatThrownBy(
                                () -> {
                                    try (ShardIndex index = openIndex("copy")) {
                                        assertLiveDocuments(index);
                                        index.getMerger().forceMerge();
                                    }
                                },
                                "%s at offset=%d",
                                file,
                                offset)
                        .isInstanceOf(CorruptDataException.class);
                assertThatThrownBy(() -> {
                            try (ShardIndex index = openIndex("copy")) {
                                index.scrubFiles(_ -> {});
                            }
                        })
                        .isInstanceOf(CorruptDataException.class);
                bytes[offset] ^= 4;
            }
            Files.write(file, bytes);
        }
    }

    private ShardIndex openIndex(String name) throws IOException {
        return new ShardIndex(directory.resolve(name), history, new IndexResources(1 << 20, ForkJoinPool.commonPool()));
    }

    private List<FieldMapping> listTypes() {
        return history.getCatalog().getDynamicFields().getFields().stream()
                .map(DynamicField::getType)
                .toList();
    }

    private static boolean isSettled(ShardIndex index) {
        try (SearchView view = index.acquireView()) {
            return view.getFields().unsettledSegments().isEmpty();
        }
    }

    /** Overwrites and deletes random ids, and returns the last sequence number. */
    private long appendOperations(int count) {
        for (int remaining = count; remaining > 0; remaining--) {
            String id = "id" + random.nextInt(1_000);
            if (random.nextInt(5) == 0) {
                history.appendOperation(id, null);
                liveSeqNos.remove(id);
            } else {
                liveSeqNos.put(id, history.appendOperation(id, "{\"message\":\"common " + random.nextLong() + "\"}"));
            }
        }
        return history.getMaxSeqNo();
    }

    private void assertLiveDocuments(ShardIndex index) throws IOException {
        try (SearchView view = index.acquireView()) {
            assertThat(readLiveSeqNos(view))
                    .isEqualTo(liveSeqNos.values().stream().sorted().toList());
            assertThat(view.getSearcher().count(view.getField("message").newTermQuery(new BytesRef("common"))))
                    .isEqualTo(liveSeqNos.size());
        }
    }

    static List<Long> readLiveSeqNos(SearchView view) throws IOException {
        List<Long> seqNos = new ArrayList<>();
        for (LeafReaderContext context : view.getReader().leaves()) {
            LeafReader leaf = context.reader();
            NumericDocValues values = view.getSeqNos(leaf);
            while (values.nextDoc() != NumericDocValues.NO_MORE_DOCS) {
                if (leaf.getLiveDocs() == null || leaf.getLiveDocs().get(values.docID())) {
                    seqNos.add(values.longValue());
                }
            }
        }
        return seqNos;
    }

    private static List<String> countDocumentsByField(ShardIndex index) throws IOException {
        List<String> counts = new ArrayList<>();
        try (SearchView view = index.acquireView()) {
            for (FieldMapping field : view.getCatalog().getDynamicFields().listVariants()) {
                if (field.isSearchable()) {
                    counts.add(field.getIndexedName() + "="
                            + view.getSearcher().count(new SearchField(field).newExistsQuery()));
                }
            }
            for (FieldMapping field : List.of(KeyedFields.UNTYPED_PATHS, KeyedFields.FLATTENED_PATHS)) {
                Set<String> paths = new TreeSet<>();
                new PathDictionary(view.getFields().segments(), field).forEachPath("", paths::add);
                for (String path : paths) {
                    int count = view.getSearcher().count(new TermQuery(new Term(field.getIndexedName(), path)));
                    if (count > 0) {
                        counts.add(field.name() + ":" + path + "=" + count);
                    }
                }
            }
        }
        return counts;
    }

    private List<Path> listFiles(String name) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve(name))) {
            return files.toList();
        }
    }
}
