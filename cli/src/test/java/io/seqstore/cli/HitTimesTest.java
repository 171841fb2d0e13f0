package io.seqstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Json;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HitTimesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "1799143200000.99995" | 1799143200000
            "-0.5" | -1
            1799143200001 | 1799143200001
            "-9223372036854775808" | -9223372036854775808
            null | 0
            """)
    void truncatesASortValueToItsMillisecond(String sortValue, long expectedMillis) throws IOException {
        assertThat(HitTimes.getMillis(Json.MAPPER.readTree("{\"sort\":[" + sortValue + "]}")))
                .isEqualTo(expectedMillis);
    }
}
