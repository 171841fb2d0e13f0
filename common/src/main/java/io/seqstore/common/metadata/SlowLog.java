package io.seqstore.common.metadata;

import io.seqstore.common.settings.Quantities;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The slow logs, whose thresholds are index settings with Elasticsearch's names. */
public enum SlowLog {
    QUERY("index.search.slowlog", "query"),
    FETCH("index.search.slowlog", "fetch"),
    INDEXING("index.indexing.slowlog", "index");

    private static final List<Level> LEVELS = List.of(Level.WARN, Level.INFO, Level.DEBUG, Level.TRACE);

    /** What could start another line of the log, or control a terminal. */
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

    private final String loggerName;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> thresholdKeys;

    SlowLog(String namespace, String phase) {
        String keyPrefix = namespace + ".threshold." + phase + ".";
        loggerName = namespace + "." + phase;
        thresholdKeys = List.of(keyPrefix + "warn", keyPrefix + "info", keyPrefix + "debug", keyPrefix + "trace");
    }

    public static boolean isThresholdKey(String key) {
        return QUERY.thresholdKeys.contains(key)
                || FETCH.thresholdKeys.contains(key)
                || INDEXING.thresholdKeys.contains(key);
    }

    /**
     * Writes one line if {@code durationNanos} reaches a threshold of one of {@code indices}. Levels below INFO are only named
     * in the line, so that no logging configuration is needed.
     */
    public void logIfSlow(Collection<IndexMetadata> indices, long durationNanos, Supplier<String> details) {
        for (int levelIndex = 0; levelIndex < LEVELS.size(); levelIndex++) {
            for (IndexMetadata index : indices) {
                Duration threshold = findThreshold(index.settings(), thresholdKeys.get(levelIndex));
                if (threshold != null && Duration.ofNanos(durationNanos).compareTo(threshold) >= 0) {
                    Logger logger = LoggerFactory.getLogger(loggerName);
                    logger.atLevel(levelIndex == 0 ? Level.WARN : Level.INFO)
                            .log(
                                    "slowlog index=[{}] threshold=[{}] took_millis=[{}] {}",
                                    index.name(),
                                    LEVELS.get(levelIndex).name().toLowerCase(Locale.ROOT),
                                    durationNanos / 1_000_000,
                                    UNPRINTABLE.matcher(details.get()).replaceAll("?"));
                    return;
                }
            }
        }
    }

    private static @Nullable Duration findThreshold(IndexSettings settings, String key) {
        String text = settings.getValues().get(key);
        try {
            Duration threshold = text == null ? null : Quantities.parseDuration(text);
            return threshold == null || threshold.isNegative() ? null : threshold;
        } catch (IllegalArgumentException _) {
            // Releases before 0.4.0 stored these settings without validation.
            return null;
        }
    }
}
