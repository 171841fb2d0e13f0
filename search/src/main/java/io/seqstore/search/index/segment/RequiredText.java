package io.seqstore.search.index.segment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.search.index.format.ShapeMatcher;
import io.seqstore.search.index.format.TermBytes;
import io.seqstore.search.index.format.TermCursor;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.apache.lucene.util.automaton.Operations;
import org.jspecify.annotations.Nullable;

/**
 * ASCII text that every match of a pattern or term contains, in either case. Searching for it takes a fraction of the time of an
 * automaton or a tokenizer. Thread-safe.
 */
final class RequiredText {
    private static final int MAX_LENGTH = 24;
    private static final int MIN_WORD_LENGTH = 2;

    /** Larger automata are not analyzed. In UTF-8, each character after a wildcard takes about 20 states. */
    private static final int MAX_STATE_COUNT = 2048;

    private static final int ASCII_COUNT = 128;

    /** Setting this bit makes a letter lowercase. It also equates some other characters, which only adds candidates. */
    private static final int CASE_BIT = 0x20;

    private static final Pattern WORD = Pattern.compile("[a-z0-9]+");

    private final String text;
    private final byte[] folded;
    private final long firstBytes;
    private final long lastBytes;
    private final @Nullable RequiredText longestWord;
    private @Nullable ShapeMatcher shapeMatcher;

    private RequiredText(String text) {
        this.text = text.toLowerCase(Locale.ROOT);
        folded = text.getBytes(ISO_8859_1);
        for (int index = 0; index < folded.length; index++) {
            folded[index] |= CASE_BIT;
        }
        firstBytes = folded[0] * Words.LOW_BITS;
        lastBytes = folded[folded.length - 1] * Words.LOW_BITS;
        String word = WORD.matcher(this.text)
                .results()
                .map(MatchResult::group)
                .max(Comparator.comparingInt(String::length))
                .orElse("");
        longestWord = word.length() < MIN_WORD_LENGTH ? null : word.equals(this.text) ? this : new RequiredText(word);
    }

    /** Returns null if {@code term} does not start with ASCII. */
    static @Nullable RequiredText ofTerm(BytesRef term) {
        int length = 0;
        while (length < Math.min(term.length, MAX_LENGTH) && term.bytes[term.offset + length] >= 0) {
            length++;
        }
        return length == 0 ? null : new RequiredText(new String(term.bytes, term.offset, length, ISO_8859_1));
    }

    /** Returns the longest part of a shortest match that all matches contain, or null. */
    static @Nullable RequiredText ofPattern(ByteRunAutomaton pattern) {
        String match = pattern.getSize() > MAX_STATE_COUNT ? "" : findShortestMatch(pattern);
        String longest = "";
        // Each part of a required text is required, so the window only has to grow or slide.
        for (int start = 0; start + longest.length() < match.length() && longest.length() < MAX_LENGTH; ) {
            String candidate = match.substring(start, start + longest.length() + 1);
            if (candidate.chars().allMatch(character -> character < ASCII_COUNT) && isRequired(pattern, candidate)) {
                longest = candidate;
            } else {
                start++;
            }
        }
        return longest.isEmpty() ? null : new RequiredText(longest);
    }

    /** The caller must not modify the result. */
    byte[] getFoldedBytes() {
        return folded;
    }

    /** Returns the letters of the text in lowercase, for {@link TermCursor#requireLetters}. */
    int getLetters() {
        return TermCursor.collectLetters(text.getBytes(ISO_8859_1), 0, text.length());
    }

    /** Returns the longest run of letters and digits, or null if that is too short to be selective. */
    @Nullable
    RequiredText findLongestWord() {
        return longestWord;
    }

    /** Returns the matcher of the tokens that contain the text. */
    synchronized ShapeMatcher getShapeMatcher() {
        if (shapeMatcher == null) {
            Automaton any = Automata.makeAnyBinary();
            Automaton containers = Operations.concatenate(List.of(any, Automata.makeBinary(new BytesRef(text)), any));
            shapeMatcher = new ShapeMatcher(new ByteRunAutomaton(
                    Operations.determinize(containers, Operations.DEFAULT_DETERMINIZE_WORK_LIMIT), true));
        }
        return shapeMatcher;
    }

    /**
     * Removes the values that cannot have a match.
     *
     * @param isAnalyzed whether matches are lowercased tokens. The Kelvin sign then becomes a k, and a dotted capital I an i.
     */
    void filterValues(ValueList values, boolean isAnalyzed) {
        boolean keepsUnicode = isAnalyzed && (text.contains("k") || text.contains("i"));
        int keptCount = 0;
        for (int index = 0; index < values.count; index++) {
            int start = values.bounds[2 * index];
            int end = values.bounds[2 * index + 1];
            if (occursIn(values.bytes, start, end) || (keepsUnicode && !isAscii(values.bytes, start, end))) {
                values.moveValue(index, keptCount++);
            }
        }
        values.count = keptCount;
    }

    /** The array has 8 readable bytes after {@code end}. It tests the first and the last byte of 8 positions at a time. */
    boolean occursIn(byte[] bytes, int start, int end) {
        int lastStart = end - folded.length;
        for (int position = start; position <= lastStart; position += Long.BYTES) {
            long difference = (loadFolded(bytes, position) ^ firstBytes)
                    | (loadFolded(bytes, position + folded.length - 1) ^ lastBytes);
            long marks = (difference - Words.LOW_BITS) & ~difference & Words.HIGH_BITS;
            for (; marks != 0; marks &= marks - 1) {
                int candidate = position + Words.findFirstMark(marks);
                if (candidate <= lastStart && startsAt(bytes, candidate)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static long loadFolded(byte[] bytes, int offset) {
        return LittleEndian.getLong(bytes, offset) | CASE_BIT * Words.LOW_BITS;
    }

    private boolean startsAt(byte[] bytes, int offset) {
        for (int index = 0; index < folded.length; index++) {
            if ((bytes[offset + index] | CASE_BIT) != folded[index]) {
                return false;
            }
        }
        return true;
    }

    private static boolean isAscii(byte[] bytes, int start, int end) {
        long union = 0;
        for (int position = start; position < end; position += Long.BYTES) {
            union |= TermBytes.loadWord(bytes, position, end - position);
        }
        return (union & Words.HIGH_BITS) == 0;
    }

    /** Returns the bytes as Latin-1, with ASCII in lowercase. It is empty if nothing matches. */
    private static String findShortestMatch(ByteRunAutomaton pattern) {
        @Nullable String[] paths = new String[pattern.getSize()];
        paths[0] = "";
        IntArrayList states = IntArrayList.from(0);
        for (int index = 0; index < states.size(); index++) {
            int state = states.get(index);
            String path = Objects.requireNonNull(paths[state]);
            if (pattern.isAccept(state)) {
                return path;
            }
            for (int input : pattern.getCharIntervals()) {
                int successor = input < 1 << Byte.SIZE ? pattern.step(state, input) : -1;
                if (successor >= 0 && paths[successor] == null) {
                    paths[successor] = path + toLowercase(input);
                    states.add(successor);
                }
            }
        }
        return "";
    }

    /** Searches the pairs of a state and a matched prefix of {@code candidate} for a match that lacks it. */
    private static boolean isRequired(ByteRunAutomaton pattern, String candidate) {
        int length = candidate.length();
        int[][] nextLengths = new int[length][1 << Byte.SIZE];
        for (int matched = 0, fallback = 0; matched < length; matched++) {
            char character = candidate.charAt(matched);
            nextLengths[matched] = nextLengths[fallback].clone();
            fallback = nextLengths[matched][character];
            nextLengths[matched][character] = matched + 1;
        }
        int[] inputs = listDistinctInputs(pattern, candidate);
        BitSet reached = new BitSet();
        reached.set(0);
        IntArrayList pending = IntArrayList.from(0);
        while (!pending.isEmpty()) {
            int pair = pending.removeLast();
            if (pattern.isAccept(pair / length)) {
                return false;
            }
            for (int input : inputs) {
                int state = pattern.step(pair / length, input);
                int matched = nextLengths[pair % length][toLowercase(input)];
                if (state >= 0 && matched < length && !reached.get(state * length + matched)) {
                    reached.set(state * length + matched);
                    pending.add(state * length + matched);
                }
            }
        }
        return true;
    }

    /** Omits the bytes that act as an earlier one does, in both the automaton and the search for {@code candidate}. */
    private static int[] listDistinctInputs(ByteRunAutomaton pattern, String candidate) {
        int[] intervalStarts = pattern.getCharIntervals();
        IntArrayList inputs = new IntArrayList();
        boolean hasOtherByte = false;
        for (int input = 0; input < 1 << Byte.SIZE; input++) {
            hasOtherByte &= Arrays.binarySearch(intervalStarts, input) < 0;
            boolean isOther = candidate.indexOf(toLowercase(input)) < 0;
            if (!isOther || !hasOtherByte) {
                inputs.add(input);
            }
            hasOtherByte |= isOther;
        }
        return inputs.toArray();
    }

    private static char toLowercase(int input) {
        return (char) (input >= 'A' && input <= 'Z' ? input | CASE_BIT : input);
    }
}
