package io.seqstore.common;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Where one request spent its time, as named spans. Spans may overlap. Thread-safe. */
public final class RequestTrace {
    private record Span(String name, long durationNanos, String description) {}

    private final long startNanos = System.nanoTime();
    private final List<Span> spans = new ArrayList<>();

    public long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    public void recordSpan(String name, long durationNanos) {
        recordSpan(name, durationNanos, "");
    }

    /** Of several spans with the same {@code name}, only the longest is kept. */
    public synchronized void recordSpan(String name, long durationNanos, String description) {
        Span span = new Span(name, Math.max(0, durationNanos), description);
        for (int index = 0; index < spans.size(); index++) {
            if (spans.get(index).name.equals(name)) {
                if (span.durationNanos >= spans.get(index).durationNanos) {
                    spans.set(index, span);
                }
                return;
            }
        }
        spans.add(span);
    }

    /** Returns 0 if no span has {@code name}. */
    public synchronized long getSpanNanos(String name) {
        for (Span span : spans) {
            if (span.name.equals(name)) {
                return span.durationNanos;
            }
        }
        return 0;
    }

    /** Returns the time so far and the spans in the syntax of the HTTP header {@code Server-Timing}, in milliseconds. */
    public synchronized String formatSpans() {
        StringBuilder text = new StringBuilder(256);
        appendMetric(text, "total", getElapsedNanos());
        for (Span span : spans) {
            appendMetric(text.append(", "), span.name, span.durationNanos);
            if (!span.description.isEmpty()) {
                text.append(";desc=\"");
                for (int index = 0; index < span.description.length(); index++) {
                    char character = span.description.charAt(index);
                    boolean isQuotable = character >= ' ' && character <= '~' && character != '"' && character != '\\';
                    text.append(isQuotable ? character : '?');
                }
                text.append('"');
            }
        }
        return text.toString();
    }

    private static void appendMetric(StringBuilder text, String name, long durationNanos) {
        long micros = TimeUnit.NANOSECONDS.toMicros(durationNanos);
        text.append(name).append(";dur=").append(micros / 1000).append('.').append(micros / 100 % 10);
    }
}
