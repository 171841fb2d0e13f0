package io.seqstore.search.index;

import static io.seqstore.search.index.HeapUsage.measureLiveHeapBytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenTailTest {
    private static final int DOCUMENT_COUNT = 50_000;
    private static final int VIEW_COUNT = 200;

    private final MemoryOperationSource history = new MemoryOperationSource("""
            {"properties": {"name": {"type": "keyword"}, "counts": {"type": "long"}}}""");

    /** The ordinals and sorted terms of {@code name} would take 120 MB in all views, and the sorted {@code counts} 240 MB. */
    @Test
    void idleViewsOfEarlierVersionsRetainNoColumn(@TempDir Path directory) throws IOException {
        List<SearchView> views = new ArrayList<>();
        try (ShardIndex index = new ShardIndex(directory, history, new IndexResources(256 << 20, Runnable::run))) {
            index.appendOperations(appendDocuments(DOCUMENT_COUNT));
            long initialBytes = measureLiveHeapBytes();
            for (int version = 1; version <= VIEW_COUNT; version++) {
                index.appendOperations(appendDocuments(1));
                views.add(index.acquireView());
                assertFirstDocument(views.getLast(), DOCUMENT_COUNT + version);
            }
            assertThat(index.getSealedSeqNo()).isEqualTo(-1);
            assertThat(measureLiveHeapBytes() - initialBytes).isLessThan(40 << 20);

            for (int version = 1; version <= VIEW_COUNT; version++) {
                assertFirstDocument(views.get(version - 1), DOCUMENT_COUNT + version);
            }
            assertThat(measureLiveHeapBytes() - initialBytes).isLessThan(40 << 20);
            views.forEach(SearchView::close);
        }
    }

    /** Only a builder that parses and writes under the lock for large documents bounds their heap on a node. */
    @Test
    void leavesALargeDocumentToASegment(@TempDir Path directory) throws IOException {
        String largeSource = "{\"message\":\"" + "word ".repeat(120_000) + "\"}";
        try (ShardIndex index = new ShardIndex(directory, history, new IndexResources(16 << 20, Runnable::run))) {
            index.appendOperations(history.appendOperation("id0", largeSource));
            assertThat(index.getSealedSeqNo()).isZero();

            index.appendOperations(appendDocuments(10));
            assertThat(index.getSealedSeqNo()).isZero();
            appendDocuments(10);
            long largeSeqNo = history.appendOperation("id5", largeSource);
            index.sealTail(appendDocuments(10));
            assertThat(index.getSealedSeqNo()).isEqualTo(largeSeqNo - 1);
            assertThat(countDocuments(index)).isEqualTo(21);

            index.appendOperations(history.getMaxSeqNo());
            assertThat(index.getSealedSeqNo()).isEqualTo(history.getMaxSeqNo());
            assertThat(countDocuments(index)).isEqualTo(31);
        }
    }

    @Test
    void leavesADocumentThatMayNotFitToTheNextSegment(@TempDir Path directory) throws IOException {
        try (ShardIndex index = new ShardIndex(directory, history, new IndexResources(16 << 20, Runnable::run))) {
            for (int number = 0; number < 3; number++) {
                String tokens =
                        IntStream.range(0, 70_000).mapToObj("%06d"::formatted).collect(Collectors.joining(" "));
                history.appendOperation("id" + number, "{\"message\":\"" + tokens + "\"}");
            }
            index.appendOperations(history.getMaxSeqNo());
            try (SearchView view = index.acquireView()) {
                assertThat(view.getReader().leaves()).hasSize(3);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesASegmentOnlyInReservedMemory(boolean hasTail, @TempDir Path directory) throws Exception {
        BuildMemory memory = new BuildMemory(16 << 20);
        try (ShardIndex index = new ShardIndex(
                        directory, history, new IndexResources(16 << 20, Runnable::run, _ -> {}, memory));
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            long lastSeqNo = appendDocuments(10);
            Future<?> write;
            try (Closeable _ = memory.reserveBytes(16 << 20)) {
                index.appendOperations(hasTail ? lastSeqNo : -1);
                write = executor.submit(() -> {
                    index.indexOperations(lastSeqNo);
                    return null;
                });
                while (memory.getWaitingThreadCount() == 0 && !write.isDone()) {
                    Thread.onSpinWait();
                }
                assertThat(index.getSealedSeqNo()).isEqualTo(-1);
            }
            write.get();
            assertThat(index.getSealedSeqNo()).isEqualTo(lastSeqNo);
            memory.reserveBytes(16 << 20).close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergesAndAppendsMuchOnlyInReservedMemory(boolean merges, @TempDir Path directory) throws Exception {
        BuildMemory memory = new BuildMemory(64 << 20);
        try (ShardIndex index = new ShardIndex(
                        directory, history, new IndexResources(64 << 20, Runnable::run, _ -> {}, memory));
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            index.indexOperations(appendDocuments(10));
            index.indexOperations(appendDocuments(10));
            long lastSeqNo = appendDocuments(merges ? 0 : 50_000);
            Future<?> work;
            try (Closeable _ = memory.reserveBytes(64 << 20)) {
                work = executor.submit(() -> {
                    index.appendOperations(lastSeqNo);
                    if (merges) {
                        index.getMerger().forceMerge();
                    }
                    return null;
                });
                while (memory.getWaitingThreadCount() == 0 && !work.isDone()) {
                    Thread.onSpinWait();
                }
                assertThat(work).isNotDone();
            }
            work.get();
            assertThat(countDocuments(index)).isEqualTo(lastSeqNo + 1);
            memory.reserveBytes(64 << 20).close();
        }
    }

    private static int countDocuments(ShardIndex index) {
        try (SearchView view = index.acquireView()) {
            return view.getReader().numDocs();
        }
    }

    /** Each name sorts before the earlier ones, so every version has other ordinals. */
    private long appendDocuments(int count) {
        for (int remaining = count; remaining > 0; remaining--) {
            long seqNo = history.getMaxSeqNo() + 1;
            history.appendOperation("id" + seqNo, "{\"name\":\"" + (999_999 - seqNo) + "\",\"counts\":[2,1]}");
        }
        return history.getMaxSeqNo();
    }

    private static void assertFirstDocument(SearchView view, int documentCount) throws IOException {
        LeafReader tail = view.getReader().leaves().getFirst().reader();
        SortedSetDocValues names =
                DocValues.getSortedSet(tail, view.getField("name").getMapping().getIndexedName());
        assertThat(names.advanceExact(0)).isTrue();
        assertThat(names.nextOrd()).isEqualTo(documentCount - 1);
        assertThat(names.lookupOrd(documentCount - 1).utf8ToString()).isEqualTo("999999");
        SortedNumericDocValues counts = view.getField("counts").getNumericValues(tail);
        assertThat(counts.advanceExact(0)).isTrue();
        assertThat(counts.nextValue()).isOne();
    }
}
