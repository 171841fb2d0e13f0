package io.seqstore.node.indexing;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.fields.FieldTypeService;
import io.seqstore.search.index.OperationSource;
import io.seqstore.storage.History;
import java.util.function.Supplier;

/** Presents histories without a local copy to the search module. */
public record OperationSources(Supplier<ClusterMetadata> metadata, FieldTypeService fieldTypes) {
    public OperationSource createSource(History history, long indexId) {
        return new HistorySource(history, indexId, metadata, fieldTypes);
    }
}
