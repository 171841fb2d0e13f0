package io.seqstore.client.generator;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The lines of a mapped NDJSON file, which repeat after the last one. It skips a byte order mark and blank lines. */
public final class DocumentFile implements DocumentSource {
    private static final byte[] UTF8_BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private final MemorySegment content;

    /** The start and end offset of each document, in turn. */
    private final long[] bounds;

    public DocumentFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
        }
        bounds = findBounds(file);
        if (bounds.length == 0) {
            throw new IllegalArgumentException("file " + file + " has no documents");
        }
    }

    public int getDocumentCount() {
        return bounds.length / 2;
    }

    @Override
    public void appendDocument(TextBuffer output, long documentNumber) {
        int index = 2 * (int) (documentNumber % getDocumentCount());
        output.appendBytes(content.asSlice(bounds[index], bounds[index + 1] - bounds[index])
                .toArray(JAVA_BYTE));
    }

    private long[] findBounds(Path file) {
        LongStream.Builder offsets = LongStream.builder();
        long size = content.byteSize();
        byte[] prefix =
                content.asSlice(0, Math.min(size, UTF8_BYTE_ORDER_MARK.length)).toArray(JAVA_BYTE);
        long offset = Arrays.equals(prefix, UTF8_BYTE_ORDER_MARK) ? prefix.length : 0;
        for (long lineNumber = 1; offset < size; lineNumber++, offset++) {
            long start = offset;
            while (offset < size && content.get(JAVA_BYTE, offset) != '\n') {
                offset++;
            }
            long end = offset;
            while (start < end && isWhitespace(start)) {
                start++;
            }
            while (start < end && isWhitespace(end - 1)) {
                end--;
            }
            if (start < end) {
                if (content.get(JAVA_BYTE, start) != '{' || content.get(JAVA_BYTE, end - 1) != '}') {
                    throw new IllegalArgumentException(
                            "line " + lineNumber + " of " + file + " is not a JSON object in uncompressed UTF-8");
                }
                offsets.add(start).add(end);
            }
        }
        return offsets.build().toArray();
    }

    private boolean isWhitespace(long offset) {
        byte value = content.get(JAVA_BYTE, offset);
        return value == ' ' || value == '\t' || value == '\r';
    }
}
