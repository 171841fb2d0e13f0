package io.seqstore.controller.protocol;

/** The transport message types of the controller module. All use the CONTROL lane. */
public final class MessageTypes {
    public static final int HEARTBEAT = 1;
    public static final int POLL_METADATA = 2;
    public static final int SUBMIT_COMMANDS = 3;
    public static final int PING = 4;
    public static final int REPORT_USAGE = 5;
    public static final int CHANGE_VOTERS = 6;
    public static final int READ_VERSION = 7;
    public static final int READ_WITNESS = 8;
    public static final int APPROVE_RECOVERY = 9;
    public static final int RAFT_MESSAGE = 11;
    public static final int RAFT_MEMBER_STATUS = 12;
    public static final int COUNT_REACHABLE_NODES = 18;
    public static final int KNOWN_LOG_POSITION = 19;
    public static final int READ_LOG_POSITION = 20;

    private MessageTypes() {}
}
