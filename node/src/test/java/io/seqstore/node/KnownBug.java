package io.seqstore.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.assertj.core.api.AbstractThrowableAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Marks the main assertion of a test that shows an open bug. The setup stays outside, so that its failure fails the test. */
public final class KnownBug {
    private KnownBug() {}

    public static AbstractThrowableAssert<?, ?> expectFailure(String bugId, ThrowingCallable mainAssertion) {
        return assertThatThrownBy(mainAssertion, "known bug %s no longer shows", bugId)
                .isInstanceOf(AssertionError.class);
    }
}
