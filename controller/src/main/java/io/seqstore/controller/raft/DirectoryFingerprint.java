package io.seqstore.controller.raft;

import io.seqstore.common.CorruptDataException;
import io.seqstore.controller.protocol.StateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;

/**
 * Detects a Raft directory that was erased or restored by copying files: neither keeps the inode number and change time
 * of a marker file. An image of the whole file system keeps both.
 */
final class DirectoryFingerprint {
    private final Path markerPath;
    private final Path fingerprintPath;

    DirectoryFingerprint(Path directory) {
        markerPath = directory.resolve("marker");
        fingerprintPath = directory.resolve("marker.fingerprint");
    }

    boolean isIntact() {
        try {
            return StateFile.readFile(fingerprintPath).readString().equals(computeFingerprint());
        } catch (IOException | CorruptDataException e) {
            return false;
        }
    }

    void recordFingerprint() throws IOException {
        StateFile.writeFile(markerPath, writer -> {});
        String fingerprint = computeFingerprint();
        StateFile.writeFile(fingerprintPath, writer -> writer.writeString(fingerprint));
    }

    void invalidateFingerprint() throws IOException {
        StateFile.writeFile(fingerprintPath, writer -> writer.writeString(""));
    }

    private String computeFingerprint() throws IOException {
        return new TreeMap<>(Files.readAttributes(markerPath, "unix:ino,ctime")).toString();
    }
}
