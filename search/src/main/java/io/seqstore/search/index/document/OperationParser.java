package io.seqstore.search.index.document;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.search.mapping.DynamicField;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.IndexingRules;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Passes a shard's operations, in sequence order, to a {@link DocumentSink}. The output depends only on the operations
 * and the constructor's arguments, and no valid JSON object makes it fail. Not thread-safe.
 */
public final class OperationParser {
    private final LongFunction<IndexingRules> rules;
    private final DynamicFields dynamicFields;
    private final DocumentSink sink;
    private final LongConsumer seqNos;
    private final LongConsumer deletions;
    private final ValueEncoder routings;
    private final SourceReader sourceReader = new SourceReader();
    private @Nullable DocumentParser documentParser;
    private long mappingVersion;

    /**
     * @param rules returns the rules of a mapping version
     * @param initialFields the dynamic fields that earlier operations introduced
     * @param recordedFields the first dynamic fields of the shard, including all whose operations no longer exist
     * @param deletions receives the sequence number of each version that an operation supersedes
     */
    public OperationParser(
            LongFunction<IndexingRules> rules,
            List<DynamicField> initialFields,
            List<DynamicField> recordedFields,
            DocumentSink sink,
            LongConsumer deletions) {
        this.deletions = deletions;
        this.rules = rules;
        this.sink = sink;
        dynamicFields = new DynamicFields(initialFields, recordedFields);
        seqNos = sink.getLongConsumer(FieldCatalog.SEQ_NO);
        routings = new ValueEncoder(FieldCatalog.ROUTING, true, sink);
    }

    public void parseOperation(Batch batch, int index) {
        long previousSeqNo = batch.getPreviousSeqNo(index);
        if (previousSeqNo != Operation.NO_SEQ_NO) {
            deletions.accept(previousSeqNo);
        }
        if (batch.getType(index) == OperationType.DELETE) {
            return;
        }
        dynamicFields.startOperation(batch.getSeqNo(index));
        if (documentParser == null || mappingVersion != batch.getMappingVersion()) {
            mappingVersion = batch.getMappingVersion();
            documentParser = new DocumentParser(rules.apply(mappingVersion), dynamicFields, sink);
        }
        if (documentParser.isEnabled()) {
            sourceReader.seek(batch, index);
            sink.startSource(sourceReader.getLength());
            documentParser.parseSource(sourceReader.getBuffer(), sourceReader.getOffset(), sourceReader.getLength());
        }
        String routing = batch.getRouting(index);
        if (routing != null) {
            routings.encodeValue(JsonScalar.ofString(routing));
        }
        seqNos.accept(batch.getSeqNo(index));
        sink.finishDocument();
    }

    /** Returns the initial dynamic fields, followed by those that the parsed operations introduced. */
    public List<DynamicField> getDynamicFields() {
        return dynamicFields.getFields();
    }
}
