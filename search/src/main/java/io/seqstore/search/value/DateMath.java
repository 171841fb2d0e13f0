package io.seqstore.search.value;

import io.seqstore.common.StoreException;
import io.seqstore.search.mapping.DateFormat;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjusters;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Evaluates dates with arithmetic and rounding, such as {@code now-1d/d} and {@code 2027-01-01||+1M}. */
public final class DateMath {
    private static final Pattern STEP = Pattern.compile("([-+]\\d{0,9}|/)([yMwdhHms])");

    private DateMath() {}

    /** @param roundUp whether rounding, and time fields that the text omits, select the last instant instead of the first */
    public static Instant parseDate(String text, DateFormat format, ZoneId zone, long nowMillis, boolean roundUp) {
        if (text.startsWith("now")) {
            return applySteps(Instant.ofEpochMilli(nowMillis), text.substring("now".length()), zone, roundUp);
        }
        int separator = text.indexOf("||");
        return separator < 0
                ? format.parse(text, zone, roundUp)
                : applySteps(
                        format.parse(text.substring(0, separator), zone, false),
                        text.substring(separator + 2),
                        zone,
                        roundUp);
    }

    private static Instant applySteps(Instant anchor, String steps, ZoneId zone, boolean roundUp) {
        try {
            ZonedDateTime time = anchor.atZone(zone);
            Matcher matcher = STEP.matcher(steps);
            for (int start = 0; start < steps.length(); start = matcher.end()) {
                if (!matcher.region(start, steps.length()).lookingAt()) {
                    throw new DateTimeException("unexpected text at offset " + start);
                }
                String operator = matcher.group(1);
                ChronoUnit unit = parseUnit(matcher.group(2));
                if (operator.equals("/")) {
                    time = roundUp
                            ? truncateTime(time, unit).plus(1, unit).minus(1, ChronoUnit.MILLIS)
                            : truncateTime(time, unit);
                } else {
                    time = time.plus(Long.parseLong(operator.length() == 1 ? operator + "1" : operator), unit);
                }
            }
            return time.toInstant();
        } catch (DateTimeException | ArithmeticException e) {
            throw new StoreException(400, "parse_exception", "invalid date math [" + steps + "]: " + e.getMessage(), e);
        }
    }

    private static ChronoUnit parseUnit(String symbol) {
        return switch (symbol) {
            case "y" -> ChronoUnit.YEARS;
            case "M" -> ChronoUnit.MONTHS;
            case "w" -> ChronoUnit.WEEKS;
            case "d" -> ChronoUnit.DAYS;
            case "h", "H" -> ChronoUnit.HOURS;
            case "m" -> ChronoUnit.MINUTES;
            default -> ChronoUnit.SECONDS;
        };
    }

    private static ZonedDateTime truncateTime(ZonedDateTime time, ChronoUnit unit) {
        return switch (unit) {
            case YEARS -> time.withDayOfYear(1).truncatedTo(ChronoUnit.DAYS);
            case MONTHS -> time.withDayOfMonth(1).truncatedTo(ChronoUnit.DAYS);
            case WEEKS ->
                time.with(TemporalAdjusters.previousOrSame(DayOfWeek.MONDAY)).truncatedTo(ChronoUnit.DAYS);
            default -> time.truncatedTo(unit);
        };
    }
}
