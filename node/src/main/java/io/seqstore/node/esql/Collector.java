package io.seqstore.node.esql;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.function.Consumer;

/** The state of a step that needs all rows. Those of shards merge on their node, and those of nodes on the coordinator. Not thread-safe. */
interface Collector {
    void addPage(Page page);

    /** Returns whether further rows would not change the result. */
    boolean isComplete();

    void writeTo(WireWriter writer);

    /** Adds the output of {@link #writeTo} of another collector of the same step. */
    void mergeFrom(WireReader reader);

    /** Passes the result, in order. */
    void emitPages(Consumer<Page> consumer);
}
