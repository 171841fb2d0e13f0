package io.seqstore.controller.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.port.Messenger;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.protocol.MetadataLossReport;
import io.seqstore.controller.raft.MemberStatus;
import io.seqstore.controller.raft.Raft;
import io.seqstore.controller.raft.RaftLog;
import io.seqstore.controller.state.AppliedState;
import io.seqstore.controller.state.Command.AcceptMetadataLoss;
import io.seqstore.storage.io.Disk;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the cluster may continue when Raft cannot show that every committed entry survives: a majority of the
 * controller directories was replaced, or a node has seen metadata that no log contains. Confined to its event loop.
 *
 * <p>The controller with the most advanced log decides, once all voters answer. It approves if no node contradicts its log
 * and every data node proves that it never saw later metadata, since no lost change can then have affected a copy. A new
 * cluster has no data nodes, and passes. Otherwise it writes a {@link MetadataLossReport} and waits for an operator.
 */
public final class MetadataRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataRecovery.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final long REPLAY_INTERVAL_MILLIS = 1_000;

    /** Also that of a member whose directory cannot be written. */
    private static final long NO_GATE_ID = 0;

    private final String nodeName;
    private final Raft raft;
    private final EventLoop loop;
    private final Messenger messenger;
    private final Path dataDirectory;
    private final RandomGenerator random;
    private final Function<RaftLog, AppliedState> logReplayer;
    private final MetadataLossReport report;
    private final AcceptedLossFile acceptedLossFile;
    private final UnmatchedWitnesses unmatchedWitnesses = new UnmatchedWitnesses();
    private @Nullable AcceptMetadataLoss acceptedLoss;
    private @Nullable AcceptMetadataLoss lossWithSkippedTerms;
    private @Nullable String reportedText;
    private boolean previousRoundBlocked;
    private boolean roundRunning;
    private long elapsedMillis;
    private long nextRoundMillis;

    /** {@code logReplayer} returns the state that would result if the whole log were committed. */
    public MetadataRecovery(
            String nodeName,
            Raft raft,
            EventLoop loop,
            Messenger messenger,
            Disk disk,
            Path dataDirectory,
            RandomGenerator random,
            Function<RaftLog, AppliedState> logReplayer) {
        this.nodeName = nodeName;
        this.raft = raft;
        this.loop = loop;
        this.messenger = messenger;
        this.dataDirectory = dataDirectory;
        this.random = random;
        this.logReplayer = logReplayer;
        report = new MetadataLossReport(disk, dataDirectory);
        acceptedLossFile = new AcceptedLossFile(disk, dataDirectory);
    }

    /** Any thread may call it, before the event loop uses this object. */
    public void start() throws IOException {
        report.deleteFiles();
        acceptedLoss = acceptedLossFile.readLoss(random);
        updateWitnessedIndex();
        messenger.registerHandler(
                MessageTypes.APPROVE_RECOVERY,
                (_, approval) -> completedFuture(approval).thenComposeAsync(this::handleApproval, loop));
    }

    /** Notes what a node has seen committed. No candidate with a shorter log is supported. */
    public void recordWitness(String witnessName, ClusterWitness witness) {
        unmatchedWitnesses.recordWitness(witnessName, witness, elapsedMillis);
        updateWitnessedIndex();
    }

    /** Sets the state that the witnesses are compared with. */
    public void recordAppliedState(AppliedState state) {
        unmatchedWitnesses.applyState(state);
        if (acceptedLoss != null && acceptedLoss.isAppliedIn(state.metadata())) {
            setAcceptedLoss(null);
        }
        updateWitnessedIndex();
    }

    /** Returns whether the recorded state is known to lack a change, so that it must not be served. */
    public boolean isStateIncomplete() {
        return !unmatchedWitnesses.isEmpty() || acceptedLoss != null;
    }

    /** Returns the command that a leader must commit before any other, if an operator has accepted a loss. */
    public @Nullable AcceptMetadataLoss getAcceptedLoss() {
        return acceptedLoss;
    }

    private void setAcceptedLoss(@Nullable AcceptMetadataLoss loss) {
        if (!Objects.equals(loss, acceptedLoss)) {
            acceptedLossFile.writeLoss(loss);
            acceptedLoss = loss;
        }
    }

    private void updateWitnessedIndex() {
        raft.setWitnessedIndex(acceptedLoss == null ? unmatchedWitnesses.getMaxRaftIndex() : -1);
    }

    private CompletableFuture<WireWriter> handleApproval(WireReader approval) {
        long gateId = approval.readLong();
        if (approval.readBoolean()) {
            setAcceptedLoss(new AcceptMetadataLoss(approval.readLong()));
            updateWitnessedIndex();
            if (!Objects.equals(acceptedLoss, lossWithSkippedTerms)) {
                lossWithSkippedTerms = acceptedLoss;
                raft.skipTerms();
            }
        }
        return raft.approveRejoin(gateId).thenApply(_ -> new WireWriter(0));
    }

    /** Starts a round if one is due. A failed round or request is repeated in the next round. */
    public void advanceTime(long tickMillis) {
        elapsedMillis += tickMillis;
        if (isLossFromEarlierProcess() && raft.hasLeader()) {
            discardAbandonedLoss();
        }
        if (roundRunning || elapsedMillis < nextRoundMillis) {
            return;
        }
        // These precede the statuses, so the most advanced log contains them unless entries were lost.
        Map<String, ClusterWitness> witnesses = unmatchedWitnesses.findOverdueWitnesses(elapsedMillis);
        if (raft.hasLeader() && witnesses.isEmpty()) {
            withdrawReport();
            return;
        }
        roundRunning = true;
        compareWithLog(witnesses.values())
                .thenCompose(_ -> raft.fetchStatuses())
                .thenComposeAsync(statuses -> examineStatuses(statuses, witnesses), loop)
                .whenCompleteAsync(
                        (_, failure) -> {
                            roundRunning = false;
                            if (failure != null) {
                                LOG.warn("cannot check the Raft log for lost entries: {}", failure.toString());
                            }
                        },
                        loop);
    }

    private boolean isLossFromEarlierProcess() {
        return acceptedLoss != null && lossWithSkippedTerms == null;
    }

    /** A leader that serves has committed the loss, or runs on a disk that was not part of that recovery. */
    private void discardAbandonedLoss() {
        for (NodeAddress voter : raft.getVoters()) {
            messenger
                    .request(voter, MessageTypes.READ_VERSION, new WireWriter(0), REQUEST_TIMEOUT)
                    .thenRunAsync(
                            () -> {
                                if (isLossFromEarlierProcess()) {
                                    setAcceptedLoss(null);
                                    updateWitnessedIndex();
                                }
                            },
                            loop);
        }
    }

    /** Before an election, the applied state is only that of the snapshot. */
    private CompletableFuture<?> compareWithLog(Collection<ClusterWitness> witnesses) {
        if (raft.hasLeader() || unmatchedWitnesses.hasCompared(witnesses)) {
            return completedFuture(null);
        }
        return raft.readLog()
                .handleAsync(
                        (log, failure) -> {
                            // A directory that is not open takes no part in an election.
                            if (failure == null) {
                                unmatchedWitnesses.compareWithLog(logReplayer.apply(log));
                                updateWitnessedIndex();
                            }
                            return true;
                        },
                        loop);
    }

    private CompletableFuture<?> examineStatuses(
            Map<String, MemberStatus> statuses, Map<String, ClusterWitness> witnesses) {
        List<NodeAddress> voters = raft.getVoters();
        boolean majorityReplaced = MemberStatus.isMajorityReplaced(statuses.values());
        if (!voters.stream().allMatch(voter -> statuses.containsKey(voter.name()))
                || (witnesses.isEmpty() && !majorityReplaced)
                || !selectMostAdvanced(statuses).equals(nodeName)) {
            withdrawReport();
            return completedFuture(null);
        }
        return raft.readLog()
                .thenApplyAsync(logReplayer, loop)
                .thenCompose(state -> fetchExactWitnesses(majorityReplaced ? state.metadata() : ClusterMetadata.EMPTY)
                        .thenAcceptAsync(
                                exactWitnesses -> {
                                    List<String> problems = findProblems(state, statuses, witnesses, exactWitnesses);
                                    if (decideRecovery(state.metadata(), problems, witnesses.keySet())) {
                                        // An approval that no gate needs yet would cover a later loss of disks.
                                        if (majorityReplaced || !problems.isEmpty()) {
                                            sendApprovals(voters, statuses, !problems.isEmpty());
                                        }
                                        withdrawReport();
                                    }
                                },
                                loop));
    }

    /** Returns whether the cluster may continue. Otherwise it reports the {@code problems}. */
    private boolean decideRecovery(ClusterMetadata metadata, List<String> problems, Set<String> witnessNames) {
        if (metadata.getVersion() > 0) {
            nextRoundMillis = elapsedMillis + REPLAY_INTERVAL_MILLIS;
        }
        if (problems.isEmpty()) {
            return true;
        } else if (!previousRoundBlocked) {
            // Just after an approval, nodes can overtake the replayed log while the directories still count as
            // replaced.
            previousRoundBlocked = true;
            return false;
        } else if (metadata.getClusterUuid().isEmpty()) {
            // Empty metadata would make every node delete its copies, so there is nothing to accept.
            logOnce("no controller has the metadata of the cluster that nodes " + witnessNames
                    + " belong to; restore path.data/raft, or erase these nodes to form a new cluster");
            return false;
        }
        try {
            if (acceptedLoss == null && report.isAccepted()) {
                LOG.warn("an operator accepted the loss of metadata: {}", problems);
                setAcceptedLoss(new AcceptMetadataLoss(random.nextLong()));
            } else if (acceptedLoss == null) {
                publishReport(problems);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return acceptedLoss != null;
    }

    private static List<String> findProblems(
            AppliedState state,
            Map<String, MemberStatus> statuses,
            Map<String, ClusterWitness> witnesses,
            Map<String, ClusterWitness> exactWitnesses) {
        List<String> problems = new ArrayList<>();
        exactWitnesses.forEach((name, witness) ->
                witnesses.merge(name, witness, (seen, exact) -> state.lacksChangesOf(seen) ? seen : exact));
        List<String> unknownNames = state.metadata().getNodes().stream()
                .filter(node -> node.descriptor().hasDataRole() && !exactWitnesses.containsKey(node.name()))
                .map(NodeMetadata::name)
                .toList();
        if (MemberStatus.isMajorityReplaced(statuses.values()) && !unknownNames.isEmpty()) {
            List<String> replacedNames = statuses.entrySet().stream()
                    .filter(entry -> entry.getValue().isReplaced())
                    .map(Map.Entry::getKey)
                    .toList();
            problems.add("the directories of controllers " + replacedNames
                    + " are empty, corrupt or restored, and data nodes " + unknownNames
                    + " are down or were rebooted, so they cannot confirm that version="
                    + state.metadata().getVersion() + " is the last");
        }
        witnesses.values().removeIf(witness -> !state.lacksChangesOf(witness));
        if (!witnesses.isEmpty()) {
            problems.add("nodes " + witnesses.keySet() + " have seen changes that the surviving metadata with version="
                    + state.metadata().getVersion() + " lacks");
        }
        return problems;
    }

    /** Omits the nodes that do not answer or do not know the newest version that they have seen. */
    private CompletableFuture<Map<String, ClusterWitness>> fetchExactWitnesses(ClusterMetadata metadata) {
        Map<String, ClusterWitness> witnesses = new TreeMap<>();
        return CompletableFuture.allOf(metadata.getNodes().stream()
                        .map(node -> messenger
                                .request(
                                        node.getAddress(),
                                        MessageTypes.READ_WITNESS,
                                        new WireWriter(0),
                                        REQUEST_TIMEOUT)
                                .thenAcceptAsync(
                                        response ->
                                                witnesses.put(response.readString(), ClusterWitness.readFrom(response)),
                                        loop))
                        .toArray(CompletableFuture[]::new))
                .handleAsync(
                        (_, _) -> {
                            witnesses
                                    .values()
                                    .removeIf(witness -> !witness.clusterUuid().equals(metadata.getClusterUuid()));
                            return witnesses;
                        },
                        loop);
    }

    /**
     * An approval opens only the directory as it was when the decision was made. Any voter can be elected then, so all first record
     * an accepted loss, from an approval that names no gate.
     */
    private void sendApprovals(List<NodeAddress> voters, Map<String, MemberStatus> statuses, boolean lossAccepted) {
        AcceptMetadataLoss loss = lossAccepted ? acceptedLoss : null;
        CompletableFuture.allOf(voters.stream()
                        .filter(voter -> lossAccepted
                                && requireNonNull(statuses.get(voter.name())).gateId() != NO_GATE_ID)
                        .map(voter -> messenger.request(
                                voter,
                                MessageTypes.APPROVE_RECOVERY,
                                encodeApproval(NO_GATE_ID, loss),
                                REQUEST_TIMEOUT))
                        .toArray(CompletableFuture[]::new))
                .thenRun(() -> voters.forEach(voter -> messenger.send(
                        voter,
                        MessageTypes.APPROVE_RECOVERY,
                        encodeApproval(
                                requireNonNull(statuses.get(voter.name())).gateId(), loss))));
    }

    private static WireWriter encodeApproval(long gateId, @Nullable AcceptMetadataLoss loss) {
        WireWriter approval = new WireWriter().writeLong(gateId).writeBoolean(loss != null);
        return loss == null ? approval : approval.writeLong(loss.acceptanceId());
    }

    private void publishReport(List<String> problems) throws IOException {
        String text = "the cluster serves no metadata, because committed changes may be lost: "
                + String.join("; ", problems)
                + ". Restart the controllers on their original disks, or start all nodes that still exist and run on node ["
                + nodeName + "]: seqstore recover-metadata " + dataDirectory.toAbsolutePath() + " --accept-data-loss";
        logOnce(text);
        if (!text.equals(report.readReport())) {
            report.writeReport(text);
        }
    }

    private void logOnce(String text) {
        if (!text.equals(reportedText)) {
            LOG.error("{}", text);
            reportedText = text;
        }
    }

    private void withdrawReport() {
        previousRoundBlocked = false;
        if (reportedText != null) {
            try {
                report.deleteFiles();
                reportedText = null;
            } catch (IOException e) {
                LOG.warn("cannot delete the report of lost metadata: {}", e.toString());
            }
        }
    }

    /** Returns the first name among equals. */
    private static String selectMostAdvanced(Map<String, MemberStatus> statuses) {
        return Collections.max(
                        statuses.entrySet(), Map.Entry.comparingByValue(Comparator.comparing(MemberStatus::lastEntry)))
                .getKey();
    }
}
