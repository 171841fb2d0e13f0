package io.seqstore.rest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.column.JsonValidator;
import io.seqstore.rest.otlp.OtlpField.MessageType;
import java.io.IOException;

/** Converts {@code AnyValue} and {@code KeyValue} messages to plain JSON. */
record ValueDecoder(MessageReader reader) {
    private static final byte[] NULL = "null".getBytes(UTF_8);
    private static final byte[] TRUE = "true".getBytes(UTF_8);
    private static final byte[] FALSE = "false".getBytes(UTF_8);
    private static final byte[] EMPTY_KEY = "\"\":".getBytes(UTF_8);

    enum Shape {
        NULL,
        SCALAR,
        OBJECT,
        ARRAY_OF_OBJECTS,
        OTHER_ARRAY
    }

    Shape appendValue(JsonBuffer output) throws IOException {
        return appendValue(output, 0);
    }

    /** @param depth the number of enclosing arrays and objects in the attribute or body */
    private Shape appendValue(JsonBuffer output, int depth) throws IOException {
        if (depth > JsonValidator.MAX_DEPTH) {
            // The enclosing levels already exceed the limit of a document, which is then rejected alone.
            reader.skipMessage();
            output.appendBytes(NULL);
            return Shape.NULL;
        }
        int start = output.getLength();
        Shape shape = Shape.NULL;
        reader.enterMessage();
        for (OtlpField field; (field = reader.nextField(MessageType.ANY_VALUE)) != null; ) {
            // The last alternative applies.
            output.truncate(start);
            shape = Shape.SCALAR;
            switch (field) {
                case STRING_VALUE -> reader.copyString(output);
                case BOOL_VALUE -> output.appendBytes(reader.readBoolean() ? TRUE : FALSE);
                case INT_VALUE -> output.appendInteger(reader.readInteger());
                case DOUBLE_VALUE -> output.appendDouble(reader.readDouble());
                case BYTES_VALUE -> reader.copyBytes(output);
                case ARRAY_VALUE -> shape = appendArray(output, depth + 1);
                default -> shape = appendObject(output, depth + 1);
            }
        }
        if (shape == Shape.NULL) {
            output.appendBytes(NULL);
        }
        return shape;
    }

    private Shape appendArray(JsonBuffer output, int depth) throws IOException {
        int start = output.appendByte('[').getLength();
        boolean hasOnlyObjects = true;
        reader.enterMessage();
        while (reader.nextField(MessageType.VALUE_LIST) != null) {
            hasOnlyObjects &=
                    appendValue(output.getLength() > start ? output.appendByte(',') : output, depth) == Shape.OBJECT;
        }
        output.appendByte(']');
        return hasOnlyObjects ? Shape.ARRAY_OF_OBJECTS : Shape.OTHER_ARRAY;
    }

    private Shape appendObject(JsonBuffer output, int depth) throws IOException {
        int start = output.appendByte('{').getLength();
        reader.enterMessage();
        while (reader.nextField(MessageType.VALUE_LIST) != null) {
            appendMember(output.getLength() > start ? output.appendByte(',') : output, depth);
        }
        output.appendByte('}');
        return Shape.OBJECT;
    }

    /** Appends {@code "key":value}, and returns the position of the value. */
    int appendMember(JsonBuffer output) throws IOException {
        return appendMember(output, 0);
    }

    private int appendMember(JsonBuffer output, int depth) throws IOException {
        int start = output.getLength();
        int valueStart = start;
        reader.enterMessage();
        for (OtlpField field; (field = reader.nextField(MessageType.KEY_VALUE)) != null; ) {
            if (field == OtlpField.VALUE) {
                appendValue(output.truncate(valueStart), depth);
            } else if (valueStart > start) {
                throw new IOException("an attribute has more than one [key]");
            } else {
                int keyStart = output.getLength();
                reader.copyString(output);
                valueStart += output.appendByte(':').getLength() - keyStart;
                output.moveTail(keyStart, start);
            }
        }
        if (valueStart == start) {
            int keyStart = output.getLength();
            output.appendBytes(EMPTY_KEY).moveTail(keyStart, start);
            valueStart += EMPTY_KEY.length;
        }
        if (valueStart == output.getLength()) {
            output.appendBytes(NULL);
        }
        return valueStart;
    }
}
