package io.seqstore.benchmarks.experiments.indexing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceAppender;
import io.seqstore.search.index.OperationSource;
import io.seqstore.search.mapping.DynamicFields;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.FieldProposal;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** An append-only history of column batches in memory. */
final class Corpus implements OperationSource {
    private static final int BATCH_OPERATIONS = 1000;

    private final List<Batch> batches = new ArrayList<>();
    private final Mapping mapping;
    private DynamicFields dynamicFields = DynamicFields.EMPTY;
    private long documentCount;

    Corpus(Stream<String> sources, Mapping mapping) {
        this.mapping = mapping;
        sources.gather(Gatherers.windowFixed(BATCH_OPERATIONS)).forEachOrdered(this::addBatch);
    }

    private void addBatch(List<String> sources) {
        BatchBuilder builder = new BatchBuilder(1, 0);
        RequestId requestId = new RequestId(0, documentCount);
        SourceAppender appender = SourceAppender.ofColumns(0, null);
        for (String source : sources) {
            byte[] bytes = source.getBytes(UTF_8);
            appender.addSource(bytes, 0, bytes.length);
        }
        int firstSourceIndex = builder.addBlocks(appender.build());
        for (int index = 0; index < sources.size(); index++) {
            Operation operation = new Operation(
                    documentCount++,
                    OperationType.INDEX,
                    null,
                    null,
                    1,
                    Operation.NO_SEQ_NO,
                    requestId,
                    builder.getOperationCount());
            builder.addOperation(operation, firstSourceIndex + index);
        }
        batches.add(builder.build());
    }

    long getDocumentCount() {
        return documentCount;
    }

    @Override
    public List<Batch> readBatches(long fromSeqNo, long toSeqNo) {
        return List.of(batches.get((int) (fromSeqNo / BATCH_OPERATIONS)));
    }

    @Override
    public long[] findSeqNos(Collection<String> ids, long maxSeqNo) {
        throw new UnsupportedOperationException("the corpus has no id index");
    }

    @Override
    public long getCompactedSeqNo() {
        return -1;
    }

    @Override
    public Closeable retainHistory(long seqNo) {
        return () -> {};
    }

    @Override
    public Mapping getMapping(long mappingVersion) {
        return mapping;
    }

    @Override
    public synchronized MappedFields getCatalog() {
        return new MappedFields(mapping, dynamicFields, 1000);
    }

    @Override
    public boolean canDecideFields() {
        return true;
    }

    @Override
    public synchronized void decideFields(List<FieldProposal> proposals) {
        DynamicFieldsBuilder fields = new DynamicFieldsBuilder(getCatalog());
        proposals.forEach(fields::acceptProposal);
        dynamicFields = fields.build();
    }
}
