package io.seqstore.controller.raft;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.RuntimeFile;
import java.io.IOException;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A controller's durable term and last entry, kept outside its data directory. It is updated before another process
 * can learn of them, so a directory that reaches them is not an old image. Not thread-safe.
 */
final class ProgressRecord {
    private final RuntimeFile file;

    ProgressRecord(RaftOptions options) {
        file = new RuntimeFile(options.runtimeDirectory(), options.nodeName(), options.getRaftDirectory());
    }

    /** Classifies an intact directory whose term is {@code term} and whose log ends at {@code lastEntry}. */
    DirectoryState verifyProgress(long term, TermIndex lastEntry) throws IOException {
        WireReader record = file.readRecord();
        if (record == null) {
            return DirectoryState.UNVERIFIED;
        }
        return term >= record.readLong()
                        && lastEntry.compareTo(TermIndex.valueOf(record.readLong(), record.readLong())) >= 0
                ? DirectoryState.CURRENT
                : DirectoryState.REPLACED;
    }

    void recordProgress(long term, TermIndex lastEntry) {
        file.writeRecord(new WireWriter(3 * Long.BYTES)
                .writeLong(term)
                .writeLong(lastEntry.getTerm())
                .writeLong(lastEntry.getIndex()));
    }

    void deleteRecord() {
        file.deleteRecord();
    }
}
