package io.seqstore.node.shard;

/** The transport message types of data nodes. Searches use the numbers from 100, and the catalog 120. */
public final class MessageTypes {
    public static final int REPLICATION = 40;
    public static final int WRITE = 41;
    public static final int GET = 42;
    public static final int PRESSURE = 43;
    public static final int COPY_STATISTICS = 44;
    public static final int MAINTENANCE = 45;
    public static final int HISTORY_BOUNDS = 46;
    public static final int HISTORY_DIGEST = 47;
    public static final int OPERATIONS = 48;
    public static final int KEEP_ALIVE = 60;
    // Release 0.3.0 shared search segments with the types 90 to 94.
    public static final int DECIDE_FIELDS = 95;
    public static final int DECIDE_SHARD_FIELDS = 96;
    public static final int SCAN_FIELDS = 97;
    public static final int READ_RECORDED_FIELDS = 98;
    public static final int NODE_STATISTICS = 121;
    public static final int ANNOUNCE_CREDENTIALS = 130;
    public static final int READ_CREDENTIAL_VERSIONS = 131;
    public static final int READ_CERTIFICATE_EXPIRATION = 132;
    public static final int SNAPSHOT_SHARD = 140;
    public static final int RESTORE_SHARD = 141;
    public static final int VERIFY_REPOSITORY = 142;
    public static final int PULL_SEGMENTS = 188;
    public static final int RELAY = 175;
    public static final int SEALED_BATCH = 182;

    public static final int TASKS = 170;
    public static final int BACKLOG_CHARGES = 218;
    public static final int ARCHIVE_SHARD = 238;
    public static final int VERIFY_ARCHIVE = 239;
    public static final int ARCHIVE_SEARCH_TIMES = 240;
    public static final int ARCHIVED_OPERATIONS = 241;

    private MessageTypes() {}
}
