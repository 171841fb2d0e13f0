package io.seqstore.rest.document;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a bulk action line by comparing it with recently parsed lines of the same body. A line matches if it is
 * identical, or differs only in an id of unescaped ASCII. Not thread-safe.
 */
final class ActionLineCache {
    private static final int CAPACITY = 16;
    private static final int MAX_OLDER_LINE_COUNT = 1000;

    private final byte[] body;
    private final int bodyEnd;
    private final List<ParsedLine> lines = new ArrayList<>();

    /** The lines without a variable id that have left {@link #lines}, as in a bulk for hundreds of indices. */
    private final Map<ByteBuffer, WriteHeader> olderHeaders = new HashMap<>();

    private int matchEnd;

    /** The line spans {@code start} to {@code end}, line feed included. Without a variable id, all later positions are equal. */
    private record ParsedLine(WriteHeader header, int start, int idStart, int idEnd, int end) {}

    ActionLineCache(byte[] body, int bodyEnd) {
        this.body = body;
        this.bodyEnd = bodyEnd;
    }

    /**
     * @param end the position after the line feed
     * @param idStart the position after the opening quote of the id, or -1
     */
    void addLine(WriteHeader header, int start, int idStart, int end) {

        if (lines.size() == CAPACITY) {
            ParsedLine oldest = lines.removeLast();
            if (oldest.idStart == oldest.end && olderHeaders.size() < MAX_OLDER_LINE_COUNT) {
                olderHeaders.put(ByteBuffer.wrap(body, oldest.start, oldest.end - oldest.start), oldest.header);
            }
        }
        int idEnd = idStart < 0 ? -1 : skipPlainCharacters(idStart);
        boolean hasPlainId = idEnd >= 0
                && decodeId(idStart, idEnd - idStart).equals(header.item().id());
        lines.addFirst(
                hasPlainId
                        ? new ParsedLine(header, start, idStart, idEnd, end)
                        : new ParsedLine(header, start, end, end, end));
    }

    /** Returns the header of the line at {@code start}, or null. After a match, {@link #getMatchEnd} is the next line's start. */
    @Nullable
    WriteHeader matchLine(int start) {
        for (int i = 0; i < lines.size(); i++) {
            ParsedLine line = lines.get(i);
            if (!matchRange(start, line.start, line.idStart)) {
                continue;
            }
            if (line.idStart == line.end) {
                return line.header;
            }
            int idStart = matchEnd;
            int idLength = skipPlainCharacters(idStart) - idStart;
            if (idLength > 0
                    && idLength <= WriteHeader.MAX_ID_BYTES
                    && matchRange(idStart + idLength, line.idEnd, line.end)) {
                return line.header.withId(decodeId(idStart, idLength));
            }
        }
        return olderHeaders.isEmpty() ? null : matchOlderLine(start);
    }

    private @Nullable WriteHeader matchOlderLine(int start) {
        matchEnd = start;
        while (matchEnd < bodyEnd && body[matchEnd] != '\n') {
            matchEnd++;
        }
        return matchEnd == bodyEnd ? null : olderHeaders.get(ByteBuffer.wrap(body, start, ++matchEnd - start));
    }

    int getMatchEnd() {
        return matchEnd;
    }

    private boolean matchRange(int position, int expectedStart, int expectedEnd) {
        matchEnd = position + (expectedEnd - expectedStart);
        return matchEnd <= bodyEnd && Arrays.equals(body, position, matchEnd, body, expectedStart, expectedEnd);
    }

    private String decodeId(int start, int length) {
        return new String(body, start, length, StandardCharsets.ISO_8859_1);
    }

    private int skipPlainCharacters(int position) {
        while (position < bodyEnd && body[position] >= ' ' && body[position] != '"' && body[position] != '\\') {
            position++;
        }
        return position;
    }
}
