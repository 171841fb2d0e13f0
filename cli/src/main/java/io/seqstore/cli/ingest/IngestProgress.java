package io.seqstore.cli.ingest;

import io.seqstore.cli.console.Terminal;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Counts lines and reports progress on standard error. Thread-safe. */
final class IngestProgress {
    private static final int MAX_NOTICE_COUNT = 100;

    final LongAdder readByteCount = new LongAdder();
    final LongAdder storedCount = new LongAdder();
    final LongAdder rejectedCount = new LongAdder();

    private final AtomicLong noticeCount = new AtomicLong();
    private final String clearLine = Terminal.isInteractive() ? "\r\033[K" : "";

    void rejectLine(String location, String reason) {
        rejectedCount.increment();
        System.err.println(clearLine + Terminal.escapeText(location + ": rejected: " + reason));
    }

    void printNotice(String location, String text) {
        long noticeNumber = noticeCount.incrementAndGet();
        if (noticeNumber <= MAX_NOTICE_COUNT) {
            System.err.println(clearLine
                    + Terminal.escapeText(location + ": " + text)
                    + (noticeNumber == MAX_NOTICE_COUNT ? " (further notices are omitted)" : ""));
        }
    }

    /** {@code totalBytes} is 0 if the input size is unknown. */
    void drawProgress(long totalBytes) {
        if (!clearLine.isEmpty()) {
            String bar = totalBytes > 0 ? Terminal.formatProgressBar((double) readByteCount.sum() / totalBytes) : "";
            System.err.printf("%s%s %,d documents", clearLine, bar, storedCount.sum());
        }
    }

    void printSummary() {
        System.err.print(clearLine);
        System.out.println(storedCount.sum() + " documents stored, " + rejectedCount.sum() + " lines rejected");
    }
}
