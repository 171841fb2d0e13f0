package io.seqstore.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.TestRequests;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ClientTypeTest {
    @ParameterizedTest
    @EnumSource(names = {"OTLP", "SYSLOG_NG"})
    void countsAllTimeSinceTheHeadersTowardAShortHold(ClientType clientType) {
        RestRequest request = TestRequests.createEmptyRequest("/v1/logs");
        Duration fullHold = Duration.ofSeconds(8);

        Duration upperBound = fullHold.minusNanos(request.getTrace().getElapsedNanos());
        Duration holdTimeout = clientType.getHoldTimeout(request);
        Duration lowerBound = fullHold.minusNanos(request.getTrace().getElapsedNanos());

        assertThat(holdTimeout).isBetween(lowerBound, upperBound);
    }
}
