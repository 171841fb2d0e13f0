package io.seqstore.search.index.document;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.Mapping;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Passes a shard's operations, in sequence order, to a {@link DocumentSink}. The output depends only on the operations
 * and the constructor's arguments, and no valid JSON object makes it fail. Not thread-safe.
 */
public final class OperationParser {
    private final LongFunction<Mapping> mappings;
    private final TypeSelector types;
    private final DocumentSink sink;
    private final LongConsumer seqNos;
    private final LongConsumer mappingVersions;
    private final LongConsumer deletions;
    private final ValueEncoder routings;
    private final SourceReader sourceReader = new SourceReader();
    private @Nullable DocumentParser documentParser;
    private long mappingVersion;

    /**
     * @param mappings returns the mapping of a mapping version
     * @param deletions receives the sequence number of each version that an operation supersedes
     */
    public OperationParser(
            LongFunction<Mapping> mappings, TypeSelector types, DocumentSink sink, LongConsumer deletions) {
        this.deletions = deletions;
        this.mappings = mappings;
        this.sink = sink;
        this.types = types;
        seqNos = sink.getLongConsumer(FieldCatalog.SEQ_NO);
        mappingVersions = sink.getLongConsumer(FieldCatalog.MAPPING_VERSION);
        routings = new ValueEncoder(FieldCatalog.ROUTING, sink);
    }

    public void parseOperation(Batch batch, int index) {
        long previousSeqNo = batch.getPreviousSeqNo(index);
        if (previousSeqNo != Operation.NO_SEQ_NO) {
            deletions.accept(previousSeqNo);
        }
        if (batch.getType(index) == OperationType.DELETE) {
            return;
        }
        types.startOperation(batch.getRequestId(index).getTimestampMillis());
        if (documentParser == null || mappingVersion != batch.getMappingVersion()) {
            mappingVersion = batch.getMappingVersion();
            documentParser = new DocumentParser(mappings.apply(mappingVersion), types, sink);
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
        if (mappingVersion > 0) {
            mappingVersions.accept(mappingVersion);
        }
        seqNos.accept(batch.getSeqNo(index));
        sink.finishDocument();
    }
}
