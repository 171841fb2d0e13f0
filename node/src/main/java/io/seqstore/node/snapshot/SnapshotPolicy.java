package io.seqstore.node.snapshot;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.settings.Quantities;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.search.json.JsonFields;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.LongUnaryOperator;

/**
 * When snapshots are taken, and which are kept. Pure.
 *
 * @param schedule returns the first due time after the given one, in epoch milliseconds
 */
public record SnapshotPolicy(
        LongUnaryOperator schedule,
        String snapshotName,
        String repositoryName,
        SnapshotOptions options,
        long expiryMillis,
        int minCount,
        int maxCount) {
    /** What retention needs to know of a snapshot of the policy. */
    record Candidate(String name, Snapshot.PolicyRun run, Snapshot.State state) {}

    /** Parses the body of {@code PUT _slm/policy}, or throws a status 400 error. */
    public static SnapshotPolicy parse(JsonNode body) {
        JsonFields fields =
                JsonFields.ofSupportedKeys("policy", body, "schedule", "name", "repository", "config", "retention");
        JsonFields retention = JsonFields.ofSupportedKeys(
                "retention", getObject(body, "retention"), "expire_after", "min_count", "max_count");
        SnapshotPolicy policy = new SnapshotPolicy(
                parseSchedule(fields.requireString("schedule")),
                fields.requireString("name"),
                fields.requireString("repository"),
                SnapshotOptions.parse(getObject(body, "config")),
                retention.getParsed("expire_after", Long.MAX_VALUE, SnapshotPolicy::parsePositiveMillis),
                retention.getInt("min_count", 1, 1),
                retention.getInt("max_count", Integer.MAX_VALUE, 1));
        if (policy.minCount > policy.maxCount) {
            throw StoreException.ofIllegalArgument(
                    "min_count=" + policy.minCount + " exceeds max_count=" + policy.maxCount);
        }
        Repository.validateName(policy.createSnapshotName());
        return policy;
    }

    /** Returns a name that no other snapshot has. */
    String createSnapshotName() {
        return IndexNames.resolveDateMath(snapshotName) + "-"
                + Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), Character.MAX_RADIX);
    }

    /**
     * Returns the names of the snapshots to delete. The newest {@code minCount} successful ones always stay. A failed one holds
     * no data, and stays until it expires or, without an expiry, until a later one succeeds.
     *
     * @param nowMillis the earliest clock of most nodes, or 0 if too few have answered
     */
    List<String> selectExpiredSnapshots(List<Candidate> candidates, long nowMillis) {
        List<String> names = new ArrayList<>();
        int successCount = 0;
        for (Candidate candidate : candidates.stream()
                .sorted(Comparator.<Candidate>comparingLong(other -> other.run.sequenceNumber())
                        // Release 0.4.0 can give two snapshots the same number.
                        .thenComparingLong(other -> other.run.latestClockMillis())
                        .reversed())
                .toList()) {
            boolean isOld = nowMillis - candidate.run.latestClockMillis() > expiryMillis;
            boolean isExpired = switch (candidate.state) {
                case SUCCESS -> ++successCount > minCount && (isOld || successCount > maxCount);
                case FAILED -> isOld || (expiryMillis == Long.MAX_VALUE && successCount > 0);
                case IN_PROGRESS -> false;
            };
            if (isExpired) {
                names.add(candidate.name);
            }
        }
        return names;
    }

    private static JsonNode getObject(JsonNode body, String key) {
        return body.hasNonNull(key) ? body.get(key) : Json.MAPPER.createObjectNode();
    }

    private static long parsePositiveMillis(String text) {
        Duration duration = Quantities.parseDuration(text);
        if (duration.toMillis() <= 0) {
            throw new IllegalArgumentException("expected a positive duration");
        }
        return duration.toMillis();
    }

    /** Accepts an interval, or a cron expression with seconds that is evaluated in UTC. */
    private static LongUnaryOperator parseSchedule(String text) {
        try {
            if (!text.strip().contains(" ")) {
                long intervalMillis = parsePositiveMillis(text.strip());
                return afterMillis -> afterMillis + Math.min(intervalMillis, Long.MAX_VALUE - afterMillis);
            }
            ExecutionTime times = ExecutionTime.forCron(
                    new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.QUARTZ)).parse(text));
            return afterMillis -> afterMillis == Long.MAX_VALUE
                    ? afterMillis
                    : times.nextExecution(
                                    Instant.ofEpochSecond(afterMillis / 1000).atZone(ZoneOffset.UTC))
                            .map(time -> time.toInstant().toEpochMilli())
                            .orElse(Long.MAX_VALUE);
        } catch (IllegalArgumentException e) {
            throw StoreException.ofIllegalArgument("invalid schedule [" + text + "]: " + e.getMessage());
        }
    }
}
