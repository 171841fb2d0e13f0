package io.seqstore.node.esql;

import io.seqstore.common.Cancellation;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.task.SearchTask;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The heap, cancellation and warnings of one thread's part of a query. Not thread-safe. */
final class Evaluation {
    private static final int MAX_WARNING_COUNT = 20;
    private static final long RESERVATION_STEP_BYTES = 8 * 1024;

    private final SearchTask task;
    private final LongConsumer memoryReserver;
    private final Set<String> warnings = new LinkedHashSet<>();
    private final Set<Location> failedLocations = new HashSet<>();
    private long retainedBytes;
    private long temporaryBytes;
    private long reservedBytes;

    /** @param memoryReserver receives each growth of the peak heap use */
    Evaluation(SearchTask task, LongConsumer memoryReserver) {
        this.task = task;
        this.memoryReserver = memoryReserver;
    }

    Evaluation(SearchTask task) {
        this(task, task::reserveBytes);
    }

    /** Throws if the query has ended. Call before a step that costs about as much as reading {@code characterCount} characters. */
    void checkActive(long characterCount) {
        task.checkActive();
        Cancellation.recordWork(characterCount);
    }

    /** For memory that outlives the current page. A negative {@code byteCount} releases it. */
    void reserveRetainedBytes(long byteCount) {
        retainedBytes += byteCount;
        reserveTemporaryBytes(0);
    }

    /** For memory that is released when the enclosing {@link #runPage} returns. */
    void reserveTemporaryBytes(long byteCount) {
        temporaryBytes += byteCount;
        long missingBytes = retainedBytes + temporaryBytes - reservedBytes;
        if (missingBytes > 0) {
            memoryReserver.accept(missingBytes + RESERVATION_STEP_BYTES);
            reservedBytes += missingBytes + RESERVATION_STEP_BYTES;
        }
    }

    long getReservedBytes() {
        return reservedBytes;
    }

    void runPage(Runnable action) {
        checkActive(32L * Page.CAPACITY);
        long previousBytes = temporaryBytes;
        action.run();
        temporaryBytes = previousBytes;
    }

    /** Runs {@code computation} with a consumer of the total heap that it needs. That heap is released when it ends. */
    <T> T callWithScratchMemory(Function<LongConsumer, T> computation) {
        checkActive(32L * Page.CAPACITY);
        long previousBytes = temporaryBytes;
        try {
            return computation.apply(
                    byteCount -> reserveTemporaryBytes(Math.max(0, previousBytes + byteCount - temporaryBytes)));
        } finally {
            temporaryBytes = previousBytes;
        }
    }

    /** Records the first reason for which the expression at {@code location} became null. */
    void recordFailure(Location location, @Nullable String reason) {
        if (failedLocations.add(location)) {
            addWarning("Line " + location.formatPosition() + ": evaluation of ["
                    + Location.abbreviateText(location.getText()) + "] failed, treating result as null: "
                    + Location.abbreviateText(String.valueOf(reason)));
        }
    }

    void addWarning(String warning) {
        if (warnings.size() < MAX_WARNING_COUNT) {
            warnings.add(warning);
        }
    }

    Set<String> getWarnings() {
        return warnings;
    }

    void writeWarnings(WireWriter writer) {
        writer.writeCollection(warnings, (warning, output) -> output.writeString(warning));
    }

    void mergeWarnings(WireReader reader) {
        reader.readList(WireReader::readString).forEach(this::addWarning);
    }
}
