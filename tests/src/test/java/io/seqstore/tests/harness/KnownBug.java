package io.seqstore.tests.harness;

import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.function.Executable;

/** Marks the main assertion of a test that shows an open bug. The setup stays outside, so that its failure fails the test. */
public final class KnownBug {
    private KnownBug() {}

    public static void expectFailure(String bugId, Executable mainAssertion) {
        AssertionError failure =
                assertThrows(AssertionError.class, mainAssertion, "known bug " + bugId + " no longer shows");
        System.out.println("known bug " + bugId + ": " + failure.getMessage());
    }
}
