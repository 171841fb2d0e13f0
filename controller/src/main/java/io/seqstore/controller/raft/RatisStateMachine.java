package io.seqstore.controller.raft;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.state.DivergedStateException;
import io.seqstore.controller.state.StateChange;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Runs {@link ReplicatedState} inside Ratis. An entry's reply says whether it took effect. */
final class RatisStateMachine extends BaseStateMachine {
    private static final String CORRUPT_SNAPSHOT_PREFIX = "corrupt-snapshot-";

    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final RaftNode.Listener listener;
    private final RaftMember member;
    private ReplicatedState state = new ReplicatedState();
    private volatile boolean logFailed;

    RatisStateMachine(RaftNode.Listener listener, RaftMember member) {
        this.member = member;
        this.listener = listener;
    }

    long getSnapshotIndex() {
        SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
        return snapshot == null ? -1 : snapshot.getIndex();
    }

    /** Returns the highest index of a snapshot in {@code directory} that was found corrupt, or -1. */
    static long readCorruptSnapshotIndex(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString())
                    .filter(name -> name.matches(CORRUPT_SNAPSHOT_PREFIX + "\\d+"))
                    .mapToLong(name -> Long.parseLong(name.substring(CORRUPT_SNAPSHOT_PREFIX.length())))
                    .max()
                    .orElse(-1);
        }
    }

    boolean hasLogFailed() {
        return logFailed;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        storage.init(raftStorage);
        reinitialize();
    }

    @Override
    public void pause() {
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public void reinitialize() throws IOException {
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        StateChange change;
        try {
            change = state.applyEntry(entry);
        } catch (DivergedStateException e) {
            listener.onDiverged(e);
            throw e;
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        if (change != null
                && change.delta() != null
                && member.isSoleVoter()
                && member.getInfo().isLeaderReady()) {
            writeRedundantSnapshot();
        }
        publishState(entry.getIndex(), change);
        WireWriter reply = new WireWriter().writeBoolean(change != null);
        return CompletableFuture.completedFuture(toMessage(reply));
    }

    /** Configuration entries count too, because a node may have witnessed the index of one through a snapshot. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        super.notifyTermIndexUpdated(term, index);
        publishState(index, null);
    }

    @Override
    public long takeSnapshot() throws IOException {
        TermIndex lastApplied = getLastAppliedTermIndex();
        File file = storage.getSnapshotFile(lastApplied.getTerm(), lastApplied.getIndex());
        state.writeSnapshot(file.toPath());
        FileInfo fileInfo = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
        storage.updateLatestSnapshot(new SingleFileSnapshotInfo(fileInfo, lastApplied));
        return lastApplied.getIndex();
    }

    @Override
    public void notifyLeaderReady() {
        listener.onLeaderReady();
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        logFailed = true;
    }

    static Message toMessage(WireWriter writer) {
        return Message.valueOf(ByteString.copyFrom(writer.getBuffer(), 0, writer.getLength()));
    }

    /** A sole controller's log has no replica, so a snapshot of each change is its second copy. */
    private void writeRedundantSnapshot() {
        try {
            takeSnapshot();
            storage.cleanupOldSnapshots(new SnapshotRetentionPolicy() {
                @Override
                public int getNumSnapshotsRetained() {
                    return RaftOptions.RETAINED_SNAPSHOT_COUNT;
                }
            });
        } catch (IOException e) {
            LOG.warn("cannot write a metadata snapshot: {}", e.toString());
        }
    }

    private void loadSnapshot() throws IOException {
        SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
        if (snapshot != null) {
            Path path = snapshot.getFile().getPath();
            try {
                state = new ReplicatedState(path);
            } catch (CorruptDataException e) {
                // The next attempt to open the directory starts from the previous snapshot and the log.
                Files.move(
                        path,
                        path.resolveSibling(CORRUPT_SNAPSHOT_PREFIX + snapshot.getIndex()),
                        StandardCopyOption.REPLACE_EXISTING);
                throw e;
            }
            setLastAppliedTermIndex(snapshot.getTermIndex());
            publishState(snapshot.getIndex(), null);
        }
    }

    private void publishState(long raftIndex, @Nullable StateChange change) {
        member.recordProgress();
        listener.onStateApplied(state.toAppliedState(raftIndex, change));
    }
}
