package io.seqstore.node.indexing;

import io.seqstore.common.FileLookups;
import io.seqstore.node.indexing.plan.Observation.Role;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.search.index.ShardIndex;
import io.seqstore.search.index.format.SegmentData;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;

/**
 * The directory of a copy's search index, which is named by the history id at the opening of the copy. The forced promotion of the copy
 * raises that id and leaves the index valid. A marker then lets the next opening rename the directory. Thread-safe.
 */
final class IndexLocation {
    private static final String MARKER_PREFIX = "rename-to-";

    private final LocalCopy copy;
    private final Path parent;
    private final long openedHistoryId;

    IndexLocation(LocalCopy copy) {
        this.copy = copy;
        parent = copy.store().getDirectory().resolve("search");
        openedHistoryId = copy.historyId();
    }

    /** Renames the sibling that has the marker for the absent {@code directory}, if there is one. */
    static void renameMarkedDirectory(Path directory) throws IOException {
        Path parent = Objects.requireNonNull(directory.getParent());
        if (FileLookups.exists(directory) || !FileLookups.exists(parent)) {
            return;
        }
        try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parent)) {
            for (Path sibling : siblings) {
                if (Files.readAttributes(sibling, BasicFileAttributes.class).isDirectory()
                        && FileLookups.exists(sibling.resolve(MARKER_PREFIX + directory.getFileName()))) {
                    Files.move(sibling, directory, StandardCopyOption.ATOMIC_MOVE);
                    return;
                }
            }
        }
    }

    /** Returns where releases 0.1.0 and 0.2.0 kept the index. */
    Path getLegacyDirectory() {
        return parent.resolve(Long.toHexString(openedHistoryId));
    }

    Path getDirectory() {
        return parent.resolve(formatName(openedHistoryId));
    }

    /**
     * Writes the marker if the copy is in sync in a later history than it was opened in. A copy that is out of sync can have the new id
     * and still the operations of the old history.
     */
    void markDirectory(ShardIndex index, Role role) throws IOException {
        if (role.inSync() && role.historyId() != openedHistoryId && role.historyId() == copy.historyId()) {
            index.writeMarker(MARKER_PREFIX + formatName(role.historyId()));
        }
    }

    /** Each release deletes the directory of another format and rebuilds, so none opens files that it cannot read. */
    private static String formatName(long historyId) {
        return Long.toHexString(historyId) + "-v" + SegmentData.FORMAT_VERSION;
    }
}
