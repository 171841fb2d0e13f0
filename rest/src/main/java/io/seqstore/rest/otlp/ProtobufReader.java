package io.seqstore.rest.otlp;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads binary protobuf. Strings are copied as UTF-8, without being decoded. */
final class ProtobufReader implements MessageReader {
    private final byte[] bytes;
    private final int offset;
    private final CodedInputStream input;
    private final int[] outerLimits = new int[MAX_DEPTH];
    private int depth;

    ProtobufReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.offset = offset;
        input = CodedInputStream.newInstance(bytes, offset, length);
    }

    @Override
    public @Nullable OtlpField nextField(OtlpField.MessageType type) throws IOException {
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            OtlpField field = type.findField(tag);
            if (field != null) {
                return field;
            }
            if (!input.skipField(tag)) {
                throw new IOException("unexpected end-group tag " + tag);
            }
        }
        if (depth > 0) {
            input.popLimit(outerLimits[--depth]);
        }
        return null;
    }

    @Override
    public void enterMessage() throws IOException {
        outerLimits[depth++] = input.pushLimit(input.readRawVarint32());
    }

    @Override
    public void skipMessage() throws IOException {
        input.skipRawBytes(input.readRawVarint32());
    }

    @Override
    public long readInteger() throws IOException {
        return switch (WireFormat.getTagWireType(input.getLastTag())) {
            case WireFormat.WIRETYPE_FIXED64 -> input.readFixed64();
            case WireFormat.WIRETYPE_FIXED32 -> Integer.toUnsignedLong(input.readFixed32());
            default -> input.readInt64();
        };
    }

    @Override
    public boolean readBoolean() throws IOException {
        return input.readBool();
    }

    @Override
    public double readDouble() throws IOException {
        return input.readDouble();
    }

    @Override
    public void copyString(JsonBuffer output) throws IOException {
        int length = input.readRawVarint32();
        output.appendString(bytes, skipBytes(length), length);
    }

    @Override
    public void copyBytes(JsonBuffer output) throws IOException {
        int length = input.readRawVarint32();
        output.appendHex(bytes, skipBytes(length), length);
    }

    @Override
    public void copyId(JsonBuffer output) throws IOException {
        copyBytes(output);
    }

    /** Returns the array position of the first skipped byte. */
    private int skipBytes(int length) throws IOException {
        int start = offset + input.getTotalBytesRead();
        input.skipRawBytes(length);
        return start;
    }
}
