package io.seqstore.search.index;

import io.seqstore.common.batch.Batch;
import io.seqstore.search.index.document.OperationParser;
import io.seqstore.search.index.document.TypeSelector;
import io.seqstore.search.index.segment.SourceStore;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.FieldProposal;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import java.io.Closeable;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** What a {@link ShardIndex} is derived from: a copy's stable history and its index's mappings. Thread-safe. */
public interface OperationSource extends SourceStore {
    /** Returns the first batches that overlap the inclusive range, in order; none only if no batch overlaps it. */
    List<Batch> readBatches(long fromSeqNo, long toSeqNo);

    @Override
    default <T> T readBatch(long seqNo, Function<@Nullable Batch, T> reader) {
        return reader.apply(
                readBatches(seqNo, Long.MAX_VALUE).stream().findFirst().orElse(null));
    }

    @Override
    default Set<BytesRef> parseIndexedValues(Batch batch, int operationIndex, String indexedName) {
        FieldValueCollector collector = new FieldValueCollector(indexedName);
        TypeSelector types = new TypeSelector(new DynamicFieldsBuilder(getCatalog()), /* proposing= */ false);
        OperationParser parser = new OperationParser(this::getMapping, types, collector, _ -> {});
        parser.parseOperation(batch, operationIndex, 1);
        parser.flushDocuments();
        return collector.values;
    }

    /** Returns the sequence numbers of the versions of {@code ids} that are live at {@code maxSeqNo}, and possibly of deletes. */
    long[] findSeqNos(Collection<String> ids, long maxSeqNo);

    /** Returns the sequence number above which every operation remains. Up to it, other copies may have kept other operations. */
    long getCompactedSeqNo();

    /** Keeps the versions that are live at {@code seqNo} readable, until the result is closed. */
    Closeable retainHistory(long seqNo);

    Mapping getMapping(long mappingVersion);

    /** Returns whether an unreadable {@code @timestamp} is indexed by an estimate. That is the same for all copies, and never changes. */
    default boolean estimatesTimestamps() {
        return false;
    }

    /** While the index is upgrading, operations with a lower mapping version are those that release 0.1.0 wrote. */
    default int getReleaseMappingCount() {
        return 0;
    }

    /** Returns the same object until the mapping, the dynamic fields or the field limit change. */
    MappedFields getCatalog();

    /** Returns false while an earlier call of {@link #decideFields} is overdue, as without a controller quorum. */
    boolean canDecideFields();

    /** Blocks until {@link #getCatalog} has a decision on each of {@code proposals}, or that is overdue. */
    void decideFields(List<FieldProposal> proposals);
}
