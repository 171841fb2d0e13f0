package io.seqstore.node.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotPolicyTest {
    /** A history has one letter per day, newest first: successful, failed or in progress. The result names ages in days. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                                  | FSFS  | 2
            {"max_count":2}                     | ISFSS | 2 4
            {"expire_after":"2d"}               | SFSSF | 3 4
            {"expire_after":"2d"}               | FFFFSS | 3 5
            {"expire_after":"1d","min_count":3} | SSSSI | 3
            """)
    void keepsTheNewestSuccessfulSnapshots(String retention, String history, String expectedAges) throws IOException {
        List<SnapshotPolicy.Candidate> candidates = IntStream.range(0, history.length())
                .mapToObj(age -> new SnapshotPolicy.Candidate(
                        Integer.toString(age),
                        new Snapshot.PolicyRun(
                                "daily", 100 - age, -Duration.ofDays(age).toMillis()),
                        Snapshot.State.values()["ISF".indexOf(history.charAt(age))]))
                .toList();

        assertThat(parsePolicy("1h", retention).selectExpiredSnapshots(candidates.reversed(), 0))
                .containsExactly(expectedAges.split(" "));
    }

    @Test
    void evaluatesACronScheduleInUtc() throws IOException {
        SnapshotPolicy policy = parsePolicy("0 30 1 * * ?", "{}");

        assertThat(policy.schedule()
                        .applyAsLong(Instant.parse("2027-01-08T01:30:00.400Z").toEpochMilli()))
                .isEqualTo(Instant.parse("2027-01-09T01:30:00Z").toEpochMilli());
    }

    @Test
    void ordersSnapshotsWithoutTheirClocks() throws IOException {
        List<SnapshotPolicy.Candidate> candidates =
                List.of(createSuccess("clock-ahead", 1, 9_000), createSuccess("newest", 2, 1_000));

        assertThat(parsePolicy("1h", "{\"max_count\":1}").selectExpiredSnapshots(candidates, 2_000))
                .containsExactly("clock-ahead");
    }

    @Test
    void expiresNothingByAgeWithoutConfirmedClocks() throws IOException {
        List<SnapshotPolicy.Candidate> candidates =
                List.of(createSuccess("old", 1, 1_000), createSuccess("newest", 2, 2_000));
        SnapshotPolicy policy = parsePolicy("1h", "{\"expire_after\":\"1s\"}");

        assertThat(policy.selectExpiredSnapshots(candidates, 0)).isEmpty();
        assertThat(policy.selectExpiredSnapshots(candidates, 5_000)).containsExactly("old");
    }

    @Test
    void dueTimeFromAClockThatWasAheadDoesNotSuspendAPolicy() {
        var definition = Json.MAPPER
                .createObjectNode()
                .put("schedule", "1s")
                .put("name", "daily")
                .put("repository", "backups");
        PolicyEntry entry = new PolicyEntry(definition, 1, 0, 10_000, PolicyEntry.Results.NONE);

        assertThat(LongStream.of(0, 8_500, 9_999, 10_000).mapToObj(entry::isDue))
                .containsExactly(true, false, false, true);
    }

    private static SnapshotPolicy.Candidate createSuccess(String name, long metadataVersion, long clockMillis) {
        return new SnapshotPolicy.Candidate(
                name, new Snapshot.PolicyRun("daily", metadataVersion, clockMillis), Snapshot.State.SUCCESS);
    }

    private static SnapshotPolicy parsePolicy(String schedule, String retention) throws IOException {
        return SnapshotPolicy.parse(Json.MAPPER.readTree("""
                {"schedule":"%s","name":"daily","repository":"backups","retention":%s}""".formatted(schedule, retention)));
    }
}
