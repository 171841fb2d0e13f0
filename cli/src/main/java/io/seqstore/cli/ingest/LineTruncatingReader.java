package io.seqstore.cli.ingest;

import java.io.IOException;
import java.io.Reader;

/**
 * Drops the characters of each line past {@code maxLineLength}, which bounds the memory for reading a line. A run of NUL
 * characters, which a crash or a truncation leaves in a log file, becomes one, so that the line after it fits.
 */
final class LineTruncatingReader extends Reader {
    private final Reader input;
    private final int maxLineLength;
    private long lineLength;
    private boolean followsNul;

    LineTruncatingReader(Reader input, int maxLineLength) {
        this.input = input;
        this.maxLineLength = maxLineLength;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int endIndex = offset;
        while (endIndex == offset && length > 0) {
            int readCount = input.read(buffer, offset, length);
            if (readCount < 0) {
                return readCount;
            }
            for (int index = offset; index < offset + readCount; index++) {
                char character = buffer[index];
                if (character == 0 && followsNul) {
                    continue;
                }
                followsNul = character == 0;
                lineLength = character == '\n' || character == '\r' ? 0 : lineLength + 1;
                if (lineLength <= maxLineLength) {
                    buffer[endIndex++] = character;
                }
            }
        }
        return endIndex - offset;
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
