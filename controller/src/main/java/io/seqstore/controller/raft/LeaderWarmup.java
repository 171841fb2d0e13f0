package io.seqstore.controller.raft;

import io.seqstore.common.settings.ControllerAddress;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.state.Command;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;

/**
 * Leads a temporary Raft group of one voter, which sends no message. A follower would otherwise load and link the leader's
 * classes during its first failover, while writes wait. See journal/141-failover-trace.md.
 */
final class LeaderWarmup implements RaftNode.Listener {
    private static final long TIMEOUT_SECONDS = 30;

    private final Semaphore readyTerms = new Semaphore(0);

    private LeaderWarmup() {}

    /** Commits an entry in each of two terms, in a new subdirectory of {@code parent}, and returns the last entry. */
    static TermIndex leadTemporaryGroup(Path parent, Transport transport)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Path directory = Files.createTempDirectory(parent, "seqstore-warmup-");
        ControllerAddress voter = new ControllerAddress(directory.getFileName().toString(), transport.getLocalEndpoint());
        RaftOptions options = new RaftOptions(
                voter.name(), directory, directory, List.of(voter), Duration.ZERO, RaftOptions.DEFAULT_SNAPSHOT_INTERVAL);
        LeaderWarmup warmup = new LeaderWarmup();
        try (RaftMember member = new RaftMember(options, transport, warmup, () -> -1, options.createProperties(1, false))) {
            warmup.commitEntry(member);
            member.requestNewTerm(member.getInfo().getCurrentTerm());
            member.startNewTermIfNeeded();
            warmup.commitEntry(member);
            return member.getLastEntry();
        } finally {
            FileUtils.deleteFully(directory);
        }
    }

    @Override
    public void onStateApplied(AppliedState state) {}

    @Override
    public void onLeaderReady() {
        readyTerms.release();
    }

    private void commitEntry(RaftMember member) throws IOException, InterruptedException, ExecutionException, TimeoutException {
        if (!readyTerms.tryAcquire(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
            throw new TimeoutException("the temporary Raft group had no leader after " + TIMEOUT_SECONDS + " s");
        }
        member.appendEntry(new WireWriter().writeLong(0).writeCollection(List.of(new Command.Tick()), Command::writeTo))
                .get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
