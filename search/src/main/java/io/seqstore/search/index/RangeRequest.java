package io.seqstore.search.index;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.mapping.DynamicField;
import java.util.List;

/**
 * An inclusive range of operations to index.
 *
 * @param initialFields the dynamic fields that are assumed to precede the range
 */
public record RangeRequest(long firstSeqNo, long lastSeqNo, List<DynamicField> initialFields) {
    public static RangeRequest readFrom(WireReader reader) {
        return new RangeRequest(reader.readVarLong(), reader.readVarLong(), DynamicField.readList(reader));
    }

    public void writeTo(WireWriter writer) {
        DynamicField.writeList(initialFields, writer.writeVarLong(firstSeqNo).writeVarLong(lastSeqNo));
    }
}
