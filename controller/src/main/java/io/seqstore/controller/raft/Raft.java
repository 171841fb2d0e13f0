package io.seqstore.controller.raft;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One controller's member of the Raft group. Entries and snapshots are opaque. Thread-safe, and no call blocks.
 * The futures complete on any thread. They fail with status 503, and the outcome is then unknown.
 */
public interface Raft {
    /** Called on {@link RaftPorts#eventLoop}. If a method throws, the member stops and writes nothing more. */
    interface StateMachine {
        /** Sees the log that was read from the directory, before it is rewritten or any message is handled. */
        default void verifyLog(RaftLog log) {}

        /** Applies a committed entry. Every index is reported; Raft's own entries have an empty {@code payload}. */
        void applyEntry(long index, byte[] payload);

        /** Returns the state after the last applied entry. */
        byte[] takeSnapshot();

        /**
         * Replaces the state, also with an earlier one while this member does not lead. An empty {@code snapshot} is the initial
         * state, with index 0.
         */
        void restoreSnapshot(long index, byte[] snapshot);

        /**
         * Reports the term if this member leads and has applied the entries of all earlier terms, and 0 when that ends.
         */
        void changeLeaderTerm(long term);

        /** Reports that the member has stopped because another method threw {@code failure}. */
        void handleFailure(RuntimeException failure);
    }

    static StoreException createUnavailableError(String nodeName, String reason) {
        return new StoreException(503, "not_master_exception", "controller [" + nodeName + "]: " + reason);
    }

    /** Opens the directory. The future fails if it cannot be read or has a newer format. */
    CompletableFuture<?> start();

    /** Transfers the leadership, if this member has it, and stops. The future never fails. */
    CompletableFuture<?> stop();

    /** Appends a non-empty {@code payload} if this member leads {@code term}. Completes after it was applied here. */
    CompletableFuture<?> appendEntry(long term, byte[] payload);

    /** Completes once a majority has confirmed, after this call, that this member leads {@code term}. */
    CompletableFuture<?> confirmLeadership(long term);

    /** Returns the voters, sorted by name. */
    List<NodeAddress> getVoters();

    /** Adds and then removes voters, one at a time. A leader that is to be removed transfers the leadership and fails. */
    CompletableFuture<?> setVoters(List<NodeAddress> voters);

    /** Notes that {@code nodeName} refuses connections. If it led, an election starts at once. */
    void handleNodeDisconnected(String nodeName);

    /** Returns whether this member knows a leader. */
    boolean hasLeader();

    /** Returns the leader if {@code cluster.controllers} lists this member, but it has never been a voter. */
    @Nullable
    NodeAddress getLeaderToJoin();

    /** Supports no candidate whose log ends before {@code index}, because a node has seen that index committed. */
    void setWitnessedIndex(long index);

    /** Returns the status of each voter that answers, this one included, sorted by name. The future never fails. */
    CompletableFuture<Map<String, MemberStatus>> fetchStatuses();

    /** Returns the log, with its uncommitted entries. */
    CompletableFuture<RaftLog> readLog();

    /** Lets the member with {@link MemberStatus#gateId} take part although most directories were replaced. */
    CompletableFuture<?> approveRejoin(long gateId);

    /** Continues in a term above every term that a lost log can have. */
    void skipTerms();
}
