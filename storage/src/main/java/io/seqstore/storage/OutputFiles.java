package io.seqstore.storage;

import io.seqstore.storage.io.CopyDirectory;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/** The data files that one rewrite creates. Not thread-safe. */
final class OutputFiles {
    private final Set<String> namePrefixes = new HashSet<>();
    private final CopyDirectory directory;

    OutputFiles(CopyDirectory directory) {
        this.directory = directory.withAllocationListener(fileNumber -> namePrefixes.add(fileNumber + "."));
    }

    /** Returns the view of the directory through which the rewrite allocates its files. */
    CopyDirectory getDirectory() {
        return directory;
    }

    /** Deletes the unpublished files after {@code failure}, because a node restarts itself only once its disk has free space. */
    void deleteFiles(Exception failure) {
        try {
            for (String name : directory.disk().listNames(directory.path())) {
                if (namePrefixes.contains(name.substring(0, name.indexOf('.') + 1))) {
                    directory.disk().deleteRecursively(directory.path().resolve(name));
                }
            }
        } catch (IOException e) {
            failure.addSuppressed(e);
        }
    }
}
