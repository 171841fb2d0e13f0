package io.seqstore.search.mapping;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.seqstore.common.Cancellation;
import io.seqstore.search.json.JsonFields;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression for analysis. RE2 finds one match in linear time, and a scan for all matches stops after a fixed
 * number of reads per character. A timeout would give different terms on different copies.
 */
public final class LinearPattern {
    private static final int MAX_LENGTH = 1000;
    private static final int MAX_PROGRAM_SIZE = 1000;
    private static final long MAX_EXPANDED_LENGTH = 1_000_000;

    /** Bounds the heap of compiling to some megabytes. The compiler simplifies, so an estimate can be many times the program. */
    private static final int MAX_ESTIMATED_PROGRAM_SIZE = 50_000;

    private static final int MAX_READS_PER_CHARACTER = 64;
    private static final Pattern GROUP_REPETITION = Pattern.compile("\\)\\{(?:\\d*,)?(\\d{1,9}),?\\}");

    /** Receives the end of a replaced match in the input and in the output. */
    interface ReplacementListener {
        void recordReplacement(int inputEnd, int outputEnd);
    }

    private final Pattern pattern;

    private LinearPattern(Pattern pattern) {
        this.pattern = pattern;
    }

    public static LinearPattern parse(String expression, JsonFields parameters) {
        int flags = 0;
        for (String flag : parameters.getString("flags", "").split("\\|", -1)) {
            flags |= switch (flag) {
                case "" -> 0;
                case "CASE_INSENSITIVE" -> Pattern.CASE_INSENSITIVE;
                case "MULTILINE" -> Pattern.MULTILINE;
                case "DOTALL" -> Pattern.DOTALL;
                default -> throw new IllegalArgumentException("flag [" + flag + "] is not supported");
            };
        }
        // Release 0.4.0 refuses a pattern above this length, and must be able to open each mapping.
        double expandedLength = expression.length() * 100.0;
        for (Matcher repetition = GROUP_REPETITION.matcher(expression); repetition.find(); ) {
            expandedLength *= Math.max(1, Integer.parseInt(repetition.group(1)));
        }
        try {
            if (expression.length() <= MAX_LENGTH
                    && expandedLength <= MAX_EXPANDED_LENGTH
                    && ProgramSizeEstimator.estimateProgramSize(expression) <= MAX_ESTIMATED_PROGRAM_SIZE) {
                Pattern pattern = Pattern.compile(expression, flags);
                if (pattern.programSize() <= MAX_PROGRAM_SIZE) {
                    return new LinearPattern(pattern);
                }
            }
        } catch (PatternSyntaxException e) {
            throw new IllegalArgumentException(
                    "pattern [" + expression + "] is not valid RE2 syntax: " + e.getDescription(), e);
        }
        throw new IllegalArgumentException("pattern [" + expression + "] is too long, or has too many repetitions");
    }

    void requireGroup(int group) {
        if (group > pattern.groupCount()) {
            throw new IllegalArgumentException("pattern [" + pattern + "] has no group " + group);
        }
    }

    /** Returns {@code replacement} if it refers to existing groups only, each as {@code $} and one digit. */
    String validateReplacement(String replacement) {
        for (int offset = 0; offset < replacement.length(); offset++) {
            char character = replacement.charAt(offset);
            if (character == '\\' || character == '$') {
                offset++;
                if (offset == replacement.length()
                        || (character == '$' && Character.digit(replacement.charAt(offset), 10) < 0)) {
                    throw new IllegalArgumentException("replacement [" + replacement
                            + "] must have a digit after [$], and a character after [\\]");
                }
                requireGroup(character == '$' ? Character.digit(replacement.charAt(offset), 10) : 0);
            }
        }
        return replacement;
    }

    /** Leaves the rest of {@code text} unchanged once the output is about four times as long as the input. */
    String replaceMatches(String text, String replacement, boolean replacesAll, ReplacementListener listener) {
        StringBuilder output = new StringBuilder();
        Scan scan = startScan(text);
        int copiedOffset = 0;
        long maxLength = 4L * text.length() + 256;
        while (output.length() <= maxLength && scan.findNext()) {
            output.append(text, copiedOffset, scan.getStart(0));
            for (int offset = 0; offset < replacement.length() && output.length() <= maxLength; offset++) {
                char character = replacement.charAt(offset);
                if (character == '$') {
                    int group = Character.digit(replacement.charAt(++offset), 10);
                    output.append(text, Math.max(0, scan.getStart(group)), Math.max(0, scan.getEnd(group)));
                } else {
                    output.append(character == '\\' ? replacement.charAt(++offset) : character);
                }
            }
            copiedOffset = scan.getEnd(0);
            listener.recordReplacement(copiedOffset, output.length());
            if (!replacesAll) {
                break;
            }
        }
        scan.reportWork();
        return output.append(text, copiedOffset, text.length()).toString();
    }

    public String removeMatches(String text) {
        return replaceMatches(text, "", /* replacesAll= */ true, (_, _) -> {});
    }

    Scan startScan(String text) {
        return new Scan(pattern, text);
    }

    /** The matches in one text. It is also the matcher's input, in order to count the reads and to report its work. */
    static final class Scan implements CharSequence {
        /** A step is one instruction on one character. Each read takes at most one per instruction of the program. */
        private static final int STEPS_PER_REPORT = 1 << 16;

        /** A longer time includes a pause of the thread. */
        private static final long MAX_NANOS_PER_STEP = 32;

        private final @Nullable AnalysisBudget budget = AnalysisBudget.findCurrent();
        private final int programSize;
        private final String text;
        private final Matcher matcher;
        private long remainingReads;
        private int unreportedStepCount;
        private int maxReadIndex = -1;
        private int reportedIndex = -1;
        private long reportNanos = budget == null ? 0 : System.nanoTime();

        private Scan(Pattern pattern, String text) {
            this.text = text;
            programSize = pattern.programSize();
            remainingReads = MAX_READS_PER_CHARACTER * (text.length() + 256L);
            matcher = pattern.matcher(this);
        }

        boolean findNext() {
            if (remainingReads > 0 && matcher.find()) {
                return true;
            }
            reportWork();
            return false;
        }

        /** Throws if the search or the indexing task must stop. */
        private void reportWork() {
            int stepCount = unreportedStepCount;
            unreportedStepCount = 0;
            Cancellation.recordWork(stepCount);
            if (budget != null) {
                long nowNanos = System.nanoTime();
                budget.recordMatching(
                        Math.min(nowNanos - reportNanos, MAX_NANOS_PER_STEP * stepCount), maxReadIndex - reportedIndex);
                reportNanos = nowNanos;
                reportedIndex = maxReadIndex;
            }
        }

        /** Returns -1 for a group that is not part of the match. */
        int getStart(int group) {
            return matcher.start(group);
        }

        int getEnd(int group) {
            return matcher.end(group);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public char charAt(int index) {
            remainingReads--;
            maxReadIndex = Math.max(maxReadIndex, index);
            unreportedStepCount += programSize;
            if (unreportedStepCount >= STEPS_PER_REPORT) {
                reportWork();
            }
            return text.charAt(index);
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
