package io.seqstore.benchmarks.experiments.indexing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.columnar.EncodedRange;
import io.seqstore.columnar.FieldCursor;
import io.seqstore.columnar.RangeEncoder;
import io.seqstore.columnar.RangeInput;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.search.index.OperationSource;
import io.seqstore.search.mapping.DynamicFields;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.FieldProposal;
import io.seqstore.search.mapping.Mapping;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** An append-only history of compressed batches in memory, with sealed ranges for the reads of single fields. */
final class Corpus implements OperationSource {
    private static final int BATCH_OPERATIONS = 250;
    private static final int RANGE_OPERATIONS = 16_000;

    private record SealedRange(EncodedRange range, RangeInput input) {}

    private final List<Batch> batches = new ArrayList<>();
    private final List<SealedRange> ranges = new ArrayList<>();
    private final RangeEncoder encoder = new RangeEncoder();
    private final Mapping mapping;
    private DynamicFields dynamicFields = DynamicFields.EMPTY;
    private long documentCount;

    Corpus(Stream<String> sources, Mapping mapping) {
        this.mapping = mapping;
        sources.gather(Gatherers.windowFixed(BATCH_OPERATIONS)).forEachOrdered(this::addBatch);
        sealRange();
    }

    private void addBatch(List<String> sources) {
        BatchBuilder builder = new BatchBuilder(1, 0);
        RequestId requestId = new RequestId(0, documentCount);
        for (String source : sources) {
            byte[] bytes = source.getBytes(UTF_8);
            Operation operation = new Operation(
                    documentCount++,
                    OperationType.INDEX,
                    null,
                    null,
                    1,
                    Operation.NO_SEQ_NO,
                    requestId,
                    builder.getOperationCount());
            builder.addOperation(operation, builder.addSource(bytes, 0, bytes.length));
            encoder.addSource(bytes, 0, bytes.length);
        }
        batches.add(builder.build());
        if (documentCount % RANGE_OPERATIONS == 0) {
            sealRange();
        }
    }

    private void sealRange() {
        if (documentCount > (long) ranges.size() * RANGE_OPERATIONS) {
            byte[] bytes = encoder.finishRange();
            RangeInput input = RangeInput.wrap(bytes);
            ranges.add(new SealedRange(EncodedRange.open(input, bytes.length), input));
        }
    }

    @Override
    public void readFieldValues(String path, long[] seqNos, ValueVisitor visitor) {
        FieldCursor cursor = new FieldCursor(path);
        for (int index = 0; index < seqNos.length; index++) {
            SealedRange sealed = ranges.get((int) (seqNos[index] / RANGE_OPERATIONS));
            int valueCount = cursor.seek(sealed.range, sealed.input, (int) (seqNos[index] % RANGE_OPERATIONS));
            for (int value = 0; value < valueCount; value++) {
                visitor.visitValue(
                        index, cursor.getBuffer(), cursor.getValueOffset(value), cursor.getValueLength(value));
            }
        }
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
    public Closeable retainHistory(long seqNo) {
        return () -> {};
    }

    @Override
    public Mapping getMapping(long mappingVersion) {
        return mapping;
    }

    @Override
    public synchronized FieldCatalog getCatalog() {
        return new FieldCatalog(mapping, dynamicFields, 1000);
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
