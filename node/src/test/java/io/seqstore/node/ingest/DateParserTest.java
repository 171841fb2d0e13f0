package io.seqstore.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Json;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateParserTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            2027-01-01T00:00:05Z, Dec 31 23:59:58, 2026-12-31T23:59:58.000Z
            2026-12-31T23:59:58Z, Jan 1 00:00:05,  2027-01-01T00:00:05.000Z
            2027-06-01T00:00:00Z, Mar 7 01:02:03,  2027-03-07T01:02:03.000Z
            """)
    void completesAMissingYear(Instant ingestTime, String text, String expectedTimestamp) throws Exception {
        var document = new IngestDocument(
                Json.MAPPER.createObjectNode().put("time", text), "logs", null, null, ingestTime, 1000, _ -> {});

        new Pipeline(Json.MAPPER.readTree(
                        "{\"processors\":[{\"date\":{\"field\":\"time\",\"formats\":[\"MMM d HH:mm:ss\"]}}]}"))
                .processDocument(document);

        assertThat(document.getSource().path("@timestamp").asText()).isEqualTo(expectedTimestamp);
    }
}
