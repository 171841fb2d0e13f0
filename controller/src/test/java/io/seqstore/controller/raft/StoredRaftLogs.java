package io.seqstore.controller.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/** Reads the logs of stopped controllers, for tests in other packages. */
public final class StoredRaftLogs {
    private StoredRaftLogs() {}

    public static EntryId readLastEntry(String nodeName, Path dataDirectory, Path runtimeDirectory) {
        try {
            return RaftDirectory.createLocal(nodeName, dataDirectory, runtimeDirectory)
                    .readLog(List.of())
                    .getLastEntry();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
