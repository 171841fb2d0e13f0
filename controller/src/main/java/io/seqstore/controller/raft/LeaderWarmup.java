package io.seqstore.controller.raft;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.protocol.RuntimeFile;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.ControllerState;
import io.seqstore.controller.state.Planner;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a temporary Raft group of two voters inside this process. A follower would otherwise load and link about 250 classes
 * and lambdas during its first failover, while writes wait. The group sends no message to another process and keeps its files
 * in {@code path.runtime}. See journal/221-controller-leader-failover.md.
 */
final class LeaderWarmup implements Runnable, RaftNode.Listener {
    /** Leaves the CPU to start-up and catch-up first. */
    static final long DELAY_SECONDS = 15;

    private static final Logger LOG = LoggerFactory.getLogger(LeaderWarmup.class);
    private static final long TIMEOUT_SECONDS = 30;
    private static final List<String> VOTER_NAMES = List.of("warmup-1", "warmup-2");
    private static final int ELECTION_TIMEOUT_MULTIPLIER = 4;

    private final Map<String, RaftMember> membersByName = new ConcurrentHashMap<>();
    private final Semaphore readyTerms = new Semaphore(0);
    private final Transport transport;
    private final Path directory;
    private volatile ControllerState state = ControllerState.EMPTY;

    LeaderWarmup(RaftOptions options, Transport transport) {
        this.transport = transport;
        directory = RuntimeFile.resolvePath(
                options.runtimeDirectory(),
                options.nodeName(),
                options.dataDirectory().resolve("warmup"));
    }

    @Override
    public void run() {
        try {
            runTemporaryGroup();
        } catch (IOException | ExecutionException | TimeoutException | RuntimeException e) {
            LOG.info("the leader warm-up failed, so this controller's first election takes longer: {}", e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Commits an entry in each of two terms, and returns the metadata version that results. */
    long runTemporaryGroup() throws IOException, InterruptedException, ExecutionException, TimeoutException {
        RuntimeFile.createPrivateDirectory(Objects.requireNonNull(directory.getParent()));
        FileUtils.deleteFully(directory);
        try (RaftMember _ = openMember(VOTER_NAMES.getFirst());
                RaftMember _ = openMember(VOTER_NAMES.getLast())) {
            RaftMember leader = waitForLeader();
            commitEntry(leader);
            leader.requestNewTerm(leader.getInfo().getCurrentTerm());
            leader.startNewTermIfNeeded();
            // A leader that outlived its follower would log an error.
            try (RaftMember secondLeader = waitForLeader()) {
                return commitEntry(secondLeader);
            }
        } finally {
            FileUtils.deleteFully(directory);
        }
    }

    @Override
    public void onStateApplied(AppliedState applied) {
        if (applied.change() != null) {
            state = applied.state();
        }
    }

    @Override
    public void onLeaderReady() {
        readyTerms.release();
    }

    private RaftMember openMember(String name) throws IOException {
        List<NodeAddress> voters = VOTER_NAMES.stream()
                .map(voterName -> new NodeAddress(voterName, transport.getLocalEndpoint()))
                .toList();
        RaftOptions options = new RaftOptions(
                name, directory.resolve(name), directory, voters, Duration.ZERO, RaftOptions.DEFAULT_SNAPSHOT_INTERVAL);
        RaftProperties properties = options.createProperties(ELECTION_TIMEOUT_MULTIPLIER, false);
        // Only a garbage collection frees the direct write buffer, and an idle node has none.
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf("4KB"));
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf("8KB"));
        RaftMember member = new RaftMember(options, transport, this::deliverRequest, this, () -> -1, properties);
        membersByName.put(name, member);
        member.getGate().initializeDirectory(DirectoryState.CURRENT, 0);
        return member;
    }

    private CompletableFuture<byte[]> deliverRequest(NodeAddress voter, int messageType, byte[] request) {
        RaftMember receiver = membersByName.get(voter.name());
        try {
            if (receiver == null) {
                throw new IOException("voter [" + voter.name() + "] is not open");
            }
            return CompletableFuture.completedFuture(
                    receiver.getRpc().handleRequest(messageType, request).toByteArray());
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private RaftMember waitForLeader() throws InterruptedException, TimeoutException {
        while (readyTerms.tryAcquire(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
            for (RaftMember member : membersByName.values()) {
                if (member.getInfo().isLeaderReady()) {
                    return member;
                }
            }
        }
        throw new TimeoutException("the temporary Raft group had no leader for " + TIMEOUT_SECONDS + " s");
    }

    private long commitEntry(RaftMember leader)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        WireWriter entry = new Planner(PlacementRule.DEFAULT)
                .planChange(state, 0, List.of(new Command.InitializeCluster("warmup")))
                .change()
                .writeTo(new WireWriter());
        RaftClientReply reply = leader.appendEntry(entry).get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (!reply.isSuccess()) {
            throw reply.getException();
        }
        return state.getMetadata().getVersion();
    }
}
