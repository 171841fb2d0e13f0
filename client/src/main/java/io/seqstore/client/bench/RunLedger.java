package io.seqstore.client.bench;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts the outcomes of a whole run, warm-up included. Thread-safe. */
final class RunLedger {
    private static final int MAX_EXAMPLE_COUNT = 10;

    /** Items refused with 429 inside a bulk response, which are not resent. */
    final LongAdder rejectedDocumentCount = new LongAdder();

    /** Requests refused as a whole with 429, which are resent. */
    final LongAdder rejectedRequestCount = new LongAdder();

    /** Documents whose request failed in any other way. A failed write may have been applied. */
    final LongAdder failedDocumentCount = new LongAdder();

    /** Documents whose node became unreachable before it answered. They too may have been applied. */
    final LongAdder unreachableDocumentCount = new LongAdder();

    final LongAdder failedSearchCount = new LongAdder();
    final LongAdder unreachableSearchCount = new LongAdder();
    final LongAdder staleSearchCount = new LongAdder();
    final LongAdder wrongAnswerCount = new LongAdder();
    final Set<String> wrongAnswerExamples = ConcurrentHashMap.newKeySet();
    final Set<String> failureExamples = ConcurrentHashMap.newKeySet();

    long countUnknownOutcomes() {
        return failedDocumentCount.sum() + unreachableDocumentCount.sum();
    }

    void recordFailure(LongAdder counter, int count, String description) {
        counter.add(count);
        if (failureExamples.size() < MAX_EXAMPLE_COUNT) {
            failureExamples.add(description);
        }
    }

    void recordWrongAnswer(String description) {
        wrongAnswerCount.increment();
        if (wrongAnswerExamples.size() < MAX_EXAMPLE_COUNT) {
            wrongAnswerExamples.add(description.substring(0, Math.min(description.length(), 1000)));
        }
    }

    void checkRange(String description, long actual, long minimum, long maximum) {
        if (actual < minimum || actual > maximum) {
            recordWrongAnswer(description + " is " + actual + ", expected " + minimum + " to " + maximum);
        }
    }
}
