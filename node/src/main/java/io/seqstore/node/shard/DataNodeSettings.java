package io.seqstore.node.shard;

import io.seqstore.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the shard runtime. */
public final class DataNodeSettings {
    /** Local copies take no writes while less disk space is free. -1 means 3% of the disk, and at most 4 GiB. */
    public static final Setting<Long> FLOOD_STAGE_FREE_BYTES = Setting.ofByteSize("disk.flood_stage.free_bytes", "-1");

    /** How long a stopping node waits for the handoff of its primaries and the removal of its copies. */
    public static final Setting<Duration> HANDOFF_TIMEOUT = Setting.ofDuration("shutdown.handoff_timeout", "5s");

    public static final List<Setting<?>> ALL = List.of(FLOOD_STAGE_FREE_BYTES, HANDOFF_TIMEOUT);

    private DataNodeSettings() {}
}
