package io.seqstore.search.aggregation;

import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.value.ValueType;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** Maps values to the keys of a histogram. Keys are encoded as column values of {@link #getKeyType}, so they sort as longs. */
interface HistogramScale {
    ValueType getKeyType();

    /** Returns the key of the bucket that contains the column value. */
    long getKey(ValueType type, long encodedValue);

    /** Returns true only if no lower value has a higher key, and no higher value a lower one. */
    default boolean isMonotonicAt(ValueType type, long encodedValue) {
        return true;
    }

    /** Returns a column value such that all from {@code encodedValue} up to and including it have the same key. */
    long getRunEnd(ValueType type, long encodedValue);

    long getNextKey(long key);

    /** Buckets of equal width, one of which starts at {@code origin}. */
    record Grid(double origin, double interval) {}

    /** Returns null if the buckets differ in width. */
    @Nullable
    Grid getGrid();

    /** Returns the key for one end of {@code extended_bounds}. */
    long getExtendedKey(double bound);

    /** Returns whether {@code hard_bounds} admit the key. An absent bound is NaN. */
    boolean isWithinBounds(long key, double minimum, double maximum);

    static HistogramScale parseNumeric(JsonFields fields) {
        double interval = fields.getDouble("interval", 0);
        double offset = fields.getDouble("offset", 0);
        if (!Double.isFinite(interval + offset) || interval <= 0) {
            throw StoreException.ofIllegalArgument(
                    "[histogram] requires a positive [interval] and a finite [offset], but they are [" + interval
                            + "] and [" + offset + "]");
        }
        return new NumericScale(interval, offset);
    }

    static HistogramScale parseDate(JsonFields fields) {
        return new DateScale(DateRounding.parse(fields));
    }

    record NumericScale(double interval, double offset) implements HistogramScale {
        @Override
        public ValueType getKeyType() {
            return ValueType.DOUBLE;
        }

        @Override
        public Grid getGrid() {
            return new Grid(offset, interval);
        }

        @Override
        public long getKey(ValueType type, long encodedValue) {
            return getExtendedKey(type.toDouble(encodedValue));
        }

        @Override
        public long getRunEnd(ValueType type, long encodedValue) {
            return encodedValue;
        }

        @Override
        public long getNextKey(long key) {
            return Math.max(key + 1, getExtendedKey(NumericUtils.sortableLongToDouble(key) + interval * 1.5));
        }

        @Override
        public long getExtendedKey(double bound) {
            return NumericUtils.doubleToSortableLong(Math.floor((bound - offset) / interval) * interval + offset);
        }

        @Override
        public boolean isWithinBounds(long key, double minimum, double maximum) {
            double start = NumericUtils.sortableLongToDouble(key) - offset;
            return !(start < minimum || start > maximum);
        }
    }

    record DateScale(DateRounding rounding) implements HistogramScale {
        /** Keys are computed from doubles, which round larger values. */
        private static final long MAX_EXACT_MILLIS = 1L << 53;

        @Override
        public ValueType getKeyType() {
            return ValueType.DATE;
        }

        @Override
        public @Nullable Grid getGrid() {
            long origin = rounding.getBucketStart(0);
            return rounding.hasEqualWidths()
                    ? new Grid((double) origin, (double) (rounding.getNextBoundary(0) - origin))
                    : null;
        }

        @Override
        public long getKey(ValueType type, long encodedValue) {
            return rounding.getBucketStart((long) type.toDouble(encodedValue));
        }

        @Override
        public boolean isMonotonicAt(ValueType type, long encodedValue) {
            return rounding.isMonotonicAt((long) type.toDouble(encodedValue));
        }

        @Override
        public long getRunEnd(ValueType type, long encodedValue) {
            if (type.isFloatingPoint()
                    || type == ValueType.UNSIGNED_LONG
                    || Math.abs(type.toDouble(encodedValue)) >= MAX_EXACT_MILLIS) {
                return encodedValue;
            }
            long boundary = Math.min(MAX_EXACT_MILLIS, rounding.getNextBoundary((long) type.toDouble(encodedValue)));
            return Math.max(
                    encodedValue,
                    (type == ValueType.DATE_NANOS ? TimeUnit.MILLISECONDS.toNanos(boundary) : boundary) - 1);
        }

        @Override
        public long getNextKey(long key) {
            return rounding.getNextBucketStart(key);
        }

        /** As in Elasticsearch, a bound is rounded before the offset is added. */
        @Override
        public long getExtendedKey(double bound) {
            return rounding.getBucketStart((long) bound + rounding.offsetMillis());
        }

        @Override
        public boolean isWithinBounds(long key, double minimum, double maximum) {
            return (Double.isNaN(minimum) || key >= getExtendedKey(minimum) - rounding.offsetMillis())
                    && (Double.isNaN(maximum) || key < getExtendedKey(maximum) - rounding.offsetMillis());
        }
    }
}
