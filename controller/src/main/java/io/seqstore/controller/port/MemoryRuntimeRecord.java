package io.seqstore.controller.port;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The record of a simulated machine, which replaces this object when it reboots. */
public final class MemoryRuntimeRecord implements RuntimeRecord {
    private byte @Nullable [] record;

    @Override
    public @Nullable WireReader readRecord() {
        return record == null ? null : new WireReader(record);
    }

    @Override
    public void writeRecord(WireWriter writer) {
        record = writer.toByteArray();
    }
}
