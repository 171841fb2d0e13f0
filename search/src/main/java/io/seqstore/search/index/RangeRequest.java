package io.seqstore.search.index;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** An inclusive range of operations to index. */
public record RangeRequest(long firstSeqNo, long lastSeqNo) {
    public static RangeRequest readFrom(WireReader reader) {
        return new RangeRequest(reader.readVarLong(), reader.readVarLong());
    }

    public void writeTo(WireWriter writer) {
        writer.writeVarLong(firstSeqNo).writeVarLong(lastSeqNo);
    }
}
