package io.seqstore.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.search.mapping.DateFormat;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Comparator;
import java.util.List;

/** Orders hits by their full timestamps. The server sorts a {@code date} by milliseconds, so finer digits come from the source. */
record HitTimes(String timeField) {
    private record TimedHit(long millis, int submillisecondNanos, JsonNode hit) {}

    private static final Comparator<TimedHit> ORDER =
            Comparator.comparingLong(TimedHit::millis).thenComparingInt(TimedHit::submillisecondNanos);

    /** Returns {@code Long.MIN_VALUE} for a hit of a descending sort that has no date. */
    static long getMillis(JsonNode hit) {
        return TextNode.valueOf(SourceFields.formatValue(hit.at("/sort/0"))).asLong();
    }

    /** Returns {@code hits} in ascending order. Equal timestamps keep their order. */
    List<JsonNode> sortHits(List<JsonNode> hits) {
        return hits.stream()
                .map(hit -> new TimedHit(getMillis(hit), parseSubmillisecondNanos(hit), hit))
                .sorted(ORDER)
                .map(TimedHit::hit)
                .toList();
    }

    int parseSubmillisecondNanos(JsonNode hit) {
        JsonNode value = SourceFields.flattenSource(hit).get(timeField);
        Instant instant = value == null
                ? null
                : DateFormat.DEFAULT_TIMESTAMP.tryParse(SourceFields.formatValue(value), ZoneOffset.UTC, false);
        return instant == null ? 0 : instant.get(ChronoField.NANO_OF_SECOND) % 1_000_000;
    }
}
