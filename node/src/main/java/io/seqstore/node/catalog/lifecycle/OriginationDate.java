package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.settings.Quantities;
import io.seqstore.common.settings.Setting;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The time of an index's data, from which the ages of its phases count instead of from its creation or rollover. */
public final class OriginationDate {
    /** Release 0.3.0 stored these values for both settings, as "off". */
    private static final List<String> OFF_VALUES = List.of("false", "_none");

    /** An earlier time is most likely in seconds, and would have the index deleted at once. */
    private static final long MIN_MILLIS = 100_000_000_000L;

    private static final Pattern DATED_NAME = Pattern.compile(".*-(\\d{4})\\.(\\d{2})\\.(\\d{2})(?:-\\d+)?");

    private static final Setting<Long> MILLIS = new Setting<>("index.lifecycle.origination_date", "-1", text -> {
        long millis = isOff(text) ? -1 : Long.parseLong(text);
        if (millis != -1 && millis < MIN_MILLIS) {
            throw new IllegalArgumentException("expected epoch milliseconds of at least " + MIN_MILLIS + ", or -1");
        }
        return millis;
    });

    private static final Setting<Boolean> IS_IN_NAME = new Setting<>(
            "index.lifecycle.parse_origination_date", "false", text -> !isOff(text) && Quantities.parseBoolean(text));

    public static final List<String> SETTING_KEYS = List.of(MILLIS.key(), IS_IN_NAME.key());

    private OriginationDate() {}

    private static boolean isOff(String text) {
        return OFF_VALUES.contains(text.toLowerCase(Locale.ROOT));
    }

    public static void validateSettings(Map<String, String> settings) {
        MILLIS.parseValue(settings.getOrDefault(MILLIS.key(), MILLIS.defaultValue()));
        IS_IN_NAME.parseValue(settings.getOrDefault(IS_IN_NAME.key(), IS_IN_NAME.defaultValue()));
    }

    /** Returns whether release 0.3.0 would refuse {@code settings}. */
    public static boolean isUsedIn(Map<String, String> settings) {
        return SETTING_KEYS.stream().anyMatch(key -> !isOff(settings.getOrDefault(key, "false")));
    }

    /** Returns -1 if the index has none. Throws a status 400 error if its name should have the date, and does not. */
    static long findMillis(IndexMetadata index) {
        long millis = index.settings().get(MILLIS);
        if (millis >= 0 || !index.settings().get(IS_IN_NAME)) {
            return millis;
        }
        Matcher name = DATED_NAME.matcher(index.name());
        try {
            return LocalDate.parse(name.matches() ? name.replaceFirst("$1-$2-$3") : "")
                    .atStartOfDay(ZoneOffset.UTC)
                    .toInstant()
                    .toEpochMilli();
        } catch (DateTimeException _) {
            throw StoreException.ofIllegalArgument(
                    "[" + IS_IN_NAME.key() + "] requires a name that ends with -yyyy.MM.dd and an optional number");
        }
    }
}
