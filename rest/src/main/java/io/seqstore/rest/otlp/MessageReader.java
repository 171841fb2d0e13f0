package io.seqstore.rest.otlp;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A cursor over a request in either encoding. After {@link #nextField}, exactly one of the other methods consumes the value. */
sealed interface MessageReader permits ProtobufReader, JsonReader {
    /** The nesting of entered messages. {@link ValueDecoder} skips the values that would exceed it. */
    int MAX_DEPTH = 512;

    /**
     * Skips unknown fields, and returns a repeated field once per element.
     *
     * @param type of the innermost entered message, or of the request
     * @return null at the end of that message, which is thereby left
     */
    @Nullable
    OtlpField nextField(OtlpField.MessageType type) throws IOException;

    void enterMessage() throws IOException;

    /** Skips a message of any depth. */
    void skipMessage() throws IOException;

    /** Reads an integer or an enum. The result of an unsigned 64-bit field has its bits. */
    long readInteger() throws IOException;

    boolean readBoolean() throws IOException;

    double readDouble() throws IOException;

    /** Appends a string field as a JSON string. */
    void copyString(JsonBuffer output) throws IOException;

    /** Appends a bytes field as a hexadecimal JSON string. */
    void copyBytes(JsonBuffer output) throws IOException;

    /** Appends a trace or span id as a hexadecimal JSON string. */
    void copyId(JsonBuffer output) throws IOException;
}
