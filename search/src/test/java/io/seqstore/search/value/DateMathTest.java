package io.seqstore.search.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.search.mapping.DateFormat;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateMathTest {
    private static final long NOW_MILLIS =
            Instant.parse("2024-03-31T10:20:30.400Z").toEpochMilli();

    @ParameterizedTest
    @CsvSource({
        "now-15m, UTC, false, 2024-03-31T10:05:30.400Z",
        "now/d, Europe/Berlin, false, 2024-03-30T23:00:00Z",
        "now/d, Europe/Berlin, true, 2024-03-31T21:59:59.999Z",
        "now-1M/w, UTC, false, 2024-02-26T00:00:00Z",
        "2024-01-31||+M, -08:00, true, 2024-02-29T08:00:00Z"
    })
    void evaluatesSteps(String text, String zone, boolean roundUp, Instant expected) {
        assertThat(DateMath.parseDate(text, DateFormat.DEFAULT, ZoneId.of(zone), NOW_MILLIS, roundUp))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"now-1x", "now/2d", "now+", "now+999999999y"})
    void refusesInvalidSteps(String text) {
        assertThatThrownBy(() -> DateMath.parseDate(text, DateFormat.DEFAULT, ZoneOffset.UTC, NOW_MILLIS, false))
                .hasMessageContaining("invalid date math");
    }
}
