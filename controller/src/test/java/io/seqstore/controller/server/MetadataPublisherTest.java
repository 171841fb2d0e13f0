package io.seqstore.controller.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.protocol.MetadataPoll;
import io.seqstore.controller.state.AppliedState;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.ControllerState;
import io.seqstore.controller.state.Planner;
import io.seqstore.controller.state.StateChange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataPublisherTest {
    @Test
    void failsThePollThatADelayedPollReplaces() {
        var publisher = new MetadataPublisher(Long.MAX_VALUE);
        var node = new NodeAddress("node-1", new Endpoint("node-1.invalid", 1));
        var current = publisher.handlePoll(node, new MetadataPoll(ClusterWitness.NONE, 0, 0, false), 0);

        var delayed = publisher.handlePoll(node, new MetadataPoll(ClusterWitness.NONE, 30, 7, false), 1);

        assertThat(current).isCompletedExceptionally();
        assertThat(StoreException.from(current.exceptionNow()).getStatus()).isEqualTo(503);
        assertThat(delayed).isNotDone();
    }

    @Test
    void pollOfAnotherClusterIsNotAnswered() {
        var publisher = new MetadataPublisher(Long.MAX_VALUE);
        var foreignPoll = publisher.handlePoll(
                NodeAddress.parse("a@a.invalid:1"),
                new MetadataPoll(new ClusterWitness("other", 1, 7, 2), 1, 0, false),
                0);
        var newPoll = publisher.handlePoll(
                NodeAddress.parse("b@b.invalid:1"), new MetadataPoll(ClusterWitness.NONE, 0, 0, false), 0);
        ControllerState state = ControllerState.EMPTY.applyChange(new Planner(PlacementRule.DEFAULT)
                .planChange(ControllerState.EMPTY, 0, List.of(new Command.InitializeCluster("uuid")))
                .change());

        publisher.setLeaderTerm(1);
        publisher.publishState(new AppliedState(1, state, null));

        assertThat(foreignPoll).isNotDone();
        assertThat(newPoll).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void compressesDeltasOnlyForNodesThatReadThem(boolean readsCompressedDeltas) {
        var publisher = new MetadataPublisher(Long.MAX_VALUE);
        var planner = new Planner(PlacementRule.DEFAULT);
        publisher.setLeaderTerm(1);
        ControllerState state = ControllerState.EMPTY;
        List<MetadataDelta> deltas = new ArrayList<>();
        for (Command command :
                List.of(new Command.InitializeCluster("uuid"), putEntry(1, "1"), putEntry(2, "2".repeat(10_000)))) {
            StateChange change = planner.planChange(state, 0, List.of(command)).change();
            state = state.applyChange(change);
            deltas.add(change.delta());
            publisher.publishState(new AppliedState(deltas.size(), state, change));
        }
        WireWriter request = new MetadataPoll(ClusterWitness.NONE, 1, 1, true).encode();
        if (!readsCompressedDeltas) {
            request.truncate(request.getLength() - 1);
        }

        WireWriter response = publisher
                .handlePoll(NodeAddress.parse("a@a.invalid:1"), MetadataPoll.readFrom(request.toReader()), 0)
                .resultNow();

        WireReader reader = response.toReader();
        assertThat(reader.readVarLong()).isOne();
        ClusterWitness.readFrom(reader);
        assertThat(reader.readLong()).isEqualTo(state.getMetadata().getChecksum());
        assertThat(readsCompressedDeltas ? MetadataPoll.readDeltas(reader) : reader.readList(MetadataDelta::readFrom))
                .isEqualTo(deltas.subList(1, 3));
        assertThat(response.getLength() < 1_000).isEqualTo(readsCompressedDeltas);
    }

    private static Command putEntry(long requestId, String json) {
        return new Command.Transaction(
                requestId, List.of(new MetadataChange.PutEntry("test", "entry", json, MetadataEntry.ANY_VERSION)));
    }

    @Test
    void limitsTheBytesOfSnapshotsInFlight() {
        var publisher = new MetadataPublisher(150_000);
        List<Command> commands = List.of(
                new Command.InitializeCluster("uuid"),
                new Command.Transaction(
                        1,
                        List.of(new MetadataChange.PutEntry(
                                "test", "large", "1".repeat(100_000), MetadataEntry.ANY_VERSION))));
        ControllerState state = ControllerState.EMPTY.applyChange(new Planner(PlacementRule.DEFAULT)
                .planChange(ControllerState.EMPTY, 0, commands)
                .change());
        publisher.publishState(new AppliedState(1, state, null));
        List<NodeAddress> nodes = IntStream.range(0, 10)
                .mapToObj(number -> new NodeAddress("node-" + number, new Endpoint("node.invalid", 1)))
                .toList();
        var responses = nodes.stream()
                .map(node -> publisher.handlePoll(node, new MetadataPoll(ClusterWitness.NONE, 0, 0, false), 0))
                .toList();

        publisher.setLeaderTerm(1);
        assertThat(responses).filteredOn(CompletableFuture::isDone).hasSize(2);

        long version = state.getMetadata().getVersion();
        var smallResponse =
                publisher.handlePoll(nodes.getFirst(), new MetadataPoll(ClusterWitness.NONE, version, 0, false), 1);
        assertThat(smallResponse).isCompleted();
        assertThat(responses).filteredOn(CompletableFuture::isDone).hasSize(3);

        nodes.forEach(node -> publisher.recordHeartbeat(node, 20_000));
        publisher.expirePolls(List.of(), 21_000);
        var lateResponse =
                publisher.handlePoll(nodes.getLast(), new MetadataPoll(ClusterWitness.NONE, 0, 0, false), 24_000);
        assertThat(lateResponse).isNotDone();
        publisher.expirePolls(List.of(), 25_000);
        assertThat(lateResponse.resultNow().getLength()).isGreaterThan(100_000);
    }
}
