package io.seqstore.node.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReadTimeoutTest {
    private final ReadTimeout timeout = new ReadTimeout(Duration.ofSeconds(10));

    @Test
    void isShortFromATimeoutUntilTheNextResponse() {
        timeout.recordTimeout(timeout.startAttempt());
        assertThat(timeout.startAttempt().timeout()).hasSeconds(1);

        timeout.recordResponse();
        assertThat(timeout.startAttempt().timeout()).hasSeconds(10);
    }

    @Test
    void ignoresATimeoutBesideOtherResponses() {
        ReadTimeout.Attempt attempt = timeout.startAttempt();
        timeout.recordResponse();
        timeout.recordTimeout(attempt);

        assertThat(timeout.startAttempt().timeout()).hasSeconds(10);
    }
}
