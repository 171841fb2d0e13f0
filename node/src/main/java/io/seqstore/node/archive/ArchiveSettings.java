package io.seqstore.node.archive;

import io.seqstore.common.settings.Quantities;
import io.seqstore.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The node settings for reads of archived indices. */
public final class ArchiveSettings {
    /** -1 is a tenth of the data disk, and at most a quarter of its free space. */
    static final Setting<Long> CACHE_SIZE = Setting.ofByteSize("archive.cache.size", "-1");

    static final Setting<Duration> READ_TIMEOUT = new Setting<>("archive.read_timeout", "15s", text -> {
        Duration timeout = Quantities.parseDuration(text);
        if (!timeout.isPositive()) {
            throw new IllegalArgumentException("expected a positive duration");
        }
        return timeout;
    });

    public static final List<Setting<?>> ALL = List.of(CACHE_SIZE, READ_TIMEOUT);

    private ArchiveSettings() {}
}
