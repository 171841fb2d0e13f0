package io.seqstore.migration.v1;

import io.seqstore.common.wire.WireReader;

/** A member of an in-sync set, with the node incarnation under which it was admitted or promoted. */
public record InSyncCopy(long copyId, String nodeName, long incarnation) {
    public static InSyncCopy readFrom(WireReader reader) {
        return new InSyncCopy(reader.readVarLong(), reader.readString().intern(), reader.readVarLong());
    }
}
