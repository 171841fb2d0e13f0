package io.seqstore.tests.checker;

import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.RecordedHistory;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Determines which writes a search of one index must see. */
final class SearchVisibility {
    private final NavigableMap<Long, Long> latestRefreshStartByEnd = new TreeMap<>();

    SearchVisibility(RecordedHistory history, String index) {
        latestRefreshStartByEnd.put(Long.MIN_VALUE, Long.MIN_VALUE);
        history.getEvents(Event.Refresh.class).stream()
                .filter(refresh -> refresh.index().equals(index))
                .map(Event.Refresh::call)
                .sorted(Comparator.comparingLong(Event.Call::endNanos))
                .forEach(call -> latestRefreshStartByEnd.put(
                        call.endNanos(),
                        Math.max(
                                call.startNanos(),
                                latestRefreshStartByEnd.lastEntry().getValue())));
    }

    /** Returns the time before which every acknowledged write is visible to {@code search}. */
    long getCutoffNanos(Event.Call search) {
        long refreshStartNanos = latestRefreshStartByEnd
                .headMap(search.startNanos(), false)
                .lastEntry()
                .getValue();
        return Math.max(refreshStartNanos, search.startNanos() - Event.Header.REFRESH_INTERVAL_NANOS);
    }
}
