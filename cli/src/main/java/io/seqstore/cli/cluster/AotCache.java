package io.seqstore.cli.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The checksum file of the ahead-of-time cache. It holds the output of {@code cksum}, so that {@code bin/seqstore} can verify it too. */
final class AotCache {
    private AotCache() {}

    /** Returns false for a missing, unreadable or corrupt file. */
    static boolean isIntact(Path cacheFile) {
        try {
            return Arrays.equals(Files.readAllBytes(getChecksumFile(cacheFile)), computeChecksum(cacheFile));
        } catch (IOException _) {
            return false;
        }
    }

    static void writeChecksum(Path cacheFile) throws IOException {
        Files.write(getChecksumFile(cacheFile), computeChecksum(cacheFile));
    }

    private static Path getChecksumFile(Path cacheFile) {
        return Path.of(cacheFile + ".cksum");
    }

    private static byte[] computeChecksum(Path file) throws IOException {
        try (InputStream output =
                new ProcessBuilder("cksum").redirectInput(file.toFile()).start().getInputStream()) {
            return output.readAllBytes();
        }
    }
}
