package io.seqstore.search.value;

import com.carrotsearch.hppc.BitMixer;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.math.BigDecimal;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * A sort value or bucket key. Each carries its type because a field can have another type in each index: numbers
 * and dates compare by magnitude and precede booleans, strings and addresses. Equality agrees with that order.
 *
 * @param number the encoded column value, if the type is not binary
 */
public record TypedValue(ValueType type, long number, BytesRef bytes) implements Comparable<TypedValue> {
    private static final ValueType[] TYPES = ValueType.values();
    private static final BytesRef NO_BYTES = new BytesRef();

    public static TypedValue ofNumber(ValueType type, long encodedValue) {
        return new TypedValue(type, encodedValue, NO_BYTES);
    }

    public static TypedValue ofDouble(ValueType type, double value) {
        return ofNumber(type, NumericUtils.doubleToSortableLong(value));
    }

    public static TypedValue ofBytes(ValueType type, BytesRef bytes) {
        return new TypedValue(type, 0, bytes);
    }

    /** Keeps an integer of up to 64 bits exact. */
    public static TypedValue ofJsonNumber(JsonNode number) {
        if (number.isIntegralNumber() && number.canConvertToLong()) {
            return ofNumber(ValueType.LONG, number.asLong());
        }
        return number.isIntegralNumber()
                        && number.asDouble() > 0
                        && number.bigIntegerValue().bitLength() == Long.SIZE
                ? ofNumber(ValueType.UNSIGNED_LONG, number.bigIntegerValue().longValue() + Long.MIN_VALUE)
                : ofDouble(ValueType.DOUBLE, number.asDouble());
    }

    public static TypedValue readFrom(WireReader reader) {
        ValueType type = reader.readEnum(TYPES);
        return type.isBinary()
                ? ofBytes(type, new BytesRef(reader.readByteArray()))
                : ofNumber(type, reader.readLong());
    }

    public static @Nullable TypedValue readOptional(WireReader reader) {
        return reader.readBoolean() ? readFrom(reader) : null;
    }

    public static void writeOptional(@Nullable TypedValue value, WireWriter writer) {
        writer.writeBoolean(value != null);
        if (value != null) {
            value.writeTo(writer);
        }
    }

    public static int compareOptional(
            @Nullable TypedValue left, @Nullable TypedValue right, boolean descending, boolean missingFirst) {
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null) * (missingFirst ? -1 : 1);
        }
        return descending ? right.compareTo(left) : left.compareTo(right);
    }

    public void writeTo(WireWriter writer) {
        writer.writeEnum(type);
        if (type.isBinary()) {
            writer.writeVarInt(bytes.length).writeRawBytes(bytes.bytes, bytes.offset, bytes.length);
        } else {
            writer.writeLong(number);
        }
    }

    public double toDouble() {
        return type.toDouble(number);
    }

    /** Returns the equal value of {@code newType}, or this value if there is none. */
    public TypedValue castIfExact(ValueType newType) {
        if (type == newType || !isComparableByValue(newType) || !Double.isFinite(toDouble())) {
            return this;
        }
        TypedValue cast = newType.isFloatingPoint()
                ? ofDouble(newType, newType == ValueType.FLOAT ? (float) toDouble() : toDouble())
                : ofNumber(
                        newType,
                        toDecimal()
                                .subtract(newType.getOrigin())
                                .movePointRight(newType == ValueType.DATE_NANOS ? 6 : 0)
                                .longValue());
        return cast.compareTo(this) == 0 ? cast : this;
    }

    /** As {@link #castIfExact}, for a bucket key, which shows a float as a double. */
    public TypedValue castToKeyType(ValueType fieldType) {
        return castIfExact(fieldType == ValueType.FLOAT ? ValueType.DOUBLE : fieldType);
    }

    /** Returns false if the types alone decide the order of this value and one of {@code otherType}. */
    public boolean isComparableByValue(ValueType otherType) {
        return type == otherType
                || (type.compareTo(ValueType.BOOLEAN) < 0 && otherType.compareTo(ValueType.BOOLEAN) < 0);
    }

    @Override
    public int compareTo(TypedValue other) {
        if (type == other.type) {
            return type.isBinary() ? bytes.compareTo(other.bytes) : Long.compare(number, other.number);
        }
        if (!isComparableByValue(other.type)) {
            return type.compareTo(other.type);
        }
        return Double.isFinite(toDouble()) && Double.isFinite(other.toDouble())
                ? toDecimal().compareTo(other.toDecimal())
                : Double.compare(toDouble(), other.toDouble());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TypedValue value && compareTo(value) == 0;
    }

    @Override
    public int hashCode() {
        if (type.isBinary()) {
            return bytes.hashCode();
        }
        // Adding 0.0 turns -0.0, which equals the integer 0, into 0.0. Small integers differ only in the high bits.
        double magnitude = (type == ValueType.DATE_NANOS ? toDecimal().doubleValue() : toDouble()) + 0.0;
        return BitMixer.mix(magnitude);
    }

    /** For a finite number or a date, which becomes milliseconds. */
    public BigDecimal toDecimal() {
        return type.isFloatingPoint()
                ? new BigDecimal(toDouble())
                : BigDecimal.valueOf(number, type == ValueType.DATE_NANOS ? 6 : 0)
                        .add(type.getOrigin());
    }
}
