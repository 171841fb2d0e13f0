package io.seqstore.search.index.document;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.index.document.DocumentSink.BytesConsumer;
import io.seqstore.search.index.document.JsonScalar.ScalarType;
import io.seqstore.search.mapping.CustomAnalyzer;
import io.seqstore.search.mapping.DateFormat.Leniency;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.IpAddresses;
import io.seqstore.search.mapping.ZoneNames;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** Converts JSON values to the encoding of one field, with Elasticsearch's coercions, and passes them to the sink. */
public final class ValueEncoder {
    private static final int MAX_NUMBER_LENGTH = 1000;
    private static final int MAX_EXACT_LENGTH = 15;

    /** Rejects most other strings without the cost of an exception. */
    private static final Pattern NUMBER_CHARACTERS = Pattern.compile("[\\x00- ]*+[-+]?\\.?\\d[-+.\\w]*+[\\x00- ]*+");

    private static final Pattern DECIMAL_CHARACTERS = Pattern.compile("[\\x00- ]*+[-+]?\\.?\\d[-+.eE\\d]*+[\\x00- ]*+");

    private static final Pattern INTEGER = Pattern.compile("[-+]?\\d+");

    /** A double holds every integer of a smaller magnitude. */
    private static final double EXACT_INTEGER_LIMIT = 0x1p53;

    /** How a value may differ from the type of its field. */
    public enum Coercion {
        /** As in Elasticsearch. */
        EXPLICIT,
        /** A string such as "7d" is no number. */
        DYNAMIC,
        /** As {@link #DYNAMIC}, and an integer type refuses a fraction, and a double a large integer. */
        LOSSLESS
    }

    final FieldMapping field;
    final ValueEncoder[] multiFields;

    final String indexedName;
    final LongConsumer longs;
    final BytesConsumer strings;

    private final FieldKind kind;
    private final Coercion coercion;
    private final @Nullable Consumer<String> variantMarkers;
    private final boolean coercing;
    private final boolean lossless;
    private final boolean acceptsJavaLiterals;
    private final boolean normalized;
    private final @Nullable CustomAnalyzer expandingAnalyzer;
    private final boolean isoTimestamps;
    private final @Nullable JsonScalar nullValue;
    private final @Nullable String constantValue;
    private final int ignoreAbove;
    private final long minimum;
    private final long maximum;
    private final IsoTimestampParser timestampParser;
    private ColumnConverter.@Nullable Recorder recorder;
    private ZoneNames zoneNames = ZoneNames.COMMON;

    ValueEncoder(FieldMapping field, DocumentSink sink) {
        this(field, sink, Coercion.EXPLICIT);
    }

    /** @param sink null to validate values without indexing them */
    ValueEncoder(FieldMapping field, @Nullable DocumentSink sink, Coercion coercion) {
        this.field = field;
        lossless = coercion == Coercion.LOSSLESS;
        acceptsJavaLiterals = coercion == Coercion.EXPLICIT && !field.typeName().endsWith("long");
        kind = field.isSearchable() ? field.kind() : FieldKind.UNINDEXED;
        this.coercion = coercion;
        indexedName = field.getIndexedName();
        longs = sink != null && kind.isNumeric() ? sink.getLongConsumer(field) : _ -> {};
        strings = sink == null || kind.isNumeric() || kind == FieldKind.UNINDEXED
                ? (_, _, _) -> {}
                : sink.getBytesConsumer(field);
        variantMarkers = sink != null && kind == FieldKind.TEXT && field.pathKind() != null
                ? new KeyedSink(sink).createMarkerConsumer(field)
                : null;
        String nullText = field.getNullValue();
        nullValue = nullText == null ? null : JsonScalar.ofString(nullText);
        constantValue = field.getConstantValue();
        coercing = field.isCoercing();
        normalized = field.hasNormalizer();
        expandingAnalyzer = field.findExpandingAnalyzer();
        isoTimestamps = field.dateFormat().prefersIsoTimestamps();
        // An alternative such as "yyyy-dd-MM HH:mm:ss" has precedence over the texts of logging libraries.
        timestampParser = new IsoTimestampParser(field.dateFormat().getLeniency() != Leniency.NONE
                && !field.dateFormat().getPattern().contains("-"));
        ignoreAbove = Math.min(field.getIgnoreAbove(), IndexWriter.MAX_TERM_LENGTH);
        maximum = switch (field.typeName()) {
            case "integer" -> Integer.MAX_VALUE;
            case "short" -> Short.MAX_VALUE;
            case "byte" -> Byte.MAX_VALUE;
            default -> Long.MAX_VALUE;
        };
        minimum = -maximum - 1;
        multiFields = field.multiFields().stream()
                .map(multiField -> new ValueEncoder(multiField, sink, lossless ? Coercion.DYNAMIC : coercion))
                .toArray(ValueEncoder[]::new);
    }

    /** Tells {@code sink} that this encoder and its multi-fields receive the scalars at {@code path}, or others if it is null. */
    void declareSourcePath(DocumentSink sink, @Nullable String path) {
        // A variant has only some scalars of its path, and so do the multi-fields of a type that can have variants.
        boolean hasStrings = (kind == FieldKind.KEYWORD || kind == FieldKind.TEXT) && field.pathKind() == null;
        boolean hasAllScalars = hasStrings || (coercion == Coercion.EXPLICIT && field.pathKind() == null);
        boolean verbatim = hasStrings && !normalized && nullValue == null && constantValue == null;
        sink.declareSourcePath(field, verbatim ? path : null);
        for (ValueEncoder multiField : multiFields) {
            multiField.declareSourcePath(sink, hasAllScalars ? path : null);
        }
    }

    /** Adds this encoder and its multi-fields, and returns whether each can take its values from a {@link ColumnConverter}. */
    boolean collectColumnEncoders(List<ValueEncoder> encoders) {
        encoders.add(this);
        boolean acceptsColumns = kind == FieldKind.UNINDEXED
                || longs instanceof DocumentSink.NumberColumnConsumer
                || strings instanceof DocumentSink.StringColumnConsumer;
        return acceptsColumns
                && variantMarkers == null
                && expandingAnalyzer == null
                && Arrays.stream(multiFields).allMatch(multiField -> multiField.collectColumnEncoders(encoders));
    }

    /** Precedes the first value. */
    void setZoneNames(ZoneNames zoneNames) {
        this.zoneNames = zoneNames;
    }

    /**
     * Passes on the most likely time of a value that {@link #encodeValue} has refused. Returns whether that is as good as read: the common
     * meaning of its zone abbreviation, which {@code writeTime} confirms.
     */
    boolean encodeEstimate(JsonScalar value, Instant writeTime) {
        String text = value.getText();
        Instant estimate = field.dateFormat().estimateTime(text, writeTime, time -> holdsSecond(time.getEpochSecond()));
        if (!encodeInstant(estimate.getEpochSecond(), estimate.getNano())) {
            encodeInstant(writeTime.getEpochSecond(), writeTime.getNano());
            return false;
        }
        return ZoneNames.isConfirmed(estimate, writeTime)
                && estimate.equals(field.dateFormat().tryParse(text, ZoneOffset.UTC, false));
    }

    boolean isIndexed() {
        return kind != FieldKind.UNINDEXED;
    }

    ColumnConverter.Recorder getRecorder() {
        if (recorder == null) {
            recorder = new ColumnConverter.Recorder(field, coercion, zoneNames);
        }
        return recorder;
    }

    /** Returns the length up to which the text of any value is indexed as it is, or -1. */
    int getMaxVerbatimLength() {
        return kind == FieldKind.TEXT
                ? Integer.MAX_VALUE
                : kind == FieldKind.KEYWORD && !normalized && constantValue == null ? ignoreAbove : -1;
    }

    /** Returns whether each of the JSON {@code integers} is indexed as it is. */
    boolean keepsIntegers(long[] integers) {
        return kind == FieldKind.LONG
                && (maximum == Long.MAX_VALUE || Arrays.stream(integers).allMatch(this::isInRange));
    }

    /**
     * Returns the encodings of timestamps that differ only in their date and time, or null if they must be parsed one by one.
     *
     * @param first the text of the first timestamp
     * @param localTimes non-negative seconds since 1970 in the timestamps' zone, times {@code 10^scale}
     */
    long @Nullable [] convertTimestamps(JsonScalar first, long[] localTimes, int scale) {
        if ((kind != FieldKind.DATE && kind != FieldKind.DATE_NANOS)
                || !isoTimestamps
                || !timestampParser.parseTimestamp(first)) {
            return null;
        }
        long unitsPerSecond = DecimalDigits.getPowerOfTen(scale);
        long zoneSeconds = timestampParser.epochSecond - localTimes[0] / unitsPerSecond;
        long[] instants = new long[localTimes.length];
        for (int index = 0; index < instants.length; index++) {
            long second = localTimes[index] / unitsPerSecond;
            if (!holdsSecond(second + zoneSeconds)) {
                return null;
            }
            long fraction = localTimes[index] - second * unitsPerSecond;
            instants[index] =
                    convertInstant(second + zoneSeconds, (int) (fraction * DecimalDigits.getPowerOfTen(9 - scale)));
        }
        return instants;
    }

    /** Returns a test of whether {@code field} can hold a scalar. It is not thread-safe. */
    public static Predicate<JsonNode> createValidator(FieldMapping field, Coercion coercion) {
        ValueEncoder encoder = new ValueEncoder(field, null, coercion);
        return value -> {
            JsonScalar scalar = JsonScalar.ofString(value.asText());
            scalar.type = value.isNumber() ? ScalarType.DECIMAL : ScalarType.STRING;
            return encoder.encodeValue(scalar);
        };
    }

    /** Returns what {@code value} counts towards the limit of its document, or any number above {@code maxBytes}. */
    long measureValue(JsonScalar value, long maxBytes) {
        JsonScalar indexed = nullValue != null && value.type == ScalarType.NULL ? nullValue : value;
        boolean isExpanded =
                indexed.type != ScalarType.NULL && (kind == FieldKind.TEXT || indexed.length <= 3L * ignoreAbove);
        return expandingAnalyzer != null && isExpanded
                ? Math.max(indexed.length, expandingAnalyzer.estimateEquivalentBytes(indexed.getText(), maxBytes))
                : indexed.length;
    }

    /** Returns false, and passes nothing to the sink, if the field cannot hold {@code value}. */
    boolean encodeValue(JsonScalar value) {
        if (value.type == ScalarType.NULL) {
            return nullValue == null || encodeValue(nullValue);
        }
        return switch (kind) {
            case TEXT -> {
                strings.accept(value.bytes, value.offset, value.length);
                if (variantMarkers != null) {
                    variantMarkers.accept(value.getText());
                }
                yield true;
            }
            case KEYWORD -> {
                boolean isEncoded = encodeKeyword(value);
                if (!isEncoded) {
                    strings.skipValue();
                }
                yield isEncoded;
            }
            case IP -> encodeAddress(value);
            case LONG -> value.type == ScalarType.INTEGER ? encodeInteger(value.longValue) : encodeNumber(value);
            case UNSIGNED_LONG ->
                value.type == ScalarType.INTEGER
                        ? value.longValue >= 0 && encodeInteger(value.longValue + Long.MIN_VALUE)
                        : encodeNumber(value);
            case DOUBLE, FLOAT -> encodeNumber(value);
            case DATE, DATE_NANOS -> encodeDate(value);
            case BOOLEAN -> encodeBoolean(value);
            case UNINDEXED -> true;
        };
    }

    private boolean encodeKeyword(JsonScalar value) {
        if (value.length > ignoreAbove
                && (value.length > 3 * ignoreAbove || value.getText().length() > ignoreAbove)) {
            return false;
        }
        if (constantValue != null && !constantValue.equals(value.getText())) {
            return false;
        }
        JsonScalar term = normalized
                ? JsonScalar.ofBytes(BytesRef.deepCopyOf(field.normalizeTerm(value.getText())).bytes)
                : value;
        if (term.length > IndexWriter.MAX_TERM_LENGTH) {
            return false;
        }
        strings.accept(term.bytes, term.offset, term.length);
        return true;
    }

    private boolean encodeAddress(JsonScalar value) {
        try {
            JsonScalar address = JsonScalar.ofBytes(IpAddresses.encodeAddress(value.getText()).bytes);
            strings.accept(address.bytes, 0, address.length);
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private boolean isInRange(long value) {
        return value >= minimum && value <= maximum;
    }

    private boolean encodeInteger(long value) {
        if (!isInRange(value)) {
            return false;
        }
        longs.accept(value);
        return true;
    }

    private boolean encodeNumber(JsonScalar value) {
        if (value.type == ScalarType.STRING && (!coercing || value.length == 0)) {
            // An empty string counts as null.
            return coercing && (nullValue == null || nullValue.length == 0 || encodeNumber(nullValue));
        }
        double parsed = DecimalDigits.parseDouble(value);
        double number = field.roundValue(Double.isNaN(parsed) ? parseUnusualNumber(value) : parsed);
        if (!Double.isFinite(number) || (lossless && !isHeldExactly(value, number))) {
            return false;
        }
        if (kind.isFloatingPoint()) {
            longs.accept(NumericUtils.doubleToSortableLong(number));
            return true;
        }
        if (!coercing && number != Math.rint(number)) {
            return false;
        }
        // Rounding to a double can carry a fraction of many digits into the integer part.
        boolean isExact = Math.abs(number) < (lossless ? EXACT_INTEGER_LIMIT : 1)
                || (Math.abs(number) < 0x1p52 && (value.length <= MAX_EXACT_LENGTH || number != Math.rint(number)));
        if (kind == FieldKind.LONG && isExact) {
            return encodeInteger((long) number);
        }
        if (Math.abs(number) > 0x1p64 || value.length > MAX_NUMBER_LENGTH) {
            return false;
        }
        BigInteger exact = isExact
                ? BigInteger.valueOf((long) number)
                : parseLargeInteger(value.getText().trim(), number);
        BigInteger encoded = kind == FieldKind.LONG ? exact : exact.add(BigInteger.valueOf(Long.MIN_VALUE));
        return encoded.bitLength() < Long.SIZE && encodeInteger(encoded.longValue());
    }

    /** Whichever type accepts it, an integer is indexed exactly, and any other number as the nearest double. */
    private boolean isHeldExactly(JsonScalar value, double number) {
        return Math.abs(number) < EXACT_INTEGER_LIMIT
                ? kind.isFloatingPoint() || number == Math.rint(number)
                : kind.isInteger() == INTEGER.matcher(value.getText().trim()).matches();
    }

    /** Returns the digits that {@code roundedValue} has lost, if {@code text} is a plain decimal. */
    private static BigInteger parseLargeInteger(String text, double roundedValue) {
        try {
            return new BigDecimal(text).toBigInteger();
        } catch (NumberFormatException _) {
            return new BigDecimal(roundedValue).toBigInteger();
        }
    }

    /**
     * Elasticsearch accepts surrounding white space and non-ASCII digits and, except in 64-bit integers, Java's type
     * suffixes and hexadecimal digits. It casts NaN to an integer of up to 32 bits.
     */
    private double parseUnusualNumber(JsonScalar value) {
        String text = value.length > MAX_NUMBER_LENGTH ? "" : value.getText();
        if (text.equals("NaN") && maximum <= Integer.MAX_VALUE) {
            return 0;
        }
        if (!text.isEmpty() && text.chars().allMatch(Character::isDigit)) {
            return new BigInteger(text).doubleValue();
        }
        try {
            return (acceptsJavaLiterals ? NUMBER_CHARACTERS : DECIMAL_CHARACTERS)
                            .matcher(text)
                            .matches()
                    ? Double.parseDouble(text)
                    : Double.NaN;
        } catch (NumberFormatException _) {
            return Double.NaN;
        }
    }

    private boolean encodeDate(JsonScalar value) {
        if (isoTimestamps && timestampParser.parseTimestamp(value)) {
            return encodeInstant(timestampParser.epochSecond, timestampParser.nanosecond);
        }
        Instant instant = field.dateFormat().tryParse(value.getText(), ZoneOffset.UTC, false, zoneNames);
        return instant != null && encodeInstant(instant.getEpochSecond(), instant.getNano());
    }

    private boolean encodeInstant(long epochSecond, int nanosecond) {
        return holdsSecond(epochSecond) && encodeInteger(convertInstant(epochSecond, nanosecond));
    }

    private boolean holdsSecond(long epochSecond) {
        return kind == FieldKind.DATE
                ? Math.abs(epochSecond) < Long.MAX_VALUE / 1000
                : epochSecond >= 0 && epochSecond < Long.MAX_VALUE / 1_000_000_000;
    }

    private long convertInstant(long epochSecond, int nanosecond) {
        return kind == FieldKind.DATE
                ? epochSecond * 1000 + nanosecond / 1_000_000
                : epochSecond * 1_000_000_000 + nanosecond;
    }

    private boolean encodeBoolean(JsonScalar value) {
        if (value.type == ScalarType.BOOLEAN) {
            return encodeInteger(value.bytes[value.offset] == 't' ? 1 : 0);
        }
        return switch (value.getText()) {
            case "true" -> encodeInteger(1);
            case "false", "" -> encodeInteger(0);
            default -> false;
        };
    }
}
