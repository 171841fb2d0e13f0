package io.seqstore.search.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.StoreException;
import java.time.Instant;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateFormatTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            uuuu-MM-dd HH:mm:ss Z z          ; 2024-07-03 09:30:00 +0800 CST ; 2024-07-03T01:30:00Z
            uuuu-MM-dd A                     ; 2024-07-03 3723004            ; 2024-07-03T01:02:03.004Z
            uuuu-MM-dd HH:mm                 ; 2027-02-28 24:00              ; 2027-03-01T00:00:00Z
            uuuu-MM-dd HH:mm                 ; 2027-02-30 24:00              ;
            8uuuu-MM-dd||8uuuu/MM/dd         ; 2027/01/08                    ; 2027-01-08T00:00:00Z
            iso8601                          ; 2027-1-8T1:02:03Z             ; 2027-01-08T01:02:03Z
            YYYY                             ; 2026                          ; 2026-01-01T00:00:00Z
            date_optional_time||epoch_second ; 86400                         ; 1970-01-02T00:00:00Z
            date||epoch_millis               ; 0                             ; 1970-01-01T00:00:00Z
            ' uuuu-MM-dd '                   ; ' 2027-01-08 '                ; 2027-01-08T00:00:00Z
            """)
    void parsesTheInstant(String pattern, String text, @Nullable Instant expected) {
        assertThat(DateFormat.forPattern(pattern).tryParse(text, ZoneOffset.UTC, false))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"YYYY-MM-dd,2024-12-30", "YYYY.ww,2025.01"})
    void printsAYearThatParsesBack(String pattern, String expected) {
        Instant instant = Instant.parse("2024-12-30T00:00:00Z");
        DateFormat format = DateFormat.forPattern(pattern);
        assertThat(format.format(instant, ZoneOffset.UTC)).isEqualTo(expected);
        assertThat(format.parse(expected, ZoneOffset.UTC, false)).isEqualTo(instant);
    }

    @Test
    void refusesAPatternThatCannotPrintTheDate() {
        assertThatThrownBy(() ->
                        DateFormat.forPattern("MMM pd").format(Instant.parse("2024-01-18T00:00:00Z"), ZoneOffset.UTC))
                .isInstanceOf(StoreException.class);
    }
}
