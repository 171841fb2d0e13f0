package io.seqstore.controller.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;

/** Gives the tests of fixtures access to {@link RaftLogFormat}. */
public final class RaftFixtures {
    private RaftFixtures() {}

    /** Makes the copied {@code raftDirectory} the original one, as a restored image of the disk would be. */
    public static void recordFingerprint(Path raftDirectory) throws IOException {
        Path path = raftDirectory.resolve("log");
        RaftLogFormat.Content content = RaftLogFormat.decodeFile(Files.readAllBytes(path), path);
        String markerName = content.fingerprint().split(" ", 2)[0];
        String fingerprint = markerName + " "
                + new TreeMap<>(Files.readAttributes(raftDirectory.resolve(markerName), "unix:ino,creationTime"));
        try (var output = Files.newOutputStream(path)) {
            RaftLogFormat.writeFile(
                    content.log(), content.sequenceNumber(), fingerprint, content.configuration(), output);
        }
    }
}
