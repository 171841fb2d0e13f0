package io.seqstore.controller.raft;

import static io.seqstore.controller.raft.MicroRaftCodec.MODEL;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.seqstore.common.NodeAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member's {@link RaftLog} in memory and in its {@link RaftDirectory}. After a failed write it refuses all others.
 * Not thread-safe.
 */
final class MicroRaftStore implements RaftStore {
    static final int LARGE_ENTRY_BYTES = 64 << 10;

    private static final long MAX_LARGE_ENTRY_BYTES = 64 << 20;
    private static final long MIN_COMPACTION_BYTES = 16 << 20;

    private final RaftDirectory directory;
    private final List<RaftLog.Entry> entries;
    private final Map<Long, SortedMap<Integer, StateChunk>> pendingChunks = new TreeMap<>();
    private long term;
    private @Nullable String votedFor;
    private RaftLog.Snapshot snapshot;
    /** What the directory keeps after {@link #beginReplacement}. Its term and vote are not used. */
    private @Nullable RaftLog supersededLog;

    private long largeEntryBytes;
    /** The index up to which the node has dropped the entries from its memory. */
    private long truncatedIndex;

    private boolean truncationReversed;
    private int durableCount;
    private boolean voteChanged;
    private boolean entriesChanged;
    private @Nullable IOException failure;

    private interface DirectoryWrite {
        void writeChanges() throws IOException;
    }

    /** Writes {@code log} again, as {@link RaftDirectory#readLog} requires. */
    MicroRaftStore(RaftDirectory directory, RaftLog log) throws IOException {
        this.directory = directory;
        term = log.term();
        votedFor = log.votedFor();
        snapshot = log.snapshot();
        entries = new ArrayList<>(log.entries());
        rewriteLog(directory.getState());
    }

    /** Returns a view that is valid until the next change. */
    RaftLog getLog() {
        return new RaftLog(term, votedFor, snapshot, entries);
    }

    /** Returns the log that the next write stores, as a view that is valid until the next change. */
    RaftLog getStoredLog() {
        return supersededLog != null && isReplacing()
                ? new RaftLog(term, votedFor, supersededLog.snapshot(), supersededLog.entries())
                : getLog();
    }

    /** Returns whether the node's log is only in memory. */
    boolean isReplacing() {
        return supersededLog != null && getLog().getLastEntry().compareTo(supersededLog.getLastEntry()) < 0;
    }

    /** Returns 0 if the log has no entry with {@code index}, or the snapshot has a later one. */
    long getEntryTerm(long index) {
        long count = index - snapshot.lastEntry().index();
        if (count <= 0 || count > entries.size()) {
            return count == 0 ? snapshot.lastEntry().term() : 0;
        }
        return entries.get((int) count - 1).term();
    }

    /** A snapshot bounds the log's size, and is the only record that the change at {@code votersIndex} is committed. */
    boolean needsSnapshot(long appliedIndex, long votersIndex, boolean compactable) {
        long snapshotIndex = snapshot.lastEntry().index();
        return votersIndex > snapshotIndex
                || (compactable
                        && appliedIndex > snapshotIndex
                        && directory.getFileBytes() > 3L * snapshot.state().length + MIN_COMPACTION_BYTES);
    }

    /** Counts the entries since the opening, compacted or not. */
    boolean hasManyLargeEntries() {
        return largeEntryBytes > MAX_LARGE_ENTRY_BYTES;
    }

    /**
     * Returns whether the node counts entries as retained that it has dropped or never had. MicroRaft does so after two
     * close snapshots, and as a leader then fails on each request to a follower that needs one of them.
     */
    boolean isTruncationReversed() {
        return truncationReversed;
    }

    @Nullable
    IOException getFailure() {
        return failure;
    }

    void refuseWrites(IOException reason) {
        failure = requireNonNullElse(failure, reason);
    }

    void rewriteLog(DirectoryState state) throws IOException {
        writeDirectory(() -> directory.writeLog(getStoredLog(), state));
    }

    /** Without a snapshot, the first voters are only this member's configuration or its past, in which it may be alone. */
    void replaceInitialVoters(List<NodeAddress> voters) throws IOException {
        if (snapshot.lastEntry().equals(EntryId.NONE)) {
            snapshot = new RaftLog.Snapshot(EntryId.NONE, voters, snapshot.state());
            rewriteLog(directory.getState());
        }
    }

    /**
     * Gives the node an empty log, which replaces the stored one once it is as advanced. Until then the node acknowledges entries
     * that are not durable, so {@link #restoreState} must follow with a term above all of them: no leader then counts their replicas.
     */
    void beginReplacement() {
        supersededLog = new RaftLog(term, votedFor, snapshot, List.copyOf(entries));
        snapshot = new RaftLog.Snapshot(EntryId.NONE, snapshot.voters(), new byte[0]);
        entries.clear();
    }

    /** Must precede each message. */
    void flushVote() throws IOException {
        if (voteChanged || failure != null) {
            flush();
        }
    }

    /** Raises the term to {@code minimumTerm}. A vote in the resulting term may be lost, so it counts as cast. */
    RestoredRaftState restoreState(Voter localVoter, long minimumTerm) {
        if (minimumTerm > term || votedFor == null) {
            setVote(Math.max(term, minimumTerm), localVoter.getId());
        }
        truncatedIndex = snapshot.lastEntry().index();
        List<RaftEndpoint> voters = Voter.toEndpoints(snapshot.voters());
        // The log does not keep the endpoint of the candidate, which MicroRaft only compares.
        var candidate = new Voter(
                new NodeAddress(requireNonNull(votedFor), localVoter.address().endpoint()));
        return new RestoredRaftState(
                MODEL.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(localVoter)
                        .setVoting(voters.contains(localVoter))
                        .build(),
                MicroRaftCodec.createMembersView(0, snapshot.voters()),
                MODEL.createRaftTermPersistentStateBuilder()
                        .setTerm(Math.toIntExact(term))
                        .setVotedFor(candidate)
                        .build(),
                snapshot.lastEntry().equals(EntryId.NONE) ? null : createSnapshotEntry(),
                MicroRaftCodec.toLogEntries(snapshot.lastEntry().index(), entries));
    }

    /** Defers the write to {@link #flushVote}, so that a new term and the vote in it share one fsync. */
    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        setVote(state.getTerm(), state.getVotedFor() instanceof Voter voter ? voter.getId() : null);
    }

    @Override
    public void persistLogEntries(List<LogEntry> newEntries) {
        for (LogEntry entry : newEntries) {
            entries.add(MicroRaftCodec.toEntry(entry));
            int length = entries.getLast().payload().length;
            largeEntryBytes += length >= LARGE_ENTRY_BYTES ? length : 0;
        }
        entriesChanged = true;
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        int keptCount = Math.clamp(index - 1 - snapshot.lastEntry().index(), 0, entries.size());
        entries.subList(keptCount, entries.size()).clear();
        durableCount = Math.min(durableCount, keptCount);
        entriesChanged = true;
    }

    /** The last chunk replaces the file, so no crash leaves a snapshot with entries that conflict with it. */
    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) throws IOException {
        SortedMap<Integer, StateChunk> chunks = pendingChunks.computeIfAbsent(chunk.getIndex(), _ -> new TreeMap<>());
        chunks.put(chunk.getSnapshotChunkIndex(), (StateChunk) chunk.getOperation());
        if (chunks.size() < chunk.getSnapshotChunkCount()) {
            return;
        }
        byte[] state = StateChunk.joinChunks(chunks.values());
        pendingChunks.remove(chunk.getIndex());
        int coveredCount = getEntryTerm(chunk.getIndex()) == chunk.getTerm()
                ? (int) (chunk.getIndex() - snapshot.lastEntry().index())
                : entries.size();
        entries.subList(0, coveredCount).clear();
        snapshot = new RaftLog.Snapshot(
                new EntryId(chunk.getTerm(), chunk.getIndex()),
                Voter.toAddresses(chunk.getGroupMembersView().getVotingMembers()),
                state);
        rewriteLog(directory.getState());
    }

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {
        pendingChunks.remove(index);
    }

    @Override
    public void flush() throws IOException {
        if (!voteChanged && !entriesChanged && failure == null) {
            return;
        }
        RaftLog log = getStoredLog();
        if (supersededLog == null) {
            writeDirectory(() -> directory.appendChanges(log, durableCount));
        } else if (isReplacing()) {
            writeDirectory(() -> directory.appendChanges(log, log.entries().size()));
        } else {
            rewriteLog(directory.getState());
        }
    }

    /** The snapshot has already replaced these entries. */
    @Override
    public void truncateLogEntriesUntil(long index) {
        truncationReversed |= index < truncatedIndex;
        truncatedIndex = index;
    }

    /** The voters of the snapshot determine this. */
    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    /** These are the voters of the snapshot. */
    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    private void setVote(long newTerm, @Nullable String candidateName) {
        term = newTerm;
        votedFor = candidateName;
        voteChanged = true;
    }

    private void writeDirectory(DirectoryWrite write) throws IOException {
        if (failure != null) {
            throw failure;
        }
        try {
            write.writeChanges();
        } catch (IOException e) {
            failure = e;
            throw e;
        }
        supersededLog = isReplacing() ? supersededLog : null;
        durableCount = entries.size();
        voteChanged = false;
        entriesChanged = false;
    }

    private SnapshotEntry createSnapshotEntry() {
        List<StateChunk> parts = StateChunk.splitState(snapshot.state());
        List<SnapshotChunk> chunks = IntStream.range(0, parts.size())
                .mapToObj(chunkIndex -> MicroRaftCodec.createChunk(
                        snapshot.lastEntry(), snapshot.voters(), parts.size(), chunkIndex, parts.get(chunkIndex)))
                .toList();
        return MODEL.createSnapshotEntryBuilder()
                .setTerm(chunks.getFirst().getTerm())
                .setIndex(chunks.getFirst().getIndex())
                .setGroupMembersView(chunks.getFirst().getGroupMembersView())
                .setSnapshotChunks(chunks)
                .build();
    }
}
