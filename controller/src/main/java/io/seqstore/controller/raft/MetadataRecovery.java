package io.seqstore.controller.raft;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.protocol.MessageTypes;
import io.seqstore.controller.protocol.MetadataLossReport;
import io.seqstore.controller.state.Command;
import io.seqstore.transport.Lane;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the cluster may continue when Raft cannot show that every committed entry survives: a majority of the
 * controller directories was replaced, or a node has seen metadata that no log contains.
 *
 * <p>The controller with the most advanced log decides, once all voters answer. It approves if no node contradicts its log
 * and every data node proves that it never saw later metadata, since no lost change can then have affected a copy. A new
 * cluster has no data nodes, and passes. Otherwise it writes a {@link MetadataLossReport} and waits for an operator.
 */
final class MetadataRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataRecovery.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final long REPLAY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final RaftOptions options;
    private final Transport transport;
    private final UnmatchedWitnesses unmatchedWitnesses;
    private final MetadataLossReport report;
    private volatile Command.@Nullable AcceptMetadataLoss acceptedLoss;
    private @Nullable String reportedText;
    private boolean previousRoundBlocked;
    private long nextRoundNanos = System.nanoTime();

    MetadataRecovery(RaftOptions options, Transport transport, UnmatchedWitnesses unmatchedWitnesses)
            throws IOException {
        this.options = options;
        this.transport = transport;
        this.unmatchedWitnesses = unmatchedWitnesses;
        report = new MetadataLossReport(options.dataDirectory());
        report.deleteFiles();
    }

    /** Returns the operator's decision until this controller has applied it. */
    Command.@Nullable AcceptMetadataLoss getAcceptedLoss() {
        return acceptedLoss;
    }

    void applyState(AppliedState state) {
        Command.AcceptMetadataLoss command = acceptedLoss;
        if (command != null && command.isAppliedIn(state.metadata())) {
            acceptedLoss = null;
        }
    }

    /** An approval holds only for the directory as it was when the decision was made. */
    void handleApproval(RejoinGate gate, WireReader approval) {
        if (approval.readLong() == gate.getId()) {
            if (approval.hasRemaining()) {
                acceptedLoss = new Command.AcceptMetadataLoss(approval.readLong());
            }
            gate.approveRecovery();
        }
    }

    /** Blocks while it waits for other nodes. Only one thread may call it. */
    void runRound(RaftMember member) throws IOException {
        if (System.nanoTime() - nextRoundNanos < 0) {
            return;
        }
        // These precede the statuses, so the most advanced log contains them unless entries were lost.
        Map<String, ClusterWitness> witnesses = unmatchedWitnesses.findOverdueWitnesses();
        boolean healthy = member.getInfo().getLeaderId() != null && witnesses.isEmpty();
        Map<String, VoterStatus> statuses = healthy ? Map.of() : fetchStatuses(member);
        boolean majorityReplaced = RejoinGate.isMajorityReplaced(
                statuses.values().stream().filter(VoterStatus::isReplaced).count(), statuses.size());
        if (statuses.size() < member.getVoters().size()
                || (witnesses.isEmpty() && !majorityReplaced)
                || !VoterStatus.selectMostAdvanced(statuses).equals(options.nodeName())) {
            withdrawReport();
            return;
        }
        AppliedState state = member.replayLog(member.getLastEntry().getIndex());
        List<String> problems = findProblems(state, statuses, witnesses);
        if (state.metadata().getVersion() > 0) {
            nextRoundNanos = System.nanoTime() + REPLAY_INTERVAL_NANOS;
        }
        if (problems.isEmpty()) {
            sendApprovals(member, statuses, null);
            withdrawReport();
            return;
        }
        if (!previousRoundBlocked) {
            // Just after an approval, the nodes can overtake the replayed log while the directories still count as
            // replaced.
            previousRoundBlocked = true;
            return;
        }
        if (state.metadata().getClusterUuid().isEmpty()) {
            // Empty metadata would make every node delete its copies, so there is nothing that an operator could
            // accept.
            logOnce("no controller has the metadata of the cluster that nodes " + witnesses.keySet()
                    + " belong to; restore path.data/controller, or erase these nodes to form a new cluster");
            return;
        }
        Command.AcceptMetadataLoss command = acceptedLoss;
        if (command == null && report.isAccepted()) {
            LOG.warn("an operator accepted the loss of metadata: {}", problems);
            command = new Command.AcceptMetadataLoss(ThreadLocalRandom.current().nextLong());
            acceptedLoss = command;
        }
        if (command == null) {
            publishReport(problems);
        } else {
            sendApprovals(member, statuses, command);
            withdrawReport();
        }
    }

    private Map<String, VoterStatus> fetchStatuses(RaftMember member) {
        Map<String, VoterStatus> statuses = new ConcurrentHashMap<>();
        VoterStatus.requestAll(transport, member.getVoters(), statuses::put)
                .exceptionally(_ -> null)
                .join();
        return statuses;
    }

    private List<String> findProblems(
            AppliedState state, Map<String, VoterStatus> statuses, Map<String, ClusterWitness> witnesses) {
        List<String> problems = new ArrayList<>();
        List<String> replacedNames = statuses.entrySet().stream()
                .filter(entry -> entry.getValue().isReplaced())
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        if (RejoinGate.isMajorityReplaced(replacedNames.size(), statuses.size())) {
            Map<String, ClusterWitness> exactWitnesses = fetchExactWitnesses(state.metadata());
            exactWitnesses.forEach((nodeName, witness) ->
                    witnesses.merge(nodeName, witness, (seen, exact) -> state.lacksChangesOf(seen) ? seen : exact));
            List<String> unknownNames = state.metadata().getNodes().stream()
                    .filter(node -> node.descriptor().hasDataRole() && !exactWitnesses.containsKey(node.name()))
                    .map(NodeMetadata::name)
                    .toList();
            if (!unknownNames.isEmpty()) {
                problems.add("the directories of controllers " + replacedNames
                        + " are empty, corrupt or restored, and data nodes " + unknownNames
                        + " are down or were rebooted, so they cannot confirm that version="
                        + state.metadata().getVersion() + " is the last");
            }
        }
        witnesses.values().removeIf(witness -> !state.lacksChangesOf(witness));
        if (!witnesses.isEmpty()) {
            problems.add("nodes " + witnesses.keySet() + " have seen changes that the surviving metadata with version="
                    + state.metadata().getVersion() + " lacks");
        }
        return problems;
    }

    /** Omits the nodes that do not answer or do not know the newest version that they have seen. */
    private Map<String, ClusterWitness> fetchExactWitnesses(ClusterMetadata metadata) {
        Map<String, ClusterWitness> witnesses = new ConcurrentHashMap<>();
        waitForAll(metadata.getNodes().stream()
                .map(node -> transport
                        .request(
                                node.getAddress(),
                                Lane.CONTROL,
                                MessageTypes.READ_WITNESS,
                                new WireWriter(0),
                                REQUEST_TIMEOUT)
                        .thenAccept(
                                response -> witnesses.put(response.readString(), ClusterWitness.readFrom(response)))));
        witnesses.values().removeIf(witness -> !witness.clusterUuid().equals(metadata.getClusterUuid()));
        return witnesses;
    }

    private void sendApprovals(
            RaftMember member, Map<String, VoterStatus> statuses, Command.@Nullable AcceptMetadataLoss command) {
        waitForAll(member.getVoters().stream().map(voter -> {
            WireWriter approval = new WireWriter()
                    .writeLong(
                            Objects.requireNonNull(statuses.get(voter.name())).gateId());
            if (command != null) {
                approval.writeLong(command.acceptanceId());
            }
            return transport.request(voter, Lane.CONTROL, MessageTypes.APPROVE_RECOVERY, approval, REQUEST_TIMEOUT);
        }));
    }

    private void publishReport(List<String> problems) throws IOException {
        String text = "the cluster serves no metadata, because committed changes may be lost: "
                + String.join("; ", problems)
                + ". Restart the controllers on their original disks, or start all nodes that still exist and run on node ["
                + options.nodeName()
                + "]: seqstore recover-metadata " + options.dataDirectory().toAbsolutePath() + " --accept-data-loss";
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

    private void withdrawReport() throws IOException {
        previousRoundBlocked = false;
        if (reportedText != null) {
            report.deleteFiles();
            reportedText = null;
        }
    }

    /** A failed request is repeated in the next round. */
    private static void waitForAll(Stream<CompletableFuture<?>> requests) {
        CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null)
                .join();
    }
}
