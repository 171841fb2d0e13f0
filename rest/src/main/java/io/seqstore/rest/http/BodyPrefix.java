package io.seqstore.rest.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Collects the first chunks of a body, outside the budget, until its first line can be decoded. That line identifies client and tenant. */
final class BodyPrefix {
    private static final int MAX_ENCODED_BYTES = 16 * 1024;

    private final ContentEncoding encoding;

    /** The garbage collector frees it. */
    private ByteBuf bytes = Unpooled.EMPTY_BUFFER;

    /** Doubles, so that tiny chunks cause few attempts. */
    private int nextAttemptBytes = 1;

    BodyPrefix(ContentEncoding encoding) {
        this.encoding = encoding;
    }

    ByteBuf getBytes() {
        return bytes;
    }

    /** Consumes {@code chunk}. Returns the decoded start of the body as ISO-8859-1, or null if it needs another chunk. */
    @Nullable
    String appendChunk(ByteBuf chunk, boolean isLast) {
        int length = bytes.readableBytes() + chunk.readableBytes();
        if (length > bytes.capacity()) {
            bytes = Unpooled.wrappedBuffer(new byte[Math.max(length, 2 * bytes.capacity())])
                    .clear()
                    .writeBytes(bytes);
        }
        if (chunk.isReadable()) {
            bytes.writeBytes(chunk);
        }
        boolean isFinal = isLast || length >= MAX_ENCODED_BYTES;
        if (length < nextAttemptBytes && !isFinal) {
            return null;
        }
        nextAttemptBytes = 2 * length;
        StringBuilder text = new StringBuilder();
        return tryDecodeLine(text) || isFinal ? text.toString() : null;
    }

    /** Skips empty lines. Returns false if the input ends first. */
    private boolean tryDecodeLine(StringBuilder text) {
        boolean isComplete = false;
        try (InputStream input = encoding.openStream(bytes)) {
            for (int count = 1, next; !isComplete && (next = input.read()) >= 0; count++) {
                if (next != '\n') {
                    text.append((char) next);
                }
                isComplete = (next == '\n' && !text.isEmpty()) || count == FairWorkers.MAX_SCANNED_BYTES;
            }
        } catch (IOException _) {
            // The input is truncated, or its decompression will report the error.
        }
        return isComplete;
    }
}
