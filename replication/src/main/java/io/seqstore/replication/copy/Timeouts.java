package io.seqstore.replication.copy;

/** The protocol's timeouts. They affect only how soon something happens, never whether an answer is right. */
public final class Timeouts {
    /** The first interval after which an unanswered message is sent again; it doubles up to the maximum. */
    public static final long MIN_RESEND_MILLIS = 20;

    public static final long MAX_RESEND_MILLIS = 320;

    /** How long a copy's checkpoint may stand behind before the primary asks for its gaps. */
    public static final long GAP_PROBE_MILLIS = 60;

    /** How long a changed global checkpoint or retention floor waits for the fsync of any copy's batch. */
    public static final long LAZY_PERSIST_MILLIS = 200;

    /** How long small live batches repeat one global checkpoint. It is below the delay after which a state shares any fsync. */
    public static final long CHECKPOINT_STEP_MILLIS = 80;

    /** How long a message without a waiting receiver may wait for another message to the same node. */
    public static final long LAZY_SEND_MILLIS = 200;

    /**
     * A copy without gaps is probed once it has been quiet for {@link #QUIET_MILLIS}, at the next multiple of this
     * interval, so that the probes of a host share frames. With {@link #LAZY_PERSIST_MILLIS} the sum stays below the 1 s
     * in which a global checkpoint is persisted, even if its announcement was lost.
     */
    public static final long PROBE_INTERVAL_MILLIS = 400;

    public static final long QUIET_MILLIS = 300;

    /** How long a required copy may make no progress. */
    public static final long STALL_MILLIS = 1_800;

    /** The same for all copies of a node together under load, or while the disk of the reference copy is slow too. */
    public static final long MAX_STALL_MILLIS = 8_000;

    /** How long one copy or thread may wait its turn on a loaded node that makes progress. */
    public static final long MAX_QUEUE_MILLIS = 30_000;

    /** A copy that is this far behind lags, and an fsync that takes this long is slow. */
    public static final long LAG_MILLIS = 175;

    /** How long the fsyncs of a lagging copy may be slow while those of its reference copy are not. */
    public static final int SLOW_DISK_MILLIS = 1_000;

    /** How long a disk or link may be slow, without a fast fsync or two fast pings, while load may be the cause. */
    public static final int LOADED_SLOW_MILLIS = 20_000;

    /**
     * A copy that stays this far behind for {@link #SUSTAINED_LAG_MILLIS} is slow whatever the cause. It exceeds the time
     * in which a saturated node works off the writes that admission lets into replication.
     */
    public static final long EXCESSIVE_LAG_MILLIS = 1_000;

    public static final long SUSTAINED_LAG_MILLIS = 4_000;

    /** How long a copy may make no progress once the controller has declared its node absent. */
    public static final long ABSENT_STALL_MILLIS = 400;

    /** How long a copy that was removed as slow must go without lag before it is admitted again. */
    public static final long READMISSION_MILLIS = 1_000;

    /** How long any other copy that lagged behind the live stream must go without lag, and the most that this delays it. */
    public static final long ADMISSION_MILLIS = 300;

    public static final long MAX_ADMISSION_DELAY_MILLIS = 2_000;

    /** How long after the start of its catch-up a copy may defer its admission for the other copies of its host. */
    public static final long ADMISSION_DEFERRAL_MILLIS = 3_000;

    /** How long a copy that is catching up may be silent before its session starts again. */
    public static final long SESSION_MILLIS = 10_000;

    /** How long a handoff waits for pending writes, and how long it may hold back new ones. */
    public static final long HANDOFF_DRAIN_MILLIS = 100;

    public static final long HANDOFF_PAUSE_MILLIS = 1_000;

    /** How long a read waits for a higher global checkpoint before the primary gives up its eligible copies. */
    public static final long ELIGIBILITY_READ_MILLIS = 2_000;

    /** How long a read, or a write on its primary, may wait. */
    public static final long READ_MILLIS = 5_000;

    public static final long WRITE_MILLIS = 10_000;

    private Timeouts() {}
}
