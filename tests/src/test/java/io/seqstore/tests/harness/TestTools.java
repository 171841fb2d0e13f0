package io.seqstore.tests.harness;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;

/** The programs that {@code scripts/install-test-tools} installs. */
public final class TestTools {
    private TestTools() {}

    /** Skips the calling test if {@code SEQSTORE_TEST_TOOLS} is unset. */
    public static Path getPath(String relativePath) {
        String directory = System.getenv("SEQSTORE_TEST_TOOLS");
        assumeTrue(directory != null, "SEQSTORE_TEST_TOOLS is unset");
        return Path.of(directory, relativePath);
    }
}
