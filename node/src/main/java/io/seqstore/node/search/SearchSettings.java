package io.seqstore.node.search;

import io.seqstore.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The node settings of search. */
public final class SearchSettings {
    /** -1 is a fifth of the heap. */
    public static final Setting<Long> MEMORY_LIMIT = Setting.ofByteSize("search.memory_limit", "-1");

    public static final Setting<Duration> MAX_DURATION = Setting.ofDuration("search.max_duration", "5m");
    public static final Setting<Integer> MAX_OPEN_SCROLLS =
            Setting.ofInt("search.max_open_scroll_context", 500, 0, 100_000);

    /** The requests that wait or run on a data node. */
    public static final Setting<Integer> QUEUE_SIZE = Setting.ofInt("search.queue_size", 2000, 2, 100_000);

    public static final List<Setting<?>> ALL = List.of(MEMORY_LIMIT, QUEUE_SIZE, MAX_DURATION, MAX_OPEN_SCROLLS);

    private SearchSettings() {}
}
