package io.seqstore.search.aggregation;

import io.seqstore.common.StoreException;
import io.seqstore.common.settings.Quantities;
import io.seqstore.search.json.JsonFields;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.concurrent.TimeUnit;

/** Divides time into the buckets of a date histogram. Buckets start at multiples of the interval in local time. */
public record DateRounding(
        long intervalMillis, int intervalMonths, boolean calendar, ZoneRules rules, long offsetMillis) {
    private static final long DAY_MILLIS = 86_400_000;
    private static final long WEEK_MILLIS = 7 * DAY_MILLIS;
    /** The epoch is a Thursday, and weeks start on Monday. */
    private static final long WEEK_SHIFT_MILLIS = 3 * DAY_MILLIS;

    static DateRounding parse(JsonFields fields) {
        ZoneRules rules = fields.getTimeZone().getRules();
        long offsetMillis = fields.getParsed("offset", 0L, DateRounding::parseOffsetMillis);
        if (fields.getNode("interval") != null) {
            throw JsonFields.createError(
                    "[date_histogram] does not support [interval]; use [fixed_interval] or [calendar_interval]");
        }
        String unit = fields.getString("calendar_interval");
        if ((unit == null) == (fields.getNode("fixed_interval") == null)) {
            throw StoreException.ofIllegalArgument(
                    "[date_histogram] requires exactly one of [fixed_interval] and [calendar_interval]");
        }
        if (unit == null) {
            long millis = fields.getParsed(
                    "fixed_interval", 0L, text -> Quantities.parseDuration(text).toMillis());
            if (millis < 1 || fields.requireString("fixed_interval").endsWith("M")) {
                throw StoreException.ofIllegalArgument("[fixed_interval] must be a duration of at least 1ms, but is ["
                        + fields.getString("fixed_interval") + "]");
            }
            return new DateRounding(millis, 0, false, rules, offsetMillis);
        }
        int months = switch (unit) {
            case "month", "1M" -> 1;
            case "quarter", "1q" -> 3;
            case "year", "1y" -> 12;
            default -> 0;
        };
        long millis = switch (unit) {
            case "second", "1s" -> 1000;
            case "minute", "1m" -> 60_000;
            case "hour", "1h" -> 3_600_000;
            case "day", "1d" -> DAY_MILLIS;
            case "week", "1w" -> WEEK_MILLIS;
            default -> months * 31L * DAY_MILLIS;
        };
        if (millis == 0) {
            throw StoreException.ofIllegalArgument("[calendar_interval] does not support [" + unit + "]");
        }
        return new DateRounding(millis, months, true, rules, offsetMillis);
    }

    /** Returns the average length of a calendar unit, such as "month" or "1d", or the length of a duration. */
    public static long parseUnitMillis(String unit) {
        return switch (unit) {
            case "second" -> 1000;
            case "minute" -> 60_000;
            case "hour" -> 3_600_000;
            case "day" -> DAY_MILLIS;
            case "week", "1w" -> WEEK_MILLIS;
            case "month", "1M" -> ChronoUnit.MONTHS.getDuration().toMillis();
            case "quarter", "1q" -> 3 * ChronoUnit.MONTHS.getDuration().toMillis();
            case "year", "1y" -> ChronoUnit.YEARS.getDuration().toMillis();
            default -> Quantities.parseDuration(unit).toMillis();
        };
    }

    private static long parseOffsetMillis(String text) {
        if (text.matches("[-+]?\\d+")) {
            return Long.parseLong(text);
        }
        long millis = Quantities.parseDuration(text.replaceFirst("^[-+]", "")).toMillis();
        return text.startsWith("-") ? -millis : millis;
    }

    boolean hasEqualWidths() {
        return intervalMonths == 0 && rules.isFixedOffset();
    }

    /** Returns the start of the bucket that contains {@code epochMillis}. */
    long getBucketStart(long epochMillis) {
        return addMillis(roundInstant(addMillis(epochMillis, -offsetMillis)), offsetMillis);
    }

    /** Returns an instant after {@code epochMillis} before which {@link #getBucketStart} does not change. */
    long getNextBoundary(long epochMillis) {
        long instant = addMillis(epochMillis, -offsetMillis);
        long zoneOffset = getZoneOffsetMillis(instant);
        long boundary = addMillis(
                roundLocal(addMillis(roundLocal(addMillis(instant, zoneOffset)), intervalMillis)), -zoneOffset);
        ZoneOffsetTransition transition = rules.nextTransition(Instant.ofEpochMilli(instant));
        return addMillis(
                transition == null
                        ? boundary
                        : Math.min(boundary, TimeUnit.SECONDS.toMillis(transition.toEpochSecond())),
                offsetMillis);
    }

    long getNextBucketStart(long bucketStart) {
        long boundary = getNextBoundary(bucketStart);
        while (getBucketStart(boundary) <= bucketStart) {
            boundary = getNextBoundary(boundary);
        }
        return getBucketStart(boundary);
    }

    /** Returns false near a transition that can set the clock back across midnight, so that the previous bucket resumes. */
    boolean isMonotonicAt(long epochMillis) {
        if (!followsLocalDates() || rules.isFixedOffset()) {
            return true;
        }
        Instant instant = Instant.ofEpochMilli(addMillis(epochMillis, -offsetMillis));
        return rules.getTransition(LocalDateTime.ofInstant(instant, rules.getOffset(instant))) == null;
    }

    private long roundInstant(long instant) {
        long zoneOffset = getZoneOffsetMillis(instant);
        long start = addMillis(roundLocal(addMillis(instant, zoneOffset)), -zoneOffset);
        ZoneOffsetTransition transition =
                rules.previousTransition(Instant.ofEpochMilli(instant).plusMillis(1));
        if (transition == null) {
            return start;
        }
        long transitionMillis = transition.toEpochSecond() * 1000;
        long localStart = start + zoneOffset;
        long earlierStart = localStart - transition.getOffsetBefore().getTotalSeconds() * 1000L;
        // A repeated midnight starts one day, whereas a repeated hour is two buckets.
        if (followsLocalDates() && earlierStart < transitionMillis) {
            return roundInstant(Math.min(transitionMillis - 1, instant + earlierStart - start));
        }
        if (start >= transitionMillis) {
            return start;
        }
        // A local start that the transition skipped moves to the transition, but the rest of such an hour joins the
        // previous one.
        return earlierStart >= transitionMillis && (!calendar || followsLocalDates())
                ? transitionMillis
                : roundInstant(transitionMillis - 1);
    }

    private boolean followsLocalDates() {
        return calendar && intervalMillis >= DAY_MILLIS;
    }

    private long getZoneOffsetMillis(long instant) {
        return rules.getOffset(Instant.ofEpochMilli(instant)).getTotalSeconds() * 1000L;
    }

    private long roundLocal(long localMillis) {
        if (intervalMonths == 0) {
            long shift = calendar && intervalMillis == WEEK_MILLIS ? WEEK_SHIFT_MILLIS : 0;
            return addMillis(localMillis, -Math.floorMod(addMillis(localMillis, shift), intervalMillis));
        }
        LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(localMillis, DAY_MILLIS));
        int month = (date.getMonthValue() - 1) / intervalMonths * intervalMonths + 1;
        long dayCount =
                date.toEpochDay() - LocalDate.of(date.getYear(), month, 1).toEpochDay();
        return addMillis(localMillis, -dayCount * DAY_MILLIS - Math.floorMod(localMillis, DAY_MILLIS));
    }

    private static long addMillis(long epochMillis, long millis) {
        try {
            return Math.addExact(epochMillis, millis);
        } catch (ArithmeticException e) {
            throw new StoreException(
                    400,
                    "illegal_argument_exception",
                    "the [date_histogram] bucket of [" + epochMillis + "] exceeds the range of epoch milliseconds",
                    e);
        }
    }
}
