package io.seqstore.search.query.sort;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import io.seqstore.common.Json;
import io.seqstore.search.fetch.RawJson;
import io.seqstore.search.value.FieldFormat;
import io.seqstore.search.value.FieldTypes;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;

/** Adds {@code sort} to the hits that shards have rendered. Only the coordinator knows the types of all shards. Not thread-safe. */
public final class SortValueWriter {
    private final HitOrder order;
    private final DocumentPositions positions;
    private final List<SortValueFormat> formats;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();

    /** Throws status 400 if the types of a key are incompatible. */
    public SortValueWriter(HitOrder order, FieldTypes types, DocumentPositions positions) {
        this.order = order;
        this.positions = positions;
        this.formats = order.getRequestedKeys().stream()
                .map(key -> new SortValueFormat(
                        key,
                        Objects.requireNonNullElse(types.findFormat(key.getField()), FieldFormat.ofType(ValueType.DATE))
                                .withType(key.resolveType(types))))
                .toList();
    }

    /** @param json the hit as an object with at least one member */
    public void writeHit(Hit hit, BytesRef json, JsonGenerator output) throws IOException {
        if (order.isByRelevance()) {
            RawJson.writeValue(output, json);
            return;
        }
        buffer.reset();
        try (JsonGenerator generator = Json.MAPPER.getFactory().createGenerator(buffer)) {
            generator.writeStartObject();
            generator.writeArrayFieldStart("sort");
            for (int index = 0; index < formats.size(); index++) {
                SortKey key = order.keys().get(index);
                TypedValue value = hit.sortValues()[index];
                if (key.isDocumentOrder()) {
                    positions.writeValue(key, requireNonNull(value).number(), hit.shardIndex(), generator);
                } else {
                    formats.get(index).writeValue(value, generator);
                }
            }
            generator.writeEndArray();
            generator.writeEndObject();
        }
        RawJson.writeMergedObject(output, json, new BytesRef(buffer.toByteArray()));
    }
}
