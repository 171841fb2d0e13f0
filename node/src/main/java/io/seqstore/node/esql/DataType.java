package io.seqstore.node.esql;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.mapping.DateFormat;
import io.seqstore.search.mapping.IpAddresses;
import io.seqstore.search.value.ValueType;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * The type of a column or expression. A <i>value</i> is a Long (also for dates), BigInteger, Double, Boolean, String, Duration or
 * Period. An address is the String of its 32 hexadecimal digits. A <i>cell</i> is null, a value, or a List of several values.
 */
enum DataType {
    NULL,
    BOOLEAN,
    INTEGER,
    LONG,
    UNSIGNED_LONG,
    DOUBLE,
    DATE,
    DATE_NANOS,
    KEYWORD,
    TEXT,
    IP,
    TIME_DURATION,
    DATE_PERIOD,
    /** A field that no expression can read. */
    UNSUPPORTED,
    /** An intermediate result from which several columns are derived. */
    INTERNAL;

    private static final BigInteger UNSIGNED_ORIGIN = BigInteger.ONE.shiftLeft(63);

    String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    boolean isNumber() {
        return this == INTEGER || this == LONG || this == UNSIGNED_LONG || this == DOUBLE;
    }

    boolean isDate() {
        return this == DATE || this == DATE_NANOS;
    }

    boolean isString() {
        return this == KEYWORD || this == TEXT;
    }

    boolean isInterval() {
        return this == TIME_DURATION || this == DATE_PERIOD;
    }

    /** Returns whether blocks hold the values as longs of the same order, as doc values do. */
    boolean isEncoded() {
        return isNumber() || isDate() || this == BOOLEAN;
    }

    /** Returns the type of a function that returns values of this type. */
    DataType toResultType() {
        return this == TEXT ? KEYWORD : this;
    }

    /** Returns the type that holds the values of both, or null if there is none. */
    static @Nullable DataType findCommonType(DataType left, DataType right) {
        if (left == right || right == NULL) {
            return left;
        }
        if (left == NULL
                || (left.isNumber() && right.isNumber())
                || (left.isDate() && right.isDate())
                || (left.isString() && right.isString())) {
            return left.compareTo(right) > 0 ? left : right;
        }
        return null;
    }

    long encodeValue(Object value) {
        return switch (this) {
            case BOOLEAN -> (Boolean) value ? 1 : 0;
            case DOUBLE -> NumericUtils.doubleToSortableLong((Double) value + 0.0);
            case UNSIGNED_LONG -> ((BigInteger) value).subtract(UNSIGNED_ORIGIN).longValueExact();
            default -> (Long) value;
        };
    }

    Object decodeValue(long number) {
        return switch (this) {
            case BOOLEAN -> number != 0;
            case DOUBLE -> NumericUtils.sortableLongToDouble(number) + 0.0;
            case UNSIGNED_LONG -> BigInteger.valueOf(number).add(UNSIGNED_ORIGIN);
            default -> number;
        };
    }

    /** Decodes a term of a keyword or address field. */
    String decodeTerm(BytesRef term) {
        return this == IP
                ? HexFormat.of().formatHex(term.bytes, term.offset, term.offset + term.length)
                : term.utf8ToString();
    }

    BytesRef encodeTerm(String value) {
        return this == IP ? new BytesRef(HexFormat.of().parseHex(value)) : new BytesRef(value);
    }

    double decodeDouble(long number) {
        return switch (this) {
            case DOUBLE -> NumericUtils.sortableLongToDouble(number);
            case UNSIGNED_LONG -> ValueType.UNSIGNED_LONG.toDouble(number);
            default -> (double) number;
        };
    }

    Instant toInstant(long date) {
        return this == DATE ? Instant.ofEpochMilli(date) : Instant.ofEpochSecond(0, date);
    }

    long fromInstant(Instant instant) {
        return this == DATE ? instant.toEpochMilli() : Instant.EPOCH.until(instant, ChronoUnit.NANOS);
    }

    /** Strings compare by code point, like terms. */
    int compareValues(Object left, Object right) {
        if (isEncoded()) {
            return Long.compare(encodeValue(left), encodeValue(right));
        }
        String leftText = (String) left;
        String rightText = (String) right;
        for (int index = 0; index < Math.min(leftText.length(), rightText.length()); index++) {
            if (leftText.charAt(index) != rightText.charAt(index)) {
                return Integer.compare(leftText.codePointAt(index), rightText.codePointAt(index));
            }
        }
        return Integer.compare(leftText.length(), rightText.length());
    }

    /** Returns the value as a response shows it: dates and addresses become strings. */
    Object formatValue(Object value) {
        return switch (this) {
            case DATE -> DateFormat.DEFAULT.format(toInstant((Long) value), ZoneOffset.UTC);
            case DATE_NANOS -> DateFormat.DEFAULT_NANOS.format(toInstant((Long) value), ZoneOffset.UTC);
            case IP -> IpAddresses.formatAddress(encodeTerm((String) value));
            default -> value;
        };
    }

    @Nullable
    Object formatCell(@Nullable Object cell) {
        return cell == null
                ? null
                : cell instanceof List<?> values
                        ? values.stream().map(this::formatValue).toList()
                        : formatValue(cell);
    }

    void writeCell(@Nullable Object cell, WireWriter writer) {
        List<?> values = Cells.listValues(cell);
        writer.writeVarInt(values.size());
        for (Object value : values) {
            if (isEncoded()) {
                writer.writeSignedVarLong(encodeValue(value));
            } else {
                writer.writeString((String) value);
            }
        }
    }

    @Nullable
    Object readCell(WireReader reader) {
        int valueCount = reader.readVarInt();
        return valueCount == 1
                ? readValue(reader)
                : Cells.ofValues(IntStream.range(0, valueCount)
                        .mapToObj(_ -> readValue(reader))
                        .toList());
    }

    private Object readValue(WireReader reader) {
        return isEncoded() ? decodeValue(reader.readSignedVarLong()) : reader.readString();
    }
}
