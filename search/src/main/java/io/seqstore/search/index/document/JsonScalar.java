package io.seqstore.search.index.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Set;

/** A reusable JSON value other than an object or array. Its text is unescaped UTF-8, followed by padding. */
final class JsonScalar {
    private static final Set<String> NON_FINITE_TEXTS = Set.of("NaN", "Infinity", "-Infinity");

    enum ScalarType {
        STRING,
        /** A number whose exact value is in {@link #longValue}. */
        INTEGER,
        /** Any other number. */
        DECIMAL,
        BOOLEAN,
        NULL
    }

    ScalarType type = ScalarType.NULL;
    byte[] bytes = new byte[0];
    int offset;
    int length;
    long longValue;

    /** Whether the source spells this string with an escape sequence. */
    boolean hasEscapes;

    static JsonScalar ofString(String text) {
        return ofBytes(text.getBytes(UTF_8));
    }

    static JsonScalar ofBytes(byte[] bytes) {
        JsonScalar scalar = new JsonScalar();
        scalar.setValue(
                ScalarType.STRING, Arrays.copyOf(bytes, bytes.length + DocumentSink.PADDING_BYTES), 0, bytes.length);
        return scalar;
    }

    @SuppressWarnings("ReferenceEquality") // The comparisons avoid most garbage collector write barriers.
    void setValue(ScalarType type, byte[] bytes, int offset, int length) {
        if (this.type != type) {
            this.type = type;
        }
        if (this.bytes != bytes) {
            this.bytes = bytes;
        }
        this.offset = offset;
        this.length = length;
        hasEscapes = false;
    }

    /** The OTLP endpoint spells such a double as a string with a redundant escape, which JSON writers give no ordinary string. */
    boolean isNonFiniteDouble() {
        return hasEscapes && NON_FINITE_TEXTS.contains(getText());
    }

    String getText() {
        return new String(bytes, offset, length, UTF_8);
    }
}
