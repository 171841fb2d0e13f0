package io.seqstore.search.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import java.text.DateFormatSymbols;
import java.text.ParsePosition;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogTimestampsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2027-01-05 10:00:00                                        | 10:00:00
            2027-01-05 10:00                                           | 10:00:00
            2027-01-05 10:00:00,123                                    | 10:00:00.123
            2027-01-05 10:00:00.123456+00:00                           | 10:00:00.123456
            2027-01-05 11:00:00 +0100                                  | 10:00:00
            2027-01-05 11:00:00.123 +01:00                             | 10:00:00.123
            2027-01-05 11:00:00.123+01                                 | 10:00:00.123
            2027-01-05 10:00:00.123 UTC                                | 10:00:00.123
            2027-01-05 11:00:00 CET                                    | 10:00:00
            2027-01-05 18:00:00.123456789 +0800 CST m=+0.000012001     | 10:00:00.123456789
            2027-01-05 13:00:00 +0300 +03                              | 10:00:00
            2027-01-05t10:00:00z                                       | 10:00:00
            2027-01-05T10:00:00.123456789012Z                          | 10:00:00.123456789
            2027-01-05T11:00:00.123+01:00[Europe/Paris]                | 10:00:00.123
            2027/01/05 10:00:00                                        | 10:00:00
            2027/01/05 10:00:00.123456                                 | 10:00:00.123456
            2027/01/05 - 10:00:00                                      | 10:00:00
            05/Jan/2027:03:00:00 -0700                                 | 10:00:00
            [05/Jan/2027:10:00:00 +0000]                               | 10:00:00
            05 Jan 2027 10:00:00,123                                   | 10:00:00.123
            05-Jan-2027 10:00:00.123                                   | 10:00:00.123
            Tue, 05 Jan 2027 10:00:00 GMT                              | 10:00:00
            Tue Jan  5 10:00:00 2027                                   | 10:00:00
            Tue Jan 05 10:00:00.123456 2027                            | 10:00:00.123456
            Tue Jan 05 05:00:00 EST 2027                               | 10:00:00
            Tue Jan 05 03:00:00 -0700 2027                             | 10:00:00
            Tue Jan 05 2027 11:00:00 GMT+0100 (Central European Time)  | 10:00:00
            Jan  5 2027 10:00:00                                       | 10:00:00
            Jan 05, 2027 12:30:00 AM                                   | 00:30:00
            January 5, 2027, 1:00:00 PM                                | 13:00:00
            2027 Jan  5 10:00:00                                       | 10:00:00
            20270105T100000,123                                        | 10:00:00.123
            20270105T100000Z                                           | 10:00:00
            20270105100000                                             | 10:00:00
            20270105100000123                                          | 10:00:00.123
            1799143200                                                 | 10:00:00
            1799143200.123456                                          | 10:00:00.123456
            1.7991432001234e+09                                        | 10:00:00.1234
            1799143200123                                              | 10:00:00.123
            1799143200123456                                           | 10:00:00.123456
            1799143200123456789                                        | 10:00:00.123456789
            """)
    void parsesTheSpellingsOfLoggingLibraries(String text, String expectedTime) {
        assertThat(DateFormat.DEFAULT_TIMESTAMP.tryParse(text, ZoneOffset.UTC, false))
                .isEqualTo(Instant.parse("2027-01-05T" + expectedTime + "Z"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "Jan  5 10:00:00",
                "01/05/2027 10:00:00",
                "2027-01-05 10:00:00 CST",
                "2027-01-05 10:00:00[Europe/Paris]",
                "2027-01-05 10:00:00 (CET)",
                "2027-02-30 10:00:00",
                "2027-01-05 25:00:00",
                "2027-01-05 10:00:00 +9900",
                "2027-01-05 10:00:00 disk full"
            })
    void rejectsAmbiguousAndInvalidTexts(String text) {
        assertThat(DateFormat.DEFAULT_TIMESTAMP.tryParse(text, ZoneOffset.UTC, false))
                .isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Jan  5 10:00:00              | 2027-01-05T10:00:01Z | 2027-01-05T10:00:00Z
            Dec 31 23:59:59              | 2027-01-01T00:00:01Z | 2026-12-31T23:59:59Z
            Jan  1 09:00:00              | 2026-12-31T23:00:00Z | 2027-01-01T09:00:00Z
            Jan  5 10:00:00              | 2027-11-01T00:00:00Z | 2027-01-05T10:00:00Z
            Feb 29 10:00:00              | 2027-01-05T00:00:00Z | 2024-02-29T10:00:00Z
            I0105 10:00:00.123456        | 2027-01-05T10:00:01Z | 2027-01-05T10:00:00.123456Z
            01-05 10:00:00.123           | 2027-01-05T10:00:01Z | 2027-01-05T10:00:00.123Z
            01/05/2027 10:00:00          | 2027-01-06T00:00:00Z | 2027-01-05T10:00:00Z
            01/05/2027 10:00:00          | 2027-05-02T00:00:00Z | 2027-05-01T10:00:00Z
            01/05/2027 10:00:00          | 2027-04-20T00:00:00Z | 2027-01-05T10:00:00Z
            1/5/27, 1:00 PM              | 2027-01-06T00:00:00Z | 2027-01-05T13:00:00Z
            27/01/05 10:00:00            | 2027-01-06T00:00:00Z | 2027-01-05T10:00:00Z
            23:59:59.5                   | 2027-01-06T00:00:00Z | 2027-01-05T23:59:59.5Z
            2027-01-05 18:00:00 CST      | 2027-01-05T10:00:01Z | 2027-01-05T10:00:00Z
            2027-01-05 04:00:00 CST      | 2027-01-05T10:00:01Z | 2027-01-05T10:00:00Z
            2027-01-05 04:00:00 CST      | 2027-01-09T00:00:00Z | 2027-01-05T10:00:00Z
            2027-01-05 18:00:00 CST      | 2027-01-05T13:00:00Z | 2027-01-05T10:00:00Z
            Tue Jan  5 18:00:00 PST 2027 | 2027-01-05T10:00:01Z | 2027-01-05T10:00:00Z
            2027-02-30 10:00:00          | 2027-01-05T10:00:01Z | 2027-01-05T10:00:01Z
            soon                         | 2027-01-05T10:00:01Z | 2027-01-05T10:00:01Z
            """)
    void estimatesATimeFromItsWrite(String text, Instant writeTime, Instant expectedTime) {
        assertThat(DateFormat.DEFAULT_TIMESTAMP.estimateTime(text, writeTime, _ -> true))
                .isEqualTo(expectedTime);
    }

    @ParameterizedTest
    @CsvSource({
        "2026-07-25 12:00 BST, 11:00",
        "2026-07-25 12:00 IST, 06:30",
        "2026-07-25 12:00 EST, 17:00",
        "2026-07-25 12:00 CET, 11:00",
        "2026-07-25 12:00 CST, 18:00",
        "2026-11-01 01:30 PST, 09:30",
        "2026-11-01 01:30 PDT, 08:30",
        "2026-07-25 12:00 HAST, 22:00",
        "2026-07-25 12:00 HADT, 21:00",
        "2026-07-25 12:00 ET, 16:00",
        "2026-01-25 12:00 ET, 17:00",
        "2026-07-25 12:00 +00:00, 12:00",
        "2026-07-25 12:00 UTC, 12:00",
        "2026-07-25 12:00 Z, 12:00",
        "2026-07-25 12:00 GMT+02:00, 10:00",
        "2026-07-25 12:00 +02:00, 10:00",
        "2026-07-25 12:00 Europe/Paris, 10:00",
        "2026-01-25 12:00 PST8PDT, 20:00"
    })
    void readsTheZoneAbbreviationOfAPatternAsAnOffset(String text, String expectedTime) {
        assertThat(DateFormat.forPattern("yyyy-MM-dd HH:mm z").parse(text, ZoneOffset.UTC, false))
                .isEqualTo(text.substring(0, 10) + "T" + expectedTime + ":00Z");
    }

    /** Release 0.4.0 accepted whatever java.time does. */
    @ParameterizedTest
    @ValueSource(strings = {"en-LI", "en", "en-GB", "en-AU", "de", "fr", "pt-BR"})
    void acceptsEveryZoneNameOfTheLocale(String languageTag) {
        Locale locale = Locale.forLanguageTag(languageTag);
        DateTimeFormatter formatter = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm z", locale);
        DateFormat format = DateFormat.forPattern("yyyy-MM-dd HH:mm z", locale);
        List<String> texts = Arrays.stream(DateFormatSymbols.getInstance(locale).getZoneStrings())
                .flatMap(Arrays::stream)
                .distinct()
                .map(name -> "2027-01-05 12:00 " + name)
                .filter(text -> {
                    ParsePosition position = new ParsePosition(0);
                    return formatter.parseUnresolved(text, position) != null && position.getIndex() == text.length();
                })
                .toList();

        assertThat(texts).hasSizeGreaterThan(500);
        assertThat(texts.stream().filter(text -> format.tryParse(text, ZoneOffset.UTC, false) == null))
                .isEmpty();
    }

    @Test
    void appliesTheZoneAndRoundingOfAQuery() {
        assertThat(DateFormat.DEFAULT_TIMESTAMP.parse("2027-01-05 11:00", ZoneOffset.ofHours(1), true))
                .isEqualTo("2027-01-05T10:00:59.999999999Z");
        assertThat(DateFormat.DEFAULT_TIMESTAMP.parse("1799143200", ZoneOffset.ofHours(1), true))
                .isEqualTo("2027-01-05T10:00:00.999999999Z");
    }

    @Test
    void readsOtherNumbersAsMilliseconds() {
        assertThat(DateFormat.DEFAULT_TIMESTAMP.parse("86400000", ZoneOffset.UTC, false))
                .isEqualTo(Instant.ofEpochMilli(86_400_000));
        assertThat(DateFormat.DEFAULT
                        .withLeniency(DateFormat.Leniency.LOG_TEXTS)
                        .parse("1799143200", ZoneOffset.UTC, false))
                .isEqualTo(Instant.ofEpochMilli(1_799_143_200));
    }
}
