package io.seqstore.search.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentSharingTest {
    private final MemoryOperationSource history = new MemoryOperationSource("{}");
    private final List<String> fetchedFileNames = new CopyOnWriteArrayList<>();
    private Random random = new Random(1);
    private int idCount = 1_000;

    @TempDir
    Path directory;

    /** Any copy builds, merges, restarts and imports from any other, so their segment boundaries keep diverging. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyCopyShowsTheLiveDocumentsWhateverItImports(long seed) throws IOException {
        random = new Random(seed);
        idCount = seed % 2 == 0 ? 300 : 20_000;
        ShardIndex[] copies = {openIndex("0"), openIndex("1"), openIndex("2")};
        for (int step = 0; step < 500; step++) {
            int number = random.nextInt(copies.length);
            ShardIndex copy = copies[number];
            long indexedSeqNo = copy.getIndexedSeqNo();
            switch (random.nextInt(20)) {
                case 0, 1, 2, 3 -> copy.appendOperations(appendOperations(10));
                case 4, 5, 6, 7, 8 -> copy.indexOperations(appendOperations(10) - random.nextInt(20));
                case 9, 10 -> copy.getMerger().mergeSegments(Long.MAX_VALUE);
                case 11 -> {
                    if (random.nextInt(4) == 0) {
                        copy.getMerger().forceMerge();
                    }
                    copy.commit();
                }
                case 12 -> {
                    copy.close();
                    copies[number] = openIndex("" + number);
                    indexedSeqNo = -1;
                }
                default -> {
                    ShardIndex source = copies[(number + 1 + random.nextInt(2)) % copies.length];
                    copy.indexOperations(importSegments(source, copy).resumeSeqNo());
                }
            }
            assertThat(copies[number].getIndexedSeqNo()).isGreaterThanOrEqualTo(indexedSeqNo);
            assertLiveDocuments(copies[number]);
        }
        assertThat(fetchedFileNames).hasSizeGreaterThan(30);
        IOUtils.close(copies);
    }

    @Test
    void aReplicaThatFollowsEverySealAndMergeHasThePrimarysFiles() throws IOException {
        idCount = 100_000;
        try (ShardIndex primary = openIndex("primary");
                ShardIndex replica = openIndex("replica")) {
            for (int round = 0; round < 50; round++) {
                primary.indexOperations(appendOperations(40));
                replica.appendOperations(appendOperations(5));
                importSegments(primary, replica);
                assertThat(listSegments(primary, replica).mergePending())
                        .isEqualTo(primary.getMerger().needsMerge(Long.MAX_VALUE));
                primary.getMerger().mergeSegments(Long.MAX_VALUE);
                importSegments(primary, replica);
                assertThat(replica.getSharing().getFileNames())
                        .isEqualTo(primary.getSharing().getFileNames());
                assertThat(replica.getIndexedSeqNo()).isEqualTo(history.getMaxSeqNo());
                assertLiveDocuments(replica);
            }
            assertThat(fetchedFileNames).doesNotHaveDuplicates().hasSizeGreaterThan(50);
            assertThat(directory.resolve("replica").toFile().list())
                    .containsExactlyInAnyOrderElementsOf(primary.getSharing().getFileNames());
        }
    }

    @Test
    void aNewCopyImportsTheDeletionsThatItsCompactedHistoryLacks() throws IOException {
        try (ShardIndex primary = openIndex("primary");
                ShardIndex replica = openIndex("replica")) {
            for (int round = 0; round < 5; round++) {
                primary.indexOperations(appendOperations(400));
            }
            history.compactHistory();
            importSegments(primary, replica);
            assertThat(replica.getSharing().getFileNames())
                    .isEqualTo(primary.getSharing().getFileNames());
            assertLiveDocuments(replica);
        }
    }

    @Test
    void appliesDeletionsThatAPrimaryWhichRebuiltFromCompactedHistoryNeverSaw() throws IOException {
        MemoryOperationSource compacted = new MemoryOperationSource("{}");
        for (MemoryOperationSource source : List.of(history, compacted)) {
            source.appendOperation("kept", "{\"message\":\"common\"}");
            source.appendOperation("deleted", "{\"message\":\"common\"}");
            source.appendOperation("deleted", null);
        }
        compacted.compactHistory();
        try (ShardIndex primary = new ShardIndex(directory.resolve("primary"), compacted, createResources());
                ShardIndex replica = openIndex("replica")) {
            primary.indexOperations(2);
            replica.indexOperations(1);
            SegmentListing listing =
                    primary.getSharing().listSegments(replica.getSharing().getFileNames(), 2);
            replica.getSharing().importSegments(listing, createFileSource(primary));
            assertThat(replica.getSealedSeqNo()).isEqualTo(2);
            assertLiveDocuments(replica);
        }
    }

    @Test
    void aCopyBuildsTheRemainderOfASegmentThatItMostlyHas() throws IOException {
        try (ShardIndex primary = openIndex("primary");
                ShardIndex replica = openIndex("replica")) {
            primary.indexOperations(appendOperations(100));
            primary.indexOperations(appendOperations(100));
            primary.indexOperations(appendOperations(100));
            replica.indexOperations(160);

            assertThat(importSegments(primary, replica).resumeSeqNo()).isEqualTo(199);
            assertThat(fetchedFileNames).isEmpty();
            replica.indexOperations(199);
            assertThat(importSegments(primary, replica).resumeSeqNo()).isEqualTo(-1);
            assertThat(fetchedFileNames).singleElement().asString().startsWith("200-");
            assertThat(replica.getSealedSeqNo()).isEqualTo(299);
            assertLiveDocuments(replica);
        }
    }

    @Test
    void staysUnchangedWhenAnImportFailsAndResumesIt() throws IOException {
        try (ShardIndex primary = openIndex("primary");
                ShardIndex replica = openIndex("replica")) {
            primary.indexOperations(appendOperations(40));
            primary.indexOperations(appendOperations(40));
            SegmentBytesSource failingSource = (file, target) -> {
                if (!fetchedFileNames.isEmpty()) {
                    target.write(1);
                    throw StoreException.ofUnavailableShard("disconnected");
                }
                createFileSource(primary).copyFile(file, target);
            };
            assertThatThrownBy(() -> replica.getSharing().importSegments(listSegments(primary, replica), failingSource))
                    .hasMessage("disconnected");
            assertThat(replica.getIndexedSeqNo()).isEqualTo(-1);
            assertThat(directory.resolve("replica").toFile().list()).containsExactlyElementsOf(fetchedFileNames);

            importSegments(primary, replica);
            assertThat(fetchedFileNames).doesNotHaveDuplicates().hasSize(2);
            assertLiveDocuments(replica);
        }
    }

    @Test
    void usesThePartsThatAReplicaBuildsAndDoesNotSendThemBack() throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        try (ShardIndex primary = openIndex("primary");
                ShardIndex replica = openIndex("replica")) {
            RemoteBuilder unreliableReplica =
                    createRemoteBuilder(replica, () -> requestCount.incrementAndGet() % 2 == 0);
            primary.indexOperations(appendOperations(5_000), 2, List.of(unreliableReplica));
            primary.indexOperations(appendOperations(20_000), 2, List.of(unreliableReplica));
            assertLiveDocuments(primary);
            assertThat(fetchedFileNames)
                    .isNotEmpty()
                    .isSubsetOf(primary.getSharing().getFileNames());

            importSegments(primary, replica);
            assertThat(fetchedFileNames)
                    .containsExactlyInAnyOrderElementsOf(primary.getSharing().getFileNames());
            assertLiveDocuments(replica);
        }
    }

    /** The replica's part would have versions whose deletes the primary has dropped. */
    @Test
    void aPrimaryDelegatesOnlyThePartsAboveItsCompaction() throws IOException {
        MemoryOperationSource compacted = createCompactedCopy(5_000);
        appendOperations(5_000);
        copyOperations(compacted);
        try (ShardIndex primary = new ShardIndex(directory.resolve("primary"), compacted, createResources());
                ShardIndex replica = openIndex("replica")) {
            primary.indexOperations(history.getMaxSeqNo(), 1, List.of(createRemoteBuilder(replica, () -> false)));
            assertLiveDocuments(primary);
            assertThat(fetchedFileNames).isNotEmpty();
        }
    }

    @Test
    void aReplicaBuildsNoPartOfItsCompactedHistory() throws IOException {
        try (ShardIndex replica =
                new ShardIndex(directory.resolve("replica"), createCompactedCopy(5_000), createResources())) {
            assertThatThrownBy(() -> replica.getSharing().buildRange(new RangeRequest(4_000, 4_999)))
                    .hasMessageContaining("compactedSeqNo=4999");
        }
    }

    /** The replica could not apply the deletes between the end of the listing and the end of its compaction. */
    @Test
    void aReplicaImportsNoListingThatEndsInItsCompactedHistory() throws IOException {
        MemoryOperationSource compacted = createCompactedCopy(5_000);
        try (ShardIndex primary = openIndex("primary");
                ShardIndex replica = new ShardIndex(directory.resolve("replica"), compacted, createResources())) {
            primary.indexOperations(3_000);
            importSegments(primary, replica);
            replica.indexOperations(history.getMaxSeqNo());
            assertLiveDocuments(replica);
        }
    }

    /** Appends operations to {@link #history}, and returns a copy of it that has compacted them. */
    private MemoryOperationSource createCompactedCopy(int operationCount) {
        MemoryOperationSource copy = new MemoryOperationSource("{}");
        appendOperations(operationCount);
        copyOperations(copy);
        copy.compactHistory();
        return copy;
    }

    private void copyOperations(MemoryOperationSource target) {
        for (long seqNo = target.getMaxSeqNo() + 1; seqNo <= history.getMaxSeqNo(); seqNo++) {
            String source = history.getSource(seqNo);
            target.appendOperation(history.getId(seqNo), source.isEmpty() ? null : source);
        }
    }

    private RemoteBuilder createRemoteBuilder(ShardIndex replica, BooleanSupplier isBusy) {
        return new RemoteBuilder() {
            @Override
            public IndexedRange buildRange(RangeRequest request) {
                if (isBusy.getAsBoolean()) {
                    throw StoreException.ofUnavailableShard("busy");
                }
                IndexedRange part =
                        assertDoesNotThrow(() -> replica.getSharing().buildRange(request));
                return IndexedRange.readFrom(part.writeTo(new WireWriter()).toReader());
            }

            @Override
            public void copyFile(SegmentFile file, OutputStream target) throws IOException {
                createFileSource(replica).copyFile(file, target);
            }
        };
    }

    private ShardIndex openIndex(String name) throws IOException {
        return new ShardIndex(directory.resolve(name), history, createResources());
    }

    private static IndexResources createResources() {
        return new IndexResources(1 << 20, ForkJoinPool.commonPool());
    }

    private ImportPlan importSegments(ShardIndex source, ShardIndex target) throws IOException {
        return target.getSharing().importSegments(listSegments(source, target), createFileSource(source));
    }

    private static SegmentListing listSegments(ShardIndex source, ShardIndex target) {
        return SegmentListing.readFrom(source.getSharing()
                .listSegments(target.getSharing().getFileNames(), -1)
                .writeTo(new WireWriter())
                .toReader());
    }

    private SegmentBytesSource createFileSource(ShardIndex source) {
        return (file, target) -> {
            WireWriter bytes = new WireWriter();
            assertThat(source.getSharing().readFile(file.info().fileName(), 0, file.sizeBytes(), bytes))
                    .isTrue();
            fetchedFileNames.add(file.info().fileName());
            target.write(bytes.toByteArray());
        };
    }

    /** Overwrites and deletes random ids, and returns the last sequence number. */
    private long appendOperations(int count) {
        for (int remaining = count; remaining > 0; remaining--) {
            history.appendOperation(
                    "id" + random.nextInt(idCount),
                    random.nextInt(5) == 0 ? null : "{\"message\":\"common " + random.nextLong() + "\"}");
        }
        return history.getMaxSeqNo();
    }

    private void assertLiveDocuments(ShardIndex index) throws IOException {
        try (SearchView view = index.acquireView()) {
            Map<String, Long> seqNosById = new HashMap<>();
            for (long seqNo = 0; seqNo <= view.getMaxSeqNo(); seqNo++) {
                seqNosById.put(history.getId(seqNo), seqNo);
            }
            List<Long> expected = new ArrayList<>(seqNosById.values());
            expected.removeIf(seqNo -> history.getSource(seqNo).isEmpty());
            expected.sort(null);
            assertThat(ShardIndexTest.readLiveSeqNos(view)).isEqualTo(expected);
            if (!expected.isEmpty()) {
                assertThat(view.getSearcher().count(view.getField("message").newTermQuery(new BytesRef("common"))))
                        .isEqualTo(expected.size());
            }
        }
    }
}
