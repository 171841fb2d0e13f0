package io.seqstore.controller.port;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A record of fixed length in memory. It outlives the process but not a reboot, and no disk restore rolls it back. */
public interface RuntimeRecord {
    /** Returns null if there is no record. */
    @Nullable
    WireReader readRecord() throws IOException;

    /** After this call, the record is either {@code writer}'s content or absent. */
    void writeRecord(WireWriter writer);
}
