package io.seqstore.search.index;

import io.seqstore.common.batch.Batch;
import io.seqstore.search.mapping.DynamicField;
import io.seqstore.search.mapping.IndexingRules;
import io.seqstore.search.mapping.Mapping;
import java.io.Closeable;
import java.util.Collection;
import java.util.List;

/** What a {@link ShardIndex} is derived from: a copy's stable history and its index's mappings. Thread-safe. */
public interface OperationSource {
    /** Returns the first batches that overlap the inclusive range, in order; none only if no batch overlaps it. */
    List<Batch> readBatches(long fromSeqNo, long toSeqNo);

    /** Returns the sequence numbers of the versions of {@code ids} that are live at {@code maxSeqNo}, and possibly of deletes. */
    long[] findSeqNos(Collection<String> ids, long maxSeqNo);

    /** Keeps the versions that are live at {@code seqNo} readable, until the result is closed. */
    Closeable retainHistory(long seqNo);

    IndexingRules getRules(long mappingVersion);

    Mapping getLatestMapping();

    /** Returns the lowest {@link IndexingRules#fieldLimit} of all mapping versions. */
    int getLowestFieldLimit();

    /** Returns the shard's first dynamic fields, including all whose operations no longer exist. */
    List<DynamicField> getRecordedFields();
}
