package io.seqstore.search.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.BatchSealer;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceAppender;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.search.mapping.DynamicFields;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.FieldProposal;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** A shard's history in memory. */
public final class MemoryOperationSource implements OperationSource {
    public static final int FIELD_LIMIT = 1000;

    private record Entry(Operation operation, String source, int mappingVersion) {}

    private final List<Mapping> mappings = new ArrayList<>();
    private final List<Entry> entries = new ArrayList<>();
    private final Map<String, Long> liveSeqNos = new HashMap<>();
    private final Set<Long> droppedSeqNos = new HashSet<>();
    private MappedFields catalog = new MappedFields(Mapping.EMPTY, DynamicFields.EMPTY, FIELD_LIMIT);
    private int fieldLimit = FIELD_LIMIT;
    private int fieldReadCount;
    private long compactedSeqNo = -1;
    private Batch lastBatch;
    private int maxBatchOperationCount = 500;
    private boolean hasQuorum = true;
    private boolean hasColumns = true;
    private boolean isSealed;
    private Runnable decisionListener = () -> {};
    private long maxAvailableMappingVersion = Long.MAX_VALUE;

    private volatile long writeTimeMillis;

    public MemoryOperationSource(String mappingJson) {
        addMapping(Mapping.parse(mappingJson));
    }

    public void addMapping(Mapping mapping) {
        mappings.add(mapping);
        setDynamicFields(catalog.getDynamicFields());
    }

    /** Changes the mapping of operations that are already indexed, as if another release had indexed them. */
    public void replaceFirstMapping(Mapping mapping) {
        mappings.set(0, mapping);
    }

    /** Enables the estimates of timestamps, and sets the time of the next operations. */
    public void setWriteTime(long epochMillis) {
        writeTimeMillis = epochMillis;
    }

    @Override
    public boolean estimatesTimestamps() {
        return writeTimeMillis > 0;
    }

    public void setFieldLimit(int limit) {
        fieldLimit = limit;
        setDynamicFields(catalog.getDynamicFields());
    }

    public void setDynamicFields(DynamicFields fields) {
        List<Mapping> versions = List.copyOf(mappings);
        catalog = new MappedFields(versions.getLast(), () -> versions, fields, fieldLimit);
    }

    /** With false, batches have only rows, as below feature level 3. */
    public void setColumns(boolean enabled) {
        hasColumns = enabled;
    }

    /** With 1, {@link #takeFieldReadCount} is exact. */
    public void setMaxBatchOperationCount(int count) {
        maxBatchOperationCount = count;
    }

    public void setSealed(boolean sealed) {
        isSealed = sealed;
    }

    /** Without a quorum, no field is decided. */
    public void setQuorum(boolean available) {
        hasQuorum = available;
    }

    /** {@code listener} runs before each decision. */
    public void setDecisionListener(Runnable listener) {
        decisionListener = listener;
    }

    /** Makes later versions fail, as on a node whose metadata trails its history. */
    public void setMaxAvailableMappingVersion(long mappingVersion) {
        maxAvailableMappingVersion = mappingVersion;
    }

    /** Drops every superseded version and tombstone. */
    public void compactHistory() {
        lastBatch = null;
        compactedSeqNo = getMaxSeqNo();
        entries.forEach(entry -> droppedSeqNos.add(entry.operation.seqNo()));
        liveSeqNos.values().forEach(droppedSeqNos::remove);
    }

    /** Appends an index operation, or a delete if {@code source} is null, and returns its sequence number. */
    public long appendOperation(String id, String source) {
        long seqNo = entries.size();
        Long previousSeqNo = source == null ? liveSeqNos.remove(id) : liveSeqNos.put(id, seqNo);
        OperationType type = source == null ? OperationType.DELETE : OperationType.INDEX;
        Operation operation = new Operation(
                seqNo,
                type,
                id,
                null,
                1,
                previousSeqNo == null ? Operation.NO_SEQ_NO : previousSeqNo,
                new RequestId(writeTimeMillis << 12, 0),
                0);
        entries.add(new Entry(operation, source == null ? "" : source, mappings.size() - 1));
        return seqNo;
    }

    /** Changes a source behind the index, to give a segment the sources that it could have in an earlier release. */
    public void replaceSource(long seqNo, String source) {
        Entry entry = entries.get((int) seqNo);
        entries.set((int) seqNo, new Entry(entry.operation, source, entry.mappingVersion));
        lastBatch = null;
    }

    public long getMaxSeqNo() {
        return entries.size() - 1L;
    }

    public String getSource(long seqNo) {
        return entries.get((int) seqNo).source;
    }

    public String getId(long seqNo) {
        return entries.get((int) seqNo).operation.getId();
    }

    @Override
    public List<Batch> readBatches(long fromSeqNo, long toSeqNo) {
        List<Entry> remaining = entries.subList((int) Math.min(fromSeqNo, entries.size()), entries.size()).stream()
                .filter(entry -> !droppedSeqNos.contains(entry.operation.seqNo()))
                .limit(maxBatchOperationCount)
                .toList();
        if (remaining.isEmpty()) {
            return List.of();
        }
        int mappingVersion = remaining.getFirst().mappingVersion;
        BatchBuilder builder = new BatchBuilder(1, mappingVersion);
        List<Entry> batch = remaining.stream()
                .takeWhile(entry -> entry.mappingVersion == mappingVersion)
                .toList();
        SourceAppender sources = hasColumns ? SourceAppender.ofColumns(0, null) : new SourceBlocks.Builder();
        for (Entry entry : batch) {
            byte[] bytes = entry.source.getBytes(UTF_8);
            sources.addSource(bytes, 0, bytes.length);
        }
        int sourceIndex = builder.addBlocks(sources.build());
        for (Entry entry : batch) {
            builder.addOperation(entry.operation, sourceIndex++);
        }
        return List.of(isSealed ? BatchSealer.sealBatches(List.of(builder.build())) : builder.build());
    }

    @Override
    public <T> T readBatch(long seqNo, Function<Batch, T> reader) {
        if (lastBatch == null || seqNo < lastBatch.getFirstSeqNo() || seqNo > lastBatch.getLastSeqNo()) {
            lastBatch = readBatches(seqNo, Long.MAX_VALUE).stream().findFirst().orElse(null);
        }
        fieldReadCount += lastBatch == null ? 0 : lastBatch.getOperationCount();
        return reader.apply(lastBatch);
    }

    /** Returns the number of operations in the batches that segments have read since the last call. */
    public int takeFieldReadCount() {
        int count = fieldReadCount;
        fieldReadCount = 0;
        return count;
    }

    @Override
    public long[] findSeqNos(Collection<String> ids, long maxSeqNo) {
        return ids.stream()
                .mapToLong(id -> findSeqNo(id, maxSeqNo))
                .filter(seqNo -> seqNo >= 0)
                .toArray();
    }

    private long findSeqNo(String id, long maxSeqNo) {
        long seqNo = maxSeqNo;
        while (seqNo >= 0 && !getId(seqNo).equals(id)) {
            seqNo--;
        }
        return seqNo;
    }

    @Override
    public long getCompactedSeqNo() {
        return compactedSeqNo;
    }

    @Override
    public Closeable retainHistory(long seqNo) {
        return () -> {};
    }

    @Override
    public Mapping getMapping(long mappingVersion) {
        if (mappingVersion > maxAvailableMappingVersion) {
            throw StoreException.ofUnavailableShard("mappingVersion=" + mappingVersion + " is unavailable");
        }
        return mappings.get((int) mappingVersion);
    }

    @Override
    public synchronized MappedFields getCatalog() {
        return catalog;
    }

    @Override
    public int getReleaseMappingCount() {
        return 1;
    }

    @Override
    public boolean canDecideFields() {
        return hasQuorum;
    }

    @Override
    public synchronized void decideFields(List<FieldProposal> proposals) {
        if (hasQuorum) {
            decisionListener.run();
            DynamicFieldsBuilder fields = new DynamicFieldsBuilder(catalog);
            proposals.forEach(fields::acceptProposal);
            setDynamicFields(fields.build());
        }
    }
}
