package io.seqstore.search.aggregation;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.query.FieldFormat;
import io.seqstore.search.query.SearchTask;
import io.seqstore.search.query.ValueFormat;
import io.seqstore.search.query.ValueType;
import org.jspecify.annotations.Nullable;

/** A result over a field's values. It carries their format, because only the shards know a dynamic field's type. */
abstract class FormattedResult implements AggregationResult {
    final FieldOptions options;
    /** Null until a shard that has the field contributes. */
    private @Nullable FieldFormat fieldFormat;

    FormattedResult(FieldOptions options, @Nullable FieldFormat fieldFormat) {
        this.options = options;
        this.fieldFormat = fieldFormat;
    }

    abstract void writeState(WireWriter writer);

    abstract void mergeState(WireReader reader, SearchTask task);

    @Override
    public final void writeTo(WireWriter writer) {
        writer.writeBoolean(fieldFormat != null);
        if (fieldFormat != null) {
            fieldFormat.writeTo(writer);
        }
        writeState(writer);
    }

    @Override
    public final void mergeFrom(WireReader reader, SearchTask task) {
        if (reader.readBoolean()) {
            fieldFormat = FieldFormat.readFrom(reader).selectWider(fieldFormat);
        }
        mergeState(reader, task);
    }

    final ValueFormat getFormat(ValueType unmappedType) {
        return options.createFormat(fieldFormat == null ? new FieldFormat(unmappedType, null) : fieldFormat);
    }
}
