package io.seqstore.search.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Json;
import io.seqstore.search.json.JsonFields;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateRoundingTest {
    private static DateRounding createRounding(String key, String interval, String zone) {
        return DateRounding.parse(new JsonFields(
                "test", Json.MAPPER.createObjectNode().put(key, interval).put("time_zone", zone)));
    }

    @ParameterizedTest
    @CsvSource({
        "UTC",
        "Europe/Berlin",
        "America/Sao_Paulo",
        "America/Havana",
        "Australia/Lord_Howe",
        "Pacific/Apia",
        "America/St_Johns"
    })
    void startsDaysAndYearsWhereTheJdkDoes(String zoneName) {
        ZoneId zone = ZoneId.of(zoneName);
        DateRounding years = createRounding("calendar_interval", "year", zoneName);
        DateRounding rounding = createRounding("calendar_interval", "day", zoneName);
        for (Instant time = Instant.parse("2009-01-01T00:00:00Z");
                time.isBefore(Instant.parse("2014-01-01T00:00:00Z"));
                time = time.plusSeconds(1800)) {
            LocalDate date = LocalDate.ofInstant(time, zone);
            assertThat(years.getBucketStart(time.toEpochMilli()))
                    .isEqualTo(
                            date.withDayOfYear(1).atStartOfDay(zone).toInstant().toEpochMilli());
            long start = rounding.getBucketStart(time.toEpochMilli());
            assertThat(start).isEqualTo(date.atStartOfDay(zone).toInstant().toEpochMilli());
            assertThat(rounding.getNextBucketStart(start))
                    .isEqualTo(date.plusDays(1).atStartOfDay(zone).toInstant().toEpochMilli());
        }
    }

    /** The expected starts are those of OpenSearch 3.5. */
    @ParameterizedTest
    @CsvSource({
        "calendar_interval, Australia/Lord_Howe, 2029-10-07T02:55+11:00, 2029-10-07T01:00+10:30",
        "fixed_interval,    Australia/Lord_Howe, 2029-10-07T02:55+11:00, 2029-10-07T02:30+11:00",
        "calendar_interval, Pacific/Chatham,     2029-09-30T03:55+13:45, 2029-09-30T02:00+12:45",
        "calendar_interval, Pacific/Chatham,     2029-04-01T02:45+12:45, 2029-04-01T03:00+13:45",
        "calendar_interval, America/St_Johns,    2011-03-13T01:56-02:30, 2011-03-13T00:00-03:30",
        "calendar_interval, Europe/Berlin,       2027-03-28T03:10+02:00, 2027-03-28T03:00+02:00"
    })
    void startsHoursAtTransitionsAsOpenSearchDoes(
            String key, String zone, OffsetDateTime time, OffsetDateTime expectedStart) {
        assertThat(createRounding(key, "1h", zone)
                        .getBucketStart(time.toInstant().toEpochMilli()))
                .isEqualTo(expectedStart.toInstant().toEpochMilli());
    }

    @ParameterizedTest
    @CsvSource({
        "calendar_interval,hour",
        "calendar_interval,week",
        "calendar_interval,quarter",
        "fixed_interval,7m",
        "fixed_interval,36h"
    })
    void keepsOneBucketUpToTheNextBoundary(String key, String interval) {
        DateRounding rounding = createRounding(key, interval, "Australia/Lord_Howe");
        for (long millis = 1_700_000_000_000L; millis < 1_740_000_000_000L; millis += 1_234_567) {
            assertThat(rounding.getNextBoundary(millis)).isGreaterThan(millis);
            assertThat(rounding.getBucketStart(millis))
                    .isLessThanOrEqualTo(millis)
                    .isEqualTo(rounding.getBucketStart(rounding.getNextBoundary(millis) - 1));
        }
    }
}
