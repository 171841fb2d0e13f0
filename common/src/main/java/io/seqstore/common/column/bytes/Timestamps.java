package io.seqstore.common.column.bytes;

import static io.seqstore.common.column.bytes.Digits.getPowerOfTen;
import static io.seqstore.common.wire.LittleEndian.getLong;
import static io.seqstore.common.wire.LittleEndian.putLong;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/**
 * Converts {@code yyyy-MM-ddTHH:mm:ss.fff} to and from a number of its smallest unit since 1970. The parameter of the format
 * is the number of fraction digits, plus a flag for each alternative separator. It caches the last date. Not thread-safe.
 */
public final class Timestamps {
    public static final int SECONDS_LENGTH = 19;
    public static final int MAX_FRACTION_DIGITS = 9;
    public static final int SPACE_FLAG = 16;
    public static final int COMMA_FLAG = 32;

    private static final int SECONDS_PER_DAY = 86_400;
    private static final int TIME_OFFSET = 11;

    /** The last year whose nanoseconds fit a long. */
    private static final int MAX_YEAR = 2261;

    private static final long DATE_SEPARATOR_MASK = 0xFF0000FF00000000L;
    private static final long DATE_SEPARATORS = DATE_SEPARATOR_MASK & (Words.LOW_BITS * '-');
    private static final long TIME_SEPARATOR_MASK = 0x0000FF0000FF0000L;
    private static final long TIME_SEPARATORS = TIME_SEPARATOR_MASK & (Words.LOW_BITS * ':');

    private long cachedEpochDay = -1;

    /** The digits {@code yyyyMMdd} of {@link #cachedEpochDay}. */
    private long cachedDateDigits;

    /** Returns the seconds since 1970 of the {@link #SECONDS_LENGTH} bytes at {@code start}, or -1 if they are invalid. */
    public long parseSeconds(byte[] bytes, int start) {
        long date = getLong(bytes, start);
        long day = getLong(bytes, start + Long.BYTES);
        long time = getLong(bytes, start + TIME_OFFSET);
        long dateDigits = (date & 0xFFFFFFFFL) | ((date >>> 8) & 0xFFFF00000000L) | day << 48;
        byte separator = bytes[start + TIME_OFFSET - 1];
        if ((date & DATE_SEPARATOR_MASK) != DATE_SEPARATORS
                || (time & TIME_SEPARATOR_MASK) != TIME_SEPARATORS
                || (Words.markRange(time, '0', '9') | (TIME_SEPARATOR_MASK & Words.HIGH_BITS)) != Words.HIGH_BITS
                || (separator != 'T' && separator != ' ')
                || !cacheDate(dateDigits)) {
            return -1;
        }
        long digits = time & 0x0F0F0F0F0F0F0F0FL;
        long pairs = digits * 10 + (digits >>> 8);
        long hour = pairs & 0xFF;
        long minute = (pairs >>> 24) & 0xFF;
        long second = (pairs >>> 48) & 0xFF;
        return hour < 24 && minute < 60 && second < 60
                ? cachedEpochDay * SECONDS_PER_DAY + hour * 3600 + minute * 60 + second
                : -1;
    }

    /** Writes to a padded array, and returns the end. */
    public int writeTimestamp(long value, int parameter, byte[] target, int offset) {
        int fractionDigits = parameter & (SPACE_FLAG - 1);
        long seconds = value / getPowerOfTen(fractionDigits);
        long epochDay = seconds / SECONDS_PER_DAY;
        if (epochDay != cachedEpochDay) {
            LocalDate date = LocalDate.ofEpochDay(epochDay);
            cachedDateDigits =
                    Digits.spellDecimal(date.getYear() * 10_000L + date.getMonthValue() * 100L + date.getDayOfMonth());
            cachedEpochDay = epochDay;
        }
        long date = cachedDateDigits;
        putLong(target, offset, (date & 0xFFFFFFFFL) | (date & 0xFFFF00000000L) << 8 | DATE_SEPARATORS);
        putLong(target, offset + Long.BYTES, date >>> 48 | ((parameter & SPACE_FLAG) == 0 ? 'T' : ' ') << 16);
        long secondOfDay = seconds - epochDay * SECONDS_PER_DAY;
        long time =
                Digits.spellDecimal(secondOfDay / 3600 * 1_000_000 + secondOfDay / 60 % 60 * 1000 + secondOfDay % 60);
        putLong(target, offset + TIME_OFFSET, time | TIME_SEPARATORS);
        if (fractionDigits == 0) {
            return offset + SECONDS_LENGTH;
        }
        target[offset + SECONDS_LENGTH] = (byte) ((parameter & COMMA_FLAG) == 0 ? '.' : ',');
        long fraction = value - seconds * getPowerOfTen(fractionDigits);
        return Digits.writeDecimal(fraction, fractionDigits, target, offset + SECONDS_LENGTH + 1);
    }

    /** Returns false if {@code dateDigits} is not a supported date. */
    private boolean cacheDate(long dateDigits) {
        if (dateDigits == cachedDateDigits && cachedEpochDay >= 0) {
            return true;
        }
        if (Words.markRange(dateDigits, '0', '9') != Words.HIGH_BITS) {
            return false;
        }
        int date = (int) Digits.parseDecimal(dateDigits, Long.BYTES);
        int year = date / 10_000;
        int month = date / 100 % 100;
        int day = date % 100;
        if (year < LocalDate.EPOCH.getYear() || year > MAX_YEAR || month < 1 || month > 12) {
            return false;
        }
        if (day < 1 || day > Month.of(month).length(Year.isLeap(year))) {
            return false;
        }
        cachedEpochDay = LocalDate.of(year, month, day).toEpochDay();
        cachedDateDigits = dateDigits;
        return true;
    }
}
