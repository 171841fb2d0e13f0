package io.seqstore.rest.otlp;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.Base64Variant;
import com.fasterxml.jackson.core.Base64Variants;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.seqstore.common.column.JsonValidator;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the JSON encoding. Strings are copied as they were sent, without being decoded. */
final class JsonReader implements MessageReader, Closeable {
    /** Only numbers and enum names are decoded, so the limit of strings applies to no other value. */
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Integer.MAX_VALUE)
                    .maxStringLength(1000)
                    .build())
            .build();

    /** The parser keeps an object for each level that it has reached. */
    private static final long MEMORY_BYTES_PER_LEVEL = 64;

    private static final int MAX_INTEGER_DIGITS = 20;
    private static final Base64Variant STANDARD_BASE64 = Base64Variants.MIME_NO_LINEFEEDS.withPaddingAllowed();
    private static final Base64Variant URL_SAFE_BASE64 = new Base64Variant(
                    "url",
                    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_",
                    true,
                    '=',
                    Integer.MAX_VALUE)
            .withPaddingAllowed();

    private static final List<String> SEVERITIES = List.of("TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL");
    private static final Pattern SEVERITY_NAME =
            Pattern.compile("SEVERITY_NUMBER_(?:UNSPECIFIED|(" + String.join("|", SEVERITIES) + ")([2-4]?))");

    private final byte[] bytes;
    private final int offset;
    private final int end;
    private final JsonParser parser;
    private final LongConsumer memoryReserver;
    private int reservedLevelCount = 2 * MAX_DEPTH;

    /** By depth, the repeated field whose array is open. */
    private final @Nullable OtlpField[] openFields = new OtlpField[MAX_DEPTH + 1];

    private int depth;
    private OtlpField currentField = OtlpField.RESOURCE_LOGS;

    JsonReader(byte[] bytes, int start, int length, LongConsumer memoryReserver) throws IOException {
        this.bytes = bytes;
        this.memoryReserver = memoryReserver;
        end = start + length;
        offset = new JsonValidator(bytes, end, /* isLineDelimited= */ false).skipByteOrderMark(start);
        parser = FACTORY.createParser(bytes, offset, end - offset);
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw new IOException("the request body must be a JSON object");
        }
    }

    @Override
    public @Nullable OtlpField nextField(OtlpField.MessageType type) throws IOException {
        while (true) {
            if (openFields[depth] != null) {
                if (parser.nextToken() != JsonToken.END_ARRAY) {
                    currentField = requireNonNull(openFields[depth]);
                    return currentField;
                }
                openFields[depth] = null;
            }
            String name = parser.nextFieldName();
            if (name == null) {
                if (depth-- == 0 && parser.nextToken() != null) {
                    throw new IOException("the request body has more than one JSON value");
                }
                return null;
            }
            OtlpField field = type.findField(name);
            JsonToken value = parser.nextToken();
            if (field == null || value == JsonToken.VALUE_NULL) {
                skipValue();
                continue;
            }
            currentField = field;
            if (!field.isRepeated()) {
                return field;
            }
            requireToken(JsonToken.START_ARRAY, "an array");
            openFields[depth] = field;
        }
    }

    @Override
    public void enterMessage() throws IOException {
        requireToken(JsonToken.START_OBJECT, "an object");
        depth++;
    }

    @Override
    public void skipMessage() throws IOException {
        requireToken(JsonToken.START_OBJECT, "an object");
        skipValue();
    }

    /** The parser throws at the end of the input if a level is open. */
    private void skipValue() throws IOException {
        for (int openCount = parser.currentToken().isStructStart() ? 1 : 0; openCount > 0; ) {
            JsonToken token = parser.nextToken();
            openCount += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            if (openCount > reservedLevelCount) {
                memoryReserver.accept(MEMORY_BYTES_PER_LEVEL * MAX_DEPTH);
                reservedLevelCount += MAX_DEPTH;
            }
        }
    }

    @Override
    public long readInteger() throws IOException {
        String text = parser.getText();
        try {
            return switch (currentField) {
                case TIME_UNIX_NANO, OBSERVED_TIME_UNIX_NANO -> Long.parseUnsignedLong(expandInteger(text));
                case SEVERITY_NUMBER ->
                    text.startsWith("S") ? parseSeverityName(text) : Long.parseLong(expandInteger(text));
                default -> Long.parseLong(expandInteger(text));
            };
        } catch (NumberFormatException | ArithmeticException _) {
            throw createValueError("a 64-bit integer");
        }
    }

    /** Returns the digits of an integer that has an exponent or a zero fraction, and any other text unchanged. */
    private static String expandInteger(String text) {
        if (text.indexOf('.') < 0 && text.indexOf('e') < 0 && text.indexOf('E') < 0) {
            return text;
        }
        BigDecimal number = new BigDecimal(text).stripTrailingZeros();
        return number.scale() <= 0 && number.scale() > -MAX_INTEGER_DIGITS ? number.toPlainString() : text;
    }

    private long parseSeverityName(String name) throws IOException {
        Matcher matcher = SEVERITY_NAME.matcher(name);
        if (!matcher.matches()) {
            throw createValueError("a severity number");
        }
        return matcher.group(1) == null
                ? 0
                : 4L * SEVERITIES.indexOf(matcher.group(1))
                        + (matcher.group(2).isEmpty() ? 1 : Integer.parseInt(matcher.group(2)));
    }

    @Override
    public boolean readBoolean() throws IOException {
        if (!parser.currentToken().isBoolean()) {
            throw createValueError("true or false");
        }
        return parser.getBooleanValue();
    }

    @Override
    public double readDouble() throws IOException {
        try {
            return Double.parseDouble(parser.getText());
        } catch (NumberFormatException _) {
            throw createValueError("a number");
        }
    }

    /** The parser validates the string when it moves on. */
    @Override
    public void copyString(JsonBuffer output) throws IOException {
        requireToken(JsonToken.VALUE_STRING, "a string");
        int start = getTokenStart();
        output.appendBytes(bytes, start, findStringEnd(start) - start);
    }

    private int getTokenStart() {
        return offset + (int) parser.currentTokenLocation().getByteOffset();
    }

    /** Returns the position after the closing quote of the string at {@code start}, or the end of the input. */
    private int findStringEnd(int start) {
        int position = JsonBuffer.findEscapedByte(bytes, start + 1, end, /* includesNonAscii= */ false);
        while (position < end && bytes[position] != '"') {
            position = JsonBuffer.findEscapedByte(bytes, position + 2, end, /* includesNonAscii= */ false);
        }
        return Math.min(position + 1, end);
    }

    @Override
    public void copyBytes(JsonBuffer output) throws IOException {
        requireToken(JsonToken.VALUE_STRING, "a base64 string");
        int start = getTokenStart();
        boolean isUrlSafe = IntStream.range(start, findStringEnd(start))
                .anyMatch(position -> bytes[position] == '-' || bytes[position] == '_');
        output.appendByte('"');
        try {
            parser.readBinaryValue(isUrlSafe ? URL_SAFE_BASE64 : STANDARD_BASE64, new OutputStream() {
                @Override
                public void write(int value) {
                    output.appendHexByte(value);
                }
            });
        } catch (IllegalArgumentException _) {
            throw createValueError("a base64 string");
        }
        output.appendByte('"');
    }

    /** Unlike other bytes, an id is already hexadecimal, in either case. */
    @Override
    public void copyId(JsonBuffer output) throws IOException {
        int start = output.getLength();
        copyString(output);
        byte[] id = output.getBytes();
        for (int position = start; position < output.getLength(); position++) {
            id[position] |= (byte) (id[position] >= 'A' && id[position] <= 'F' ? 'a' - 'A' : 0);
        }
    }

    private void requireToken(JsonToken expectedToken, String description) throws IOException {
        if (parser.currentToken() != expectedToken) {
            throw createValueError(description);
        }
    }

    private IOException createValueError(String expectedValue) {
        return new IOException("[" + currentField.getJsonName() + "] at byte "
                + parser.currentTokenLocation().getByteOffset() + " must be " + expectedValue);
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
