package io.seqstore.node.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jcodings.exception.JCodingsException;
import org.jcodings.specific.UTF8Encoding;
import org.joni.Matcher;
import org.joni.Option;
import org.joni.Regex;
import org.joni.Region;
import org.joni.WarnCallback;
import org.joni.exception.JOniException;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression in the Oniguruma syntax of grok. Matching fails with status 400 at a limit on its CPU time or its backtracking
 * stack. Thread-safe.
 *
 * <p>A {@code scratchReserver} receives the total heap that the call needs, before each growth, on the calling thread.
 */
public final class BoundedRegex {
    /** The size of a backtracking entry. A repetition such as {@code .*} keeps one for each character. */
    static final long SCRATCH_BYTES_PER_CHARACTER = 48;

    private static final long MAX_ENTRIES_PER_CHARACTER = 16;
    private static final long EXTRA_ENTRY_COUNT = 1 << 18;
    private static final long MAX_CAPACITY = 1 << 30;
    private static final Duration CPU_LIMIT = Duration.ofSeconds(1);

    /** An ordinary match ends within it, and so reads no CPU clock. */
    private static final Duration UNMEASURED_TIMEOUT = Duration.ofMillis(50);

    /** Appends what replaces a match. It can run again for the same match, and on another thread. */
    public interface Replacement {
        /** @param groups returns the text of a group by its number, which is empty if the group took no part */
        void appendTo(StringBuilder output, IntFunction<String> groups);
    }

    /** A named group that took part in a match. */
    record Capture(String name, String text) {}

    private record Group(String name, int number) {}

    private final Regex regex;
    private final List<Group> groups = new ArrayList<>();

    public BoundedRegex(String expression) {
        byte[] bytes = expression.getBytes(UTF_8);
        try {
            regex = new Regex(bytes, 0, bytes.length, Option.DEFAULT, UTF8Encoding.INSTANCE, WarnCallback.NONE);
        } catch (JOniException | JCodingsException e) {
            throw StoreException.ofIllegalArgument("invalid regular expression: " + e.getMessage());
        } catch (StackOverflowError _) {
            throw StoreException.ofIllegalArgument("invalid regular expression: its groups are nested too deeply");
        }
        regex.namedBackrefIterator().forEachRemaining(entry -> {
            String name = new String(entry.name, entry.nameP, entry.nameEnd - entry.nameP, UTF_8);
            Arrays.stream(entry.getBackRefs()).forEach(number -> groups.add(new Group(name, number)));
        });
        groups.sort(Comparator.comparingInt(Group::number));
    }

    /** Returns the step listener that gives all matches on one value the same limit on CPU time. */
    static Runnable createCpuCheck() {
        CpuBudget budget = new CpuBudget(CPU_LIMIT);
        return () -> {
            if (budget.isExhausted()) {
                throw createCpuError();
            }
        };
    }

    private static StoreException createCpuError() {
        return StoreException.ofIllegalArgument(
                "a pattern was interrupted after " + CPU_LIMIT.toMillis() + " ms of CPU time");
    }

    List<String> listGroupNames() {
        return groups.stream().map(Group::name).toList();
    }

    /** Returns the highest number of a group. */
    public int getGroupCount() {
        return regex.numberOfCaptures();
    }

    /** Returns the captures of the first match in {@code text}, or null if there is none. */
    @Nullable
    List<Capture> findCaptures(String text, LongConsumer scratchReserver) {
        byte[] bytes = text.getBytes(UTF_8);
        Region region = runAttempts(text, scratchReserver, attempt -> {
                    Matcher matcher = regex.matcher(bytes);
                    return attempt.findMatch(matcher, 0, bytes.length)
                            ? Optional.of(matcher.getEagerRegion())
                            : Optional.<Region>empty();
                })
                .orElse(null);
        if (region == null) {
            return null;
        }
        // Groups can overlap, so each can be as long as the text.
        long capturedBytes = 0;
        for (Group group : groups) {
            capturedBytes += Math.max(0, region.getEnd(group.number) - region.getBeg(group.number));
        }
        scratchReserver.accept(bytes.length + Character.BYTES * capturedBytes);
        List<Capture> captures = new ArrayList<>();
        for (Group group : groups) {
            int start = region.getBeg(group.number);
            if (start >= 0) {
                captures.add(new Capture(group.name, decodeRange(bytes, start, region.getEnd(group.number))));
            }
        }
        return captures;
    }

    /** Splits {@code text} at each match but an empty one at its start, into at most {@code limit} parts if that is positive. */
    List<String> splitText(String text, int limit, LongConsumer scratchReserver) {
        byte[] bytes = text.getBytes(UTF_8);
        return runAttempts(text, scratchReserver, attempt -> {
            List<String> parts = new ArrayList<>();
            int partStart = 0;
            for (int start = 0; start <= bytes.length && parts.size() + 1 != limit; ) {
                Matcher matcher = regex.matcherNoRegion(bytes);
                if (!attempt.findMatch(matcher, start, bytes.length)) {
                    break;
                }
                if (matcher.getEnd() > 0) {
                    parts.add(decodeRange(bytes, partStart, matcher.getBegin()));
                    partStart = matcher.getEnd();
                }
                start = computeNextStart(matcher, bytes);
            }
            parts.add(decodeRange(bytes, partStart, bytes.length));
            return parts;
        });
    }

    /** The search after an empty match starts one character later. */
    private static int computeNextStart(Matcher matcher, byte[] bytes) {
        int end = matcher.getEnd();
        if (end != matcher.getBegin()) {
            return end;
        }
        return end + (end == bytes.length ? 1 : UTF8Encoding.INSTANCE.length(bytes, end, bytes.length));
    }

    /** {@code replacement} must bound the length of the output. */
    public String replaceMatches(String text, Replacement replacement, LongConsumer scratchReserver) {
        byte[] bytes = text.getBytes(UTF_8);
        return runAttempts(text, scratchReserver, attempt -> {
            StringBuilder output = new StringBuilder();
            int gapStart = 0;
            for (int start = 0; start <= bytes.length; ) {
                Matcher matcher = regex.matcher(bytes);
                if (!attempt.findMatch(matcher, start, bytes.length)) {
                    break;
                }
                Region region = matcher.getEagerRegion();
                output.append(decodeRange(bytes, gapStart, matcher.getBegin()));
                replacement.appendTo(
                        output, number -> decodeRange(bytes, region.getBeg(number), region.getEnd(number)));
                gapStart = matcher.getEnd();
                start = computeNextStart(matcher, bytes);
            }
            return output.append(decodeRange(bytes, gapStart, bytes.length)).toString();
        });
    }

    private static String decodeRange(byte[] bytes, int start, int end) {
        return start < 0 || end < start ? "" : new String(bytes, start, end - start, UTF_8);
    }

    /**
     * Joni stops only at an elapsed time or at the end of its stack, and cannot resume. So {@code matching} starts again with more of
     * either, until one attempt has reached a limit by itself. The outcome thus depends on neither pauses nor load.
     */
    private static <T> T runAttempts(String text, LongConsumer scratchReserver, Function<Attempt, T> matching) {
        scratchReserver.accept(SCRATCH_BYTES_PER_CHARACTER * text.length());
        int capacity = BacktrackingStack.MIN_CAPACITY;
        long timeoutNanos = UNMEASURED_TIMEOUT.toNanos();
        while (true) {
            try {
                return timeoutNanos == UNMEASURED_TIMEOUT.toNanos()
                        ? matching.apply(new Attempt(capacity, timeoutNanos))
                        : runMeasuredAttempt(matching, capacity, timeoutNanos);
            } catch (AttemptTimeoutException _) {
                timeoutNanos = Math.max(2 * timeoutNanos, CPU_LIMIT.toNanos() * 5 / 4);
            } catch (ArrayStoreException _) {
                capacity = computeNextCapacity(capacity, text.length());
                scratchReserver.accept(SCRATCH_BYTES_PER_CHARACTER * capacity);
            }
        }
    }

    private static <T> T runMeasuredAttempt(Function<Attempt, T> matching, int capacity, long timeoutNanos) {
        return CpuBudget.callOnPlatformThread(() -> {
            Attempt attempt = new Attempt(capacity, timeoutNanos);
            long startCpuNanos = CpuBudget.readCpuNanos();
            try {
                return matching.apply(attempt);
            } catch (AttemptTimeoutException timeout) {
                throw CpuBudget.readCpuNanos() - startCpuNanos < CPU_LIMIT.toNanos() ? timeout : createCpuError();
            }
        });
    }

    /** One entry per character is the usual need of a long text, so the capacity does not skip that step. */
    private static int computeNextCapacity(int capacity, int textLength) {
        long usualCapacity = (long) textLength + BacktrackingStack.MIN_CAPACITY;
        long maxCapacity = Math.min(MAX_ENTRIES_PER_CHARACTER * textLength + EXTRA_ENTRY_COUNT, MAX_CAPACITY);
        if (capacity >= maxCapacity) {
            throw StoreException.ofIllegalArgument("a pattern needs more than " + maxCapacity
                    + " backtracking entries for a value of " + textLength + " characters");
        }
        return (int) Math.min(
                maxCapacity, capacity < usualCapacity ? Math.min(16L * capacity, usualCapacity) : 2L * capacity);
    }

    /** The searches of one call, with a shared stack and deadline. It belongs to the thread that creates it. */
    private static final class Attempt {
        private final MatchWatchdog watchdog = MatchWatchdog.getForCurrentThread();
        private final BacktrackingStack stack;
        private final long deadlineNanos;

        Attempt(int capacity, long timeoutNanos) {
            stack = BacktrackingStack.acquireStack(capacity);
            deadlineNanos = System.nanoTime() + timeoutNanos;
        }

        boolean findMatch(Matcher matcher, int start, int end) {
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (remainingNanos <= 0) {
                throw new AttemptTimeoutException();
            }
            matcher.setTimeout(remainingNanos);
            stack.attachTo(matcher);
            watchdog.startWatching(matcher, deadlineNanos);
            try {
                int result = matcher.search(start, end, Option.DEFAULT);
                if (result == Matcher.INTERRUPTED) {
                    throw new AttemptTimeoutException();
                }
                return result != Matcher.FAILED;
            } finally {
                watchdog.stopWatching();
            }
        }
    }

    private static final class AttemptTimeoutException extends RuntimeException {
        AttemptTimeoutException() {
            super(null, null, false, false);
        }
    }
}
