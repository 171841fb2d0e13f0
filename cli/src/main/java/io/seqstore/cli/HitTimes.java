package io.seqstore.cli;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.search.mapping.DateFormat;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Orders hits by their full timestamps. The server sorts a {@code date} by milliseconds, so finer digits come from the source. */
record HitTimes(String timeField) {
    private record TimedHit(long millis, int submillisecondNanos, JsonNode hit) {}

    private static final Pattern DECIMAL = Pattern.compile("-?\\d+\\.\\d+");

    private static final Comparator<TimedHit> ORDER =
            Comparator.comparingLong(TimedHit::millis).thenComparingInt(TimedHit::submillisecondNanos);

    /** Returns {@code Long.MIN_VALUE} for a hit of a descending sort that has no date. */
    static long getMillis(JsonNode hit) {
        String text = SourceFields.formatValue(hit.at("/sort/0"));
        // A double would round the fraction of a date_nanos up to the next millisecond.
        return DECIMAL.matcher(text).matches()
                ? new BigDecimal(text).setScale(0, RoundingMode.FLOOR).longValue()
                : TextNode.valueOf(text).asLong();
    }

    /** Returns {@code hits} in ascending order. Equal timestamps keep their order. */
    List<JsonNode> sortHits(List<JsonNode> hits) {
        return hits.stream()
                .map(hit -> new TimedHit(getMillis(hit), parseSubmillisecondNanos(hit), hit))
                .sorted(ORDER)
                .map(TimedHit::hit)
                .toList();
    }

    /** Refines the server's order of {@code hits}, which have no sort values, unless a source has a format of its own. */
    List<JsonNode> sortBySource(List<JsonNode> hits) {
        IdentityHashMap<JsonNode, Instant> times = new IdentityHashMap<>();
        for (JsonNode hit : hits) {
            Instant time = parseTime(hit);
            if (time == null) {
                return hits;
            }
            times.put(hit, time);
        }
        return hits.stream()
                .sorted(Comparator.comparing(hit -> requireNonNull(times.get(hit))))
                .toList();
    }

    int parseSubmillisecondNanos(JsonNode hit) {
        Instant instant = parseTime(hit);
        return instant == null ? 0 : instant.get(ChronoField.NANO_OF_SECOND) % 1_000_000;
    }

    private @Nullable Instant parseTime(JsonNode hit) {
        JsonNode value = SourceFields.flattenSource(hit).get(timeField);
        return value == null
                ? null
                : DateFormat.DEFAULT_TIMESTAMP.tryParse(SourceFields.formatValue(value), ZoneOffset.UTC, false);
    }
}
