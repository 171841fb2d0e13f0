package io.seqstore.rest.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UnsentResponsesTest {
    private final UnsentResponses<String> responses = new UnsentResponses<>(100);

    @Test
    void keepsASingleSlowResponseOfAnySize() {
        assertThat(responses.tryAddResponse("large", 500)).isFalse();
        assertThat(responses.addSlowResponse("large", 500)).isEmpty();
        assertThat(responses.addSlowResponse("small", 10)).containsExactly("large");
    }

    @Test
    void evictsNoResponseInItsGracePeriod() {
        assertThat(responses.tryAddResponse("recent", 70)).isTrue();
        assertThat(responses.addSlowResponse("small", 20)).isEmpty();
        assertThat(responses.addSlowResponse("medium", 30)).containsExactly("medium");
    }

    @Test
    void countsAResponseOnceAndUntilItsRemoval() {
        assertThat(responses.tryAddResponse("first", 60)).isTrue();
        assertThat(responses.addSlowResponse("first", 60)).isEmpty();
        assertThat(responses.tryAddResponse("second", 40)).isTrue();
        assertThat(responses.tryAddResponse("third", 60)).isFalse();
        responses.removeResponse("first");
        assertThat(responses.tryAddResponse("third", 60)).isTrue();
    }
}
