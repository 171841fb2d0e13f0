package io.seqstore.node.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jcodings.exception.JCodingsException;
import org.jcodings.specific.UTF8Encoding;
import org.joni.Matcher;
import org.joni.Option;
import org.joni.Regex;
import org.joni.Region;
import org.joni.WarnCallback;
import org.joni.exception.JOniException;
import org.jspecify.annotations.Nullable;

/** A regular expression in the Oniguruma syntax of grok, whose matching fails with status 400 after a timeout. Thread-safe. */
public final class BoundedRegex {
    /** A repetition such as {@code .*} keeps a backtracking entry on the heap for each character. */
    public static final long SCRATCH_BYTES_PER_CHARACTER = 48;

    private static final Duration TIMEOUT = Duration.ofSeconds(1);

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

    List<String> listGroupNames() {
        return groups.stream().map(Group::name).toList();
    }

    /** Returns the captures of the first match in {@code text}, or null if there is none. */
    @Nullable
    List<Capture> findCaptures(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        Matcher matcher = regex.matcher(bytes, 0, bytes.length, TIMEOUT.toNanos());
        if (!findMatch(matcher, 0, bytes.length)) {
            return null;
        }
        Region region = matcher.getEagerRegion();
        List<Capture> captures = new ArrayList<>();
        for (Group group : groups) {
            int start = region.getBeg(group.number);
            if (start >= 0) {
                captures.add(
                        new Capture(group.name, new String(bytes, start, region.getEnd(group.number) - start, UTF_8)));
            }
        }
        return captures;
    }

    /** Splits {@code text} at its non-empty matches into at most {@code maxPartCount} parts. */
    List<String> splitText(String text, int maxPartCount) {
        byte[] bytes = text.getBytes(UTF_8);
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        List<String> parts = new ArrayList<>();
        int partStart = 0;
        for (int start = 0; start < bytes.length && parts.size() < maxPartCount - 1; ) {
            Matcher matcher = regex.matcherNoRegion(bytes, 0, bytes.length, getRemainingNanos(deadlineNanos));
            if (!findMatch(matcher, start, bytes.length) || matcher.getBegin() == bytes.length) {
                break;
            }
            start = matcher.getEnd();
            if (start > matcher.getBegin()) {
                parts.add(new String(bytes, partStart, matcher.getBegin() - partStart, UTF_8));
                partStart = start;
            } else {
                start += UTF8Encoding.INSTANCE.length(bytes, start, bytes.length);
            }
        }
        parts.add(new String(bytes, partStart, bytes.length - partStart, UTF_8));
        return parts;
    }

    /** Passes the text before each match, the match's groups by number, and finally the text after the last match. */
    public void forEachMatch(String text, Consumer<String> gapConsumer, Consumer<List<String>> groupsConsumer) {
        byte[] bytes = text.getBytes(UTF_8);
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        int gapStart = 0;
        for (int start = 0; start <= bytes.length; ) {
            Matcher matcher = regex.matcher(bytes, 0, bytes.length, getRemainingNanos(deadlineNanos));
            if (!findMatch(matcher, start, bytes.length)) {
                break;
            }
            Region region = matcher.getEagerRegion();
            gapConsumer.accept(decodeRange(bytes, gapStart, matcher.getBegin()));
            groupsConsumer.accept(IntStream.range(0, region.getNumRegs())
                    .mapToObj(number -> decodeRange(bytes, region.getBeg(number), region.getEnd(number)))
                    .toList());
            gapStart = matcher.getEnd();
            start = gapStart;
            if (start == matcher.getBegin()) {
                start += start == bytes.length ? 1 : UTF8Encoding.INSTANCE.length(bytes, start, bytes.length);
            }
        }
        gapConsumer.accept(decodeRange(bytes, gapStart, bytes.length));
    }

    private static String decodeRange(byte[] bytes, int start, int end) {
        return start < 0 || end < start ? "" : new String(bytes, start, end - start, UTF_8);
    }

    private static long getRemainingNanos(long deadlineNanos) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
            throw createTimeoutError();
        }
        return remainingNanos;
    }

    private static boolean findMatch(Matcher matcher, int start, int end) {
        int result = matcher.search(start, end, Option.DEFAULT);
        if (result == Matcher.INTERRUPTED) {
            throw createTimeoutError();
        }
        return result != Matcher.FAILED;
    }

    private static StoreException createTimeoutError() {
        return StoreException.ofIllegalArgument("a pattern was interrupted after " + TIMEOUT.toMillis() + " ms");
    }
}
