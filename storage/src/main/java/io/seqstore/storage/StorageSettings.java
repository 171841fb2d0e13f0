package io.seqstore.storage;

import io.seqstore.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The node settings of storage. */
public final class StorageSettings {
    /** Bounds the replay after a crash. 0 selects half of the heap, within 64 to 256 MiB. */
    public static final Setting<Long> WAL_SIZE = Setting.ofByteSize("storage.wal.size", "0b");

    /**
     * The minimum time between the starts of two fsyncs of the log. Off by default, because it adds up to that much to
     * each write's latency. Set it on a disk that is limited in operations per second: 2ms allows at most 500 fsyncs
     * per second. See journal/020-write-ahead-log.md.
     */
    public static final Setting<Duration> WAL_SYNC_INTERVAL = Setting.ofDuration("storage.wal.sync_interval", "0ms");

    /** The pause between two passes of the scrub over all files. */
    public static final Setting<Duration> SCRUB_INTERVAL = Setting.ofDuration("storage.scrub.interval", "1h");

    /** The read rate of the scrub. 0 disables it. */
    public static final Setting<Long> SCRUB_BYTES_PER_SECOND =
            Setting.ofByteSize("storage.scrub.bytes_per_second", "8mb");

    public static final List<Setting<?>> ALL =
            List.of(WAL_SIZE, WAL_SYNC_INTERVAL, SCRUB_INTERVAL, SCRUB_BYTES_PER_SECOND);

    private StorageSettings() {}
}
