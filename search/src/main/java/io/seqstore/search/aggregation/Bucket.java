package io.seqstore.search.aggregation;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.util.List;

/** The document count and sub-aggregations of one bucket of a result. */
final class Bucket {
    long documentCount;
    final AggregationResults children;

    Bucket(long documentCount, AggregationResults children) {
        this.documentCount = documentCount;
        this.children = children;
    }

    static Bucket createEmpty(Aggregations children) {
        return new Bucket(0, children.createResults());
    }

    void writeTo(WireWriter writer) {
        children.writeTo(writer.writeVarLong(documentCount));
    }

    void mergeFrom(WireReader reader, SearchTask task) {
        documentCount += reader.readVarLong();
        children.mergeFrom(reader, task);
    }

    void renderFields(RenderContext context) throws IOException {
        context.generator.writeNumberField("doc_count", context.scaleCount(documentCount));
        children.renderFields(context);
    }

    double getOrderValue(List<String> path) {
        boolean selectsCount = path.isEmpty() || path.equals(List.of("doc_count")) || path.equals(List.of("_count"));
        return selectsCount ? (double) documentCount : children.getOrderValue(path);
    }
}
