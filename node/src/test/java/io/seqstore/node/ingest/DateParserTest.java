package io.seqstore.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Json;
import java.time.Instant;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateParserTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            2027-01-01T00:00:05Z, MMM d HH:mm:ss,     Dec 31 23:59:58,     2026-12-31T23:59:58.000Z
            2026-12-31T23:59:58Z, MMM d HH:mm:ss,     Jan 1 00:00:05,      2027-01-01T00:00:05.000Z
            2027-06-01T00:00:00Z, MMM d HH:mm:ss,     Mar 7 01:02:03,      2027-03-07T01:02:03.000Z
            2027-01-01T00:00:05Z, EEE MMM d HH:mm:ss, Thu Dec 31 22:59:58, 2026-12-31T22:59:58.000Z
            2026-12-31T23:59:58Z, EEE MMM d HH:mm:ss, Fri Jan 1 00:00:05,  2027-01-01T00:00:05.000Z
            2027-01-01T00:00:05Z, MMM d HH:mm Z,      Jan 1 00:30 +0100,   2026-12-31T23:30:00.000Z
            2027-01-01T00:00:05Z, MMM d HH:mm Z,      Dec 31 23:30 -0500,  2027-01-01T04:30:00.000Z
            2027-06-01T00:00:00Z, MMM dd HH||MMM  d HH,  Jun  5 10,        2027-06-05T10:00:00.000Z
            2027-06-01T00:00:00Z, epoch_millis||strict_date_optional_time, 2027-06-05, 2027-06-05T00:00:00.000Z
            2027-01-05T10:00:01Z, yyyy-MM-dd HH:mm z, 2027-01-05 18:00 PST, 2027-01-05T10:00:00.000Z
            2027-01-05T09:00:00Z, yyyy-MM-dd HH:mm z, 2027-01-05 02:00 PST, 2027-01-05T10:00:00.000Z
            2027-06-01T00:00:00Z, iso8601,            2027-06-05T10:00Z,   2027-06-05T10:00:00.000Z
            2027-06-01T00:00:00Z, UNIX,               1.799366400123E9,    2027-01-08T00:00:00.123Z
            2027-06-01T00:00:00Z, UNIX_MS,            1.799366400123E12,   2027-01-08T00:00:00.123Z
            2027-06-01T00:00:00Z, TAI64N,             @4000000050d506482dbdf024, 2012-12-22T01:00:46.767Z
            """)
    void parsesDate(Instant ingestTime, String format, String text, String expectedTimestamp) throws Exception {
        var document = new IngestDocument(
                Json.MAPPER.createObjectNode().put("time", text), "logs", null, null, ingestTime, 1000, _ -> {});

        new Pipeline(Json.MAPPER.readTree(
                        "{\"processors\":[{\"date\":{\"field\":\"time\",\"formats\":[\"" + format + "\"]}}]}"))
                .processDocument("test", document);

        assertThat(document.getSource().path("@timestamp").asText()).isEqualTo(expectedTimestamp);
    }

    /** The ingest time is 10:00 UTC. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            Asia/Kolkata,    12:00 IST, 06:30
            +05:30,          11:00 IST, 05:30
            Asia/Jerusalem,  08:00 IST, 06:00
            Asia/Shanghai,   04:00 CST, 20:00
            Europe/Berlin,   12:30 IST, 07:00
            Asia/Kolkata,    04:00 CST, 10:00
            UTC,             12:00 IST, 10:00
            """)
    void takesTheMeaningOfAnAbbreviationFromTheTimezone(String zone, String text, LocalTime expectedUtcTime)
            throws Exception {
        var document = new IngestDocument(
                Json.MAPPER.createObjectNode().put("time", "2027-01-05 " + text),
                "logs",
                null,
                null,
                Instant.parse("2027-01-05T10:00:00Z"),
                1000,
                _ -> {});

        new Pipeline(Json.MAPPER.readTree("""
                        {"processors":[{"date":{"field":"time","formats":["yyyy-MM-dd HH:mm z"],"timezone":"%s"}}]}""".formatted(zone))).processDocument("test", document);

        assertThat(OffsetDateTime.parse(document.getSource().path("@timestamp").asText())
                        .withOffsetSameInstant(ZoneOffset.UTC)
                        .toLocalTime())
                .isEqualTo(expectedUtcTime);
    }
}
