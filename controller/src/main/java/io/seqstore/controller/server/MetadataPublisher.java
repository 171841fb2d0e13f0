package io.seqstore.controller.server;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.protocol.CompressedDelta;
import io.seqstore.controller.protocol.ControllerMembership;
import io.seqstore.controller.protocol.MetadataPoll;
import io.seqstore.controller.state.AppliedState;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link MetadataPoll}s. Each delta is compressed once. A node has at most one response in flight; one that is
 * behind the retained deltas receives a snapshot. Each response is a copy, so large ones share a limit. Not thread-safe.
 */
public final class MetadataPublisher {
    public static final String REPLACED_POLL_TYPE = "poll_replaced_exception";

    private static final int MAX_HISTORY_BYTES = 8 << 20;
    private static final int MAX_HISTORY_VERSIONS = 4_096;

    /** A response up to this size never waits, so that snapshots do not delay a failover. */
    private static final int MAX_SMALL_RESPONSE_BYTES = 64 << 10;

    /** A large response is in flight until its node polls again or is silent until {@code expiryMillis}. */
    private record Transfer(int byteCount, long expiryMillis) {}

    private record OpenPoll(
            NodeAddress sender, MetadataPoll poll, CompletableFuture<WireWriter> response, long expiryMillis) {}

    private final Map<NodeAddress, OpenPoll> pollsByNode = new LinkedHashMap<>();
    private final NavigableMap<Long, CompressedDelta> deltasByBaseVersion = new TreeMap<>();
    private final Map<NodeAddress, Transfer> transfersByNode = new HashMap<>();
    private final long maxTransferBytes;
    private AppliedState state = AppliedState.INITIAL;
    private @Nullable CompressedDelta snapshot;
    /** An estimate, or -1 until a node needs the snapshot of this version. */
    private int snapshotBytes = -1;

    private long historyBytes;
    private long leaderTerm;

    /** No large response starts while {@code maxTransferBytes} are in flight. */
    public MetadataPublisher(long maxTransferBytes) {
        this.maxTransferBytes = maxTransferBytes;
    }

    public void recordHeartbeat(NodeAddress sender, long nowMillis) {
        transfersByNode.computeIfPresent(
                sender, (_, transfer) -> new Transfer(transfer.byteCount, nowMillis + MetadataPoll.EXPIRY_MILLIS));
    }

    public CompletableFuture<WireWriter> handlePoll(NodeAddress sender, MetadataPoll poll, long nowMillis) {
        if (transfersByNode.remove(sender) != null) {
            pollsByNode.values().removeIf(this::answerPoll);
        }
        var open = new OpenPoll(sender, poll, new CompletableFuture<>(), nowMillis + MetadataPoll.EXPIRY_MILLIS);
        if (!answerPoll(open)) {
            OpenPoll replaced = pollsByNode.put(sender, open);
            if (replaced != null) {
                // The later arrival can be a delayed poll of an earlier process, so the node may still wait for this
                // one.
                replaced.response.completeExceptionally(
                        new StoreException(503, REPLACED_POLL_TYPE, "another poll arrived from node " + sender.name()));
            }
        }
        return open.response;
    }

    /** {@code term} is 0 unless this controller is the leader. */
    public void setLeaderTerm(long term) {
        leaderTerm = term;
        pollsByNode.values().removeIf(this::answerPoll);
    }

    public void publishState(AppliedState applied) {
        long previousVersion = state.metadata().getVersion();
        state = applied;
        if (applied.metadata().getVersion() == previousVersion) {
            return;
        }
        snapshot = null;
        snapshotBytes = -1;
        MetadataDelta delta = applied.delta();
        if (delta == null || delta.version() != previousVersion + 1) {
            // Versions are skipped after a loss of metadata, when a node may hold another state under an earlier
            // number.
            deltasByBaseVersion.clear();
            historyBytes = 0;
        } else {
            CompressedDelta encoded = CompressedDelta.of(delta);
            deltasByBaseVersion.put(previousVersion, encoded);
            historyBytes += encoded.getRawLength();
        }
        pollsByNode.values().removeIf(this::answerPoll);
        while (historyBytes > MAX_HISTORY_BYTES || deltasByBaseVersion.size() > MAX_HISTORY_VERSIONS) {
            historyBytes -= deltasByBaseVersion.pollFirstEntry().getValue().getRawLength();
        }
    }

    public void expirePolls(List<NodeAddress> voters, long nowMillis) {
        if (transfersByNode.values().removeIf(transfer -> nowMillis >= transfer.expiryMillis)) {
            pollsByNode.values().removeIf(this::answerPoll);
        }
        pollsByNode.values().removeIf(open -> {
            boolean expired = nowMillis >= open.expiryMillis;
            if (expired) {
                open.response.complete(ControllerMembership.writeVoters(new WireWriter().writeVarLong(0), voters));
            }
            return expired;
        });
    }

    private boolean answerPoll(OpenPoll open) {
        boolean behind = open.poll.version() < state.metadata().getVersion();
        if (leaderTerm == 0
                || state.metadata().getClusterUuid().isEmpty()
                || isForeign(open.poll.witness())
                || !(behind || open.poll.leaderTerm() < leaderTerm)) {
            return false;
        }
        Collection<CompressedDelta> deltas = behind ? findDeltasAfter(open.poll.version()) : List.of();
        int byteCount = 96 + (deltas == null ? snapshotBytes : open.poll.estimateBytes(deltas));
        if (byteCount > MAX_SMALL_RESPONSE_BYTES) {
            if (transfersByNode.values().stream().mapToLong(Transfer::byteCount).sum() >= maxTransferBytes) {
                return false;
            }
            transfersByNode.put(open.sender, new Transfer(byteCount, open.expiryMillis + MetadataPoll.EXPIRY_MILLIS));
        }
        WireWriter response = new WireWriter(byteCount);
        state.toWitness()
                .writeTo(response.writeVarLong(leaderTerm))
                .writeLong(state.metadata().getChecksum());
        if (deltas == null) {
            response.writeCollection(List.of(computeSnapshot()), MetadataDelta::writeTo);
        } else {
            open.poll.writeDeltas(deltas, response);
        }
        open.response.complete(response);
        return true;
    }

    /** A poll can arrive before this controller has a cluster uuid, and its node would exit on a foreign checksum. */
    private boolean isForeign(ClusterWitness witness) {
        return witness.raftIndex() >= 0
                && !witness.clusterUuid().equals(state.metadata().getClusterUuid());
    }

    /** Returns null for a snapshot that is too large to be kept beside a response. */
    private @Nullable Collection<CompressedDelta> findDeltasAfter(long version) {
        if (version > 0 && deltasByBaseVersion.containsKey(version)) {
            return deltasByBaseVersion.tailMap(version).values();
        }
        if (snapshotBytes < 0) {
            snapshotBytes = state.metadata().estimateEncodedBytes();
            snapshot = snapshotBytes > maxTransferBytes ? null : CompressedDelta.of(computeSnapshot());
        }
        return snapshot == null ? null : List.of(snapshot);
    }

    private MetadataDelta computeSnapshot() {
        return state.metadata().computeDeltaFrom(ClusterMetadata.EMPTY);
    }
}
