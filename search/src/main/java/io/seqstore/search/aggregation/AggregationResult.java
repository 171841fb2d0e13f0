package io.seqstore.search.aggregation;

import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.FieldTypes;
import java.io.IOException;
import java.util.List;

/** A partial result. Shard results merge on their node, and node results on the coordinator. Not thread-safe. */
public interface AggregationResult {
    void writeTo(WireWriter writer);

    /** Adds the output of {@link #writeTo} of another result of the same aggregation. */
    void mergeFrom(WireReader reader, SearchTask task);

    /** Returns the prefix that {@code typed_keys} adds. */
    String getTypeName();

    /** As {@link #getTypeName()}, for a result whose prefix depends on the type of its field. */
    default String getTypeName(FieldTypes types) {
        return getTypeName();
    }

    /** Writes the fields of the result's JSON object. */
    void renderFields(RenderContext context) throws IOException;

    static boolean selectsSingleValue(List<String> path) {
        return path.isEmpty() || path.equals(List.of("value"));
    }

    /** Returns the value that {@code path} selects for ordering buckets. */
    default double getOrderValue(List<String> path) {
        throw StoreException.ofIllegalArgument(
                "[order] cannot use " + path + " of an aggregation of type [" + getTypeName() + "]");
    }
}
