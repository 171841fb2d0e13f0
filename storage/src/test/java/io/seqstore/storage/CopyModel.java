package io.seqstore.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.ReceivedCounts;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.replication.port.CopyState;
import io.seqstore.replication.port.DocumentVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The operations that a copy is expected to hold, with a generator of further ones. */
final class CopyModel {
    record Entry(Operation operation, long term, String source) {}

    final TreeMap<Long, Entry> entries = new TreeMap<>();
    long term = 1;
    long maxSeqNo = -1;
    long checkpoint = -1;
    long persistedCheckpoint = -1;
    long retentionFloor = -1;

    static CopyState createEmptyState() {
        return CopyState.ofEmpty(7, 3, 11, 1);
    }

    CopyModel copyModel() {
        CopyModel copy = new CopyModel();
        copy.entries.putAll(entries);
        copy.term = term;
        copy.maxSeqNo = maxSeqNo;
        copy.checkpoint = checkpoint;
        copy.persistedCheckpoint = persistedCheckpoint;
        copy.retentionFloor = retentionFloor;
        return copy;
    }

    /** Generates the next batch: generated ids, overwrites and deletes, with some item indices skipped. */
    Batch generateBatch(RandomGenerator random) {
        RequestId requestId = RequestId.generate(random.nextInt(1000), random, 0, 1);
        Map<String, Entry> latest = collectLatestEntries(Long.MAX_VALUE);
        BatchBuilder builder = new BatchBuilder(term, 1);
        boolean onlyGenerated = random.nextInt(4) == 0;
        int itemIndex = 0;
        for (int count = random.nextInt(1, 6); count > 0; count--, itemIndex += random.nextInt(1, 3)) {
            String id = onlyGenerated || random.nextInt(6) == 0 ? null : selectId(random);
            Entry previous = latest.get(id);
            boolean delete = id != null && random.nextInt(4) == 0;
            Operation operation = new Operation(
                    ++maxSeqNo,
                    delete ? OperationType.DELETE : OperationType.INDEX,
                    id,
                    null,
                    previous == null ? 1 : previous.operation.version() + 1,
                    isLive(previous) ? previous.operation.seqNo() : -1,
                    requestId,
                    itemIndex);
            String source = delete
                    ? ""
                    : "{\"value\":\"" + Long.toString(random.nextLong()).repeat(random.nextInt(30) == 0 ? 500 : 1)
                            + "\"}";
            builder.addOperation(operation, builder.addSource(source.getBytes(UTF_8), 0, source.length()));
            entries.put(maxSeqNo, new Entry(operation, term, source));
            latest.put(operation.getId(), entries.get(maxSeqNo));
        }
        return builder.build();
    }

    /** Appends batches to {@code copy} and makes them stable and durable. */
    void writeStableBatches(NodeStorage storage, StoredCopy copy, int batchCount, RandomGenerator random)
            throws IOException {
        for (int index = 0; index < batchCount; index++) {
            copy.appendBatch(generateBatch(random));
            storage.commitLog();
        }
        checkpoint = maxSeqNo;
        copy.advanceGlobalCheckpoint(checkpoint);
        appendState(copy);
        storage.commitLog();
    }

    long appendState(StoredCopy copy) {
        persistedCheckpoint = checkpoint;
        return copy.appendState(term, term, copy.getState().historyId(), retentionFloor);
    }

    /** A read ends with the operation whose source exceeds the limit. */
    private static void verifyBoundedRead(History history, List<Entry> stored) {
        int maxSourceBytes = 200;
        List<Long> expected = new ArrayList<>();
        for (int sourceBytes = 0; expected.size() < stored.size() && sourceBytes <= maxSourceBytes; ) {
            Entry entry = stored.get(expected.size());
            expected.add(entry.operation.seqNo());
            sourceBytes += entry.source.getBytes(UTF_8).length;
        }
        long[] seqNos =
                stored.stream().mapToLong(entry -> entry.operation.seqNo()).toArray();
        assertThat(history.readOperations(seqNos, maxSourceBytes))
                .extracting(operation -> operation.operation().seqNo())
                .isEqualTo(expected);
    }

    /** Compares every stable read of {@code copy} with the model. */
    void verifyHistory(StoredCopy copy) {
        History history = copy.getHistory();
        assertThat(history.getStableCheckpoint()).isEqualTo(checkpoint);
        long compactedSeqNo = history.getCompactedSeqNo();
        assertThat(compactedSeqNo).isLessThanOrEqualTo(retentionFloor);
        Set<Entry> latestAtCompaction =
                new HashSet<>(collectLatestEntries(compactedSeqNo).values());
        List<Entry> expected = new ArrayList<>();
        Map<RequestId, Long> firstSeqNos = new HashMap<>();
        long highestDroppedSeqNo = -1;
        for (Entry entry : entries.headMap(checkpoint, true).values()) {
            long seqNo = entry.operation.seqNo();
            firstSeqNos.putIfAbsent(entry.operation.requestId(), seqNo);
            HistoryOperation stored = history.readOperation(seqNo);
            if (seqNo > compactedSeqNo || (isLive(entry) && latestAtCompaction.contains(entry))) {
                expected.add(entry);
                assertThat(new Entry(stored.operation(), stored.term(), new String(stored.source(), UTF_8)))
                        .isEqualTo(entry);
            } else {
                highestDroppedSeqNo = seqNo;
                assertThat(stored).isNull();
            }
        }
        assertThat(decodeBatches(copy.readBatches(0, checkpoint, Integer.MAX_VALUE)))
                .isEqualTo(expected);
        verifyBoundedRead(history, expected);
        assertThat(copy.getUnreplayableSeqNo()).isEqualTo(highestDroppedSeqNo);
        firstSeqNos.forEach(
                (requestId, seqNo) -> assertThat(copy.findRequest(requestId)).isEqualTo(seqNo));
        Map<String, Entry> latest = collectLatestEntries(checkpoint);
        latest.forEach((id, entry) -> assertThat(copy.findVersion(id))
                .isEqualTo(
                        isLive(entry) || entry.operation.seqNo() > compactedSeqNo
                                ? new DocumentVersion(
                                        entry.operation.seqNo(), entry.term, entry.operation.version(), !isLive(entry))
                                : null));
        assertThat(copy.findVersion("absent")).isNull();
        assertThat(copy.getStatistics().received())
                .isEqualTo(entries.headMap(checkpoint, true).values().stream()
                        .filter(CopyModel::isLive)
                        .map(entry -> new ReceivedCounts(1, entry.source.length()))
                        .reduce(ReceivedCounts.ZERO, ReceivedCounts::addCounts));
        assertThat(history.getLiveDocumentCount())
                .isEqualTo(latest.values().stream().filter(CopyModel::isLive).count());
    }

    void verifyTail(StoredCopy copy) {
        assertThat(decodeBatches(copy.getTailBatches()))
                .isEqualTo(List.copyOf(entries.tailMap(checkpoint, false).values()));
        assertThat(copy.getState().maxSeqNo()).isEqualTo(maxSeqNo);
        assertThat(copy.getState().term()).isEqualTo(term);
    }

    private static List<Entry> decodeBatches(List<Batch> batches) {
        List<Entry> decoded = new ArrayList<>();
        SourceReader reader = new SourceReader();
        for (Batch batch : batches) {
            for (int index = 0; index < batch.getOperationCount(); index++) {
                decoded.add(new Entry(
                        batch.getOperation(index),
                        batch.getTerm(),
                        new String(reader.seek(batch, index).toByteArray(), UTF_8)));
            }
        }
        return decoded;
    }

    private String selectId(RandomGenerator random) {
        Map.Entry<Long, Entry> existing = entries.floorEntry(random.nextLong(maxSeqNo + 2));
        return existing != null && random.nextBoolean()
                ? existing.getValue().operation.getId()
                : "id-é" + random.nextInt(12);
    }

    private Map<String, Entry> collectLatestEntries(long toSeqNo) {
        Map<String, Entry> latest = new HashMap<>();
        entries.headMap(toSeqNo, true).values().forEach(entry -> latest.put(entry.operation.getId(), entry));
        return latest;
    }

    private static boolean isLive(Entry entry) {
        return entry != null && entry.operation.type() == OperationType.INDEX;
    }
}
