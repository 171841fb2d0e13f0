package io.seqstore.transport;

import static io.seqstore.common.Release.FEATURE_LEVEL_0_3_0;
import static io.seqstore.common.Release.FEATURE_LEVEL_0_4_0;
import static io.seqstore.common.Release.FEATURE_LEVEL_0_5_0;

/**
 * Every message type, with its number and the lowest supported feature level that has it. {@link Transport} serves only these
 * types, and sends none to a node that lacks its level. The number 0 is the handshake.
 */
public final class MessageTypes {
    static final int TYPE_COUNT = 256;

    private static final int[] FEATURE_LEVELS_BY_TYPE = new int[TYPE_COUNT];

    // Controllers, on the CONTROL lane.
    public static final int HEARTBEAT = declareType(1, FEATURE_LEVEL_0_3_0);
    public static final int POLL_METADATA = declareType(2, FEATURE_LEVEL_0_3_0);
    public static final int SUBMIT_COMMANDS = declareType(3, FEATURE_LEVEL_0_3_0);
    public static final int PING = declareType(4, FEATURE_LEVEL_0_3_0);
    public static final int REPORT_USAGE = declareType(5, FEATURE_LEVEL_0_3_0);
    public static final int CHANGE_VOTERS = declareType(6, FEATURE_LEVEL_0_3_0);
    public static final int READ_VERSION = declareType(7, FEATURE_LEVEL_0_3_0);
    public static final int READ_WITNESS = declareType(8, FEATURE_LEVEL_0_3_0);
    public static final int APPROVE_RECOVERY = declareType(9, FEATURE_LEVEL_0_3_0);
    public static final int RAFT_MESSAGE = declareType(11, FEATURE_LEVEL_0_3_0);
    public static final int RAFT_MEMBER_STATUS = declareType(12, FEATURE_LEVEL_0_3_0);
    public static final int COUNT_REACHABLE_NODES = declareType(18, FEATURE_LEVEL_0_3_0);
    public static final int KNOWN_LOG_POSITION = declareType(19, FEATURE_LEVEL_0_3_0);
    public static final int READ_LOG_POSITION = declareType(20, FEATURE_LEVEL_0_3_0);

    // Writes, gets and replication.
    public static final int REPLICATION = declareType(40, FEATURE_LEVEL_0_3_0);
    public static final int WRITE = declareType(41, FEATURE_LEVEL_0_3_0);
    public static final int GET = declareType(42, FEATURE_LEVEL_0_3_0);
    public static final int PRESSURE = declareType(43, FEATURE_LEVEL_0_3_0);
    public static final int KEEP_ALIVE = declareType(60, FEATURE_LEVEL_0_3_0);
    public static final int RELAY = declareType(175, FEATURE_LEVEL_0_4_0);
    public static final int RELAYED_REPLICATION = declareType(176, FEATURE_LEVEL_0_5_0);
    public static final int SEALED_BATCH = declareType(182, FEATURE_LEVEL_0_4_0);
    public static final int BACKLOG_CHARGES = declareType(218, FEATURE_LEVEL_0_4_0);

    // Metadata and search indices. Release 0.3.0 shared search segments with the numbers 90 to 94.
    public static final int DECIDE_FIELDS = declareType(95, FEATURE_LEVEL_0_3_0);
    public static final int DECIDE_SHARD_FIELDS = declareType(96, FEATURE_LEVEL_0_3_0);
    public static final int SCAN_FIELDS = declareType(97, FEATURE_LEVEL_0_3_0);
    public static final int READ_RECORDED_FIELDS = declareType(98, FEATURE_LEVEL_0_3_0);
    public static final int WAIT_FOR_VERSION = declareType(120, FEATURE_LEVEL_0_3_0);
    public static final int PULL_SEGMENTS = declareType(188, FEATURE_LEVEL_0_4_0);

    // Searches.
    public static final int QUERY = declareType(100, FEATURE_LEVEL_0_3_0);
    public static final int FETCH = declareType(101, FEATURE_LEVEL_0_3_0);
    public static final int RELEASE_CONTEXT = declareType(102, FEATURE_LEVEL_0_3_0);
    public static final int LIST_FIELDS = declareType(103, FEATURE_LEVEL_0_3_0);
    public static final int INVALIDATE_VIEWS = declareType(104, FEATURE_LEVEL_0_3_0);
    public static final int RENEW_VIEWS = declareType(105, FEATURE_LEVEL_0_3_0);
    public static final int CONTINUE_SCROLL = declareType(106, FEATURE_LEVEL_0_3_0);
    public static final int CLEAR_SCROLL = declareType(107, FEATURE_LEVEL_0_3_0);
    public static final int LIST_SCROLL_INDICES = declareType(108, FEATURE_LEVEL_0_3_0);
    public static final int REPORT_LOST_PAGE = declareType(109, FEATURE_LEVEL_0_3_0);
    public static final int OPEN_POINT_IN_TIME = declareType(110, FEATURE_LEVEL_0_3_0);
    public static final int CLOSE_POINT_IN_TIME = declareType(111, FEATURE_LEVEL_0_3_0);
    public static final int READ_SOURCES = declareType(112, FEATURE_LEVEL_0_3_0);
    public static final int FIND_SEQ_NOS = declareType(113, FEATURE_LEVEL_0_3_0);
    public static final int CLOSE_ALL_POINTS_IN_TIME = declareType(114, FEATURE_LEVEL_0_4_0);
    public static final int RENEW_POINT_IN_TIME = declareType(115, FEATURE_LEVEL_0_4_0);
    public static final int READ_BATCH = declareType(116, FEATURE_LEVEL_0_4_0);
    public static final int POLL_IDLE_SHARDS = declareType(234, FEATURE_LEVEL_0_4_0);
    public static final int ASYNC_SEARCH = declareType(243, FEATURE_LEVEL_0_4_0);

    // Administration and security.
    public static final int COPY_STATISTICS = declareType(44, FEATURE_LEVEL_0_3_0);
    public static final int MAINTENANCE = declareType(45, FEATURE_LEVEL_0_3_0);
    public static final int HISTORY_BOUNDS = declareType(46, FEATURE_LEVEL_0_3_0);
    public static final int HISTORY_DIGEST = declareType(47, FEATURE_LEVEL_0_3_0);
    public static final int OPERATIONS = declareType(48, FEATURE_LEVEL_0_3_0);
    public static final int NODE_STATISTICS = declareType(121, FEATURE_LEVEL_0_3_0);
    public static final int READ_UNREACHABLE_PEERS = declareType(127, FEATURE_LEVEL_0_5_0);
    public static final int ANNOUNCE_CREDENTIALS = declareType(130, FEATURE_LEVEL_0_3_0);
    public static final int READ_CREDENTIAL_VERSIONS = declareType(131, FEATURE_LEVEL_0_3_0);
    public static final int READ_CERTIFICATE_EXPIRATION = declareType(132, FEATURE_LEVEL_0_4_0);
    public static final int TASKS = declareType(170, FEATURE_LEVEL_0_4_0);

    // Snapshots and archives.
    public static final int SNAPSHOT_SHARD = declareType(140, FEATURE_LEVEL_0_3_0);
    public static final int RESTORE_SHARD = declareType(141, FEATURE_LEVEL_0_3_0);
    public static final int VERIFY_REPOSITORY = declareType(142, FEATURE_LEVEL_0_3_0);
    public static final int ARCHIVE_SHARD = declareType(238, FEATURE_LEVEL_0_4_0);
    public static final int HAS_ARCHIVE_UPLOAD = declareType(143, FEATURE_LEVEL_0_5_0);
    public static final int VERIFY_ARCHIVE = declareType(239, FEATURE_LEVEL_0_4_0);
    public static final int ARCHIVE_SEARCH_TIMES = declareType(240, FEATURE_LEVEL_0_4_0);
    public static final int ARCHIVED_OPERATIONS = declareType(241, FEATURE_LEVEL_0_4_0);

    private MessageTypes() {}

    /** Returns 0 for an undeclared type, which a relay can receive from a later release. */
    static int getFeatureLevel(int messageType) {
        return messageType >= 0 && messageType < TYPE_COUNT ? FEATURE_LEVELS_BY_TYPE[messageType] : 0;
    }

    static int declareType(int messageType, int featureLevel) {
        if (messageType == 0 || FEATURE_LEVELS_BY_TYPE[messageType] != 0) {
            throw new IllegalArgumentException("messageType=" + messageType + " is already in use");
        }
        FEATURE_LEVELS_BY_TYPE[messageType] = featureLevel;
        return messageType;
    }
}
