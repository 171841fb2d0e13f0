package io.seqstore.rest.document;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a bulk action line by comparing it with recently parsed lines of the same body. A line matches if it is
 * identical, or differs only in an id of unescaped ASCII. Not thread-safe.
 */
final class ActionLineCache {
    private static final int CAPACITY = 16;

    private final byte[] body;
    private final int bodyEnd;
    private final List<ParsedLine> lines = new ArrayList<>();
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
            lines.removeLast();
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
        return null;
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
