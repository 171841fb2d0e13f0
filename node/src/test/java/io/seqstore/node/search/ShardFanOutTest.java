package io.seqstore.node.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Endpoint;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.read.CopyChooser;
import io.seqstore.node.read.Preference;
import io.seqstore.node.search.scheduling.SearchAdmission;
import io.seqstore.node.search.view.ViewRenewer;
import io.seqstore.search.task.SearchTask;
import io.seqstore.transport.MessageTypes;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One shard on the nodes "primary" and "replica", which answer with prepared failures and then succeed. */
@Timeout(60)
class ShardFanOutTest {
    private static final ShardTarget TARGET = new ShardTarget(0, new ShardId(1, 0));
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private final StoreException notReadyError = new StoreException(503, ViewRenewer.NOT_READY_ERROR_TYPE, "no view");
    private final StoreException overloadError = new StoreException(429, SearchAdmission.OVERLOAD_ERROR_TYPE, "late");

    private final Map<String, Transport> transports = new TreeMap<>();
    private final Queue<Supplier<ShardFailure>> failures = new ConcurrentLinkedQueue<>();
    private final List<String> askedNodes = new CopyOnWriteArrayList<>();
    private final List<Boolean> idleRequirements = new CopyOnWriteArrayList<>();
    private final CopyChooser chooser = new CopyChooser(_ -> false);

    @BeforeEach
    void startNodes() throws IOException {
        Settings settings = Settings.EMPTY.withValue("transport.port", 0).withValue("node.processors", 1);
        for (String name : List.of("primary", "replica")) {
            Transport transport = Transport.start(settings.withValue("node.name", name), null);
            transports.put(name, transport);
            transport.registerHandler(MessageTypes.QUERY, message -> {
                askedNodes.add(name);
                idleRequirements.add(NodeRequest.readFrom(message.getPayload()).requiresIdleNode());
                message.respond(new WireWriter()
                        .writeCollection(
                                Stream.ofNullable(failures.poll())
                                        .map(Supplier::get)
                                        .toList(),
                                ShardFailure::writeTo));
            });
        }
    }

    @AfterEach
    void stopNodes() {
        transports.values().forEach(Transport::close);
    }

    private ClusterMetadata createMetadata() {
        List<NodeMetadata> nodes = new ArrayList<>();
        List<InSyncCopy> inSyncCopies = new ArrayList<>();
        List<AssignedCopy> assignedCopies = new ArrayList<>();
        transports.forEach((name, transport) -> {
            Endpoint endpoint = transport.getLocalEndpoint();
            NodeDescriptor descriptor = new NodeDescriptor(name, name, name, endpoint, endpoint, false, true);
            nodes.add(new NodeMetadata(descriptor, 1, 1, 1, NodeState.LIVE, 0, false, DiskState.NORMAL, false));
            inSyncCopies.add(new InSyncCopy(nodes.size(), name, 1));
            assignedCopies.add(AssignedCopy.of(nodes.size(), name).withIndexBehind(false));
        });
        IndexMetadata index =
                new IndexMetadata(1, "logs", 0, IndexSettings.parse(Map.of()), List.of(new MappingVersion("{}", 1000)));
        ShardMetadata shard = ShardMetadata.createUnassigned(TARGET.shardId())
                .withAssignedCopies(assignedCopies)
                .withInSyncCopies(inSyncCopies)
                .withPrimary("primary");
        return ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, 1, "uuid", nodes, List.of(), List.of(index), List.of(), List.of(shard), List.of(), List.of()));
    }

    private List<String> searchShard(Preference preference) throws InterruptedException {
        ClusterMetadata metadata = createMetadata();
        Peers peers = new Peers("replica", transports.get("replica"), () -> metadata);
        SearchTask task = new SearchTask(new SearchTask.Budget(1 << 20), TIMEOUT);
        ShardFanOut fanOut = new ShardFanOut(peers, chooser, task, SearchMessage.QUERY, preference, false, TIMEOUT) {
            @Override
            void writeRequest(String nodeName, long contextId, WireWriter writer) {}

            @Override
            @Nullable
            NodeTiming readResponse(String nodeName, long contextId, List<ShardTarget> targets, WireReader reader) {
                return null;
            }
        };
        fanOut.addTargets(List.of(TARGET));
        assertThat(fanOut.awaitResponses()).isEmpty();
        return askedNodes;
    }

    @Test
    void staysWithAPrimaryThatAwaitsItsBarrierButLeavesOneThatDoesNotIndex() throws InterruptedException {
        failures.add(() -> new ShardFailure(TARGET, "primary", notReadyError, /* awaitsBarrier= */ true));
        failures.add(() -> new ShardFailure(TARGET, "primary", notReadyError, /* awaitsBarrier= */ false));

        assertThat(searchShard(Preference.DEFAULT)).containsExactly("primary", "primary", "replica");
    }

    @Test
    void leavesAReplicaThatAwaitsItsBarrier() throws InterruptedException {
        failures.add(() -> new ShardFailure(TARGET, "replica", notReadyError, /* awaitsBarrier= */ true));

        assertThat(searchShard(Preference.parse("_local", "replica"))).containsExactly("replica", "primary");
    }

    @Test
    void refusalFailsTheSearchWithoutAnotherCopy() {
        failures.add(() -> {
            throw overloadError;
        });

        assertThatThrownBy(() -> searchShard(Preference.DEFAULT))
                .isInstanceOfSatisfying(
                        StoreException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(429));
        assertThat(askedNodes).containsExactly("primary");
    }

    @Test
    void refusalOfAnOffloadedNodeIsRetriedOnAnotherCopy() throws InterruptedException {
        failures.add(() -> {
            long secondNanos = TimeUnit.SECONDS.toNanos(1);
            for (int second = 0; second < 2; second++) {
                chooser.recordSearch(
                        new CopyChooser.SearchScope("logs", Map.of(), 2),
                        Map.of("primary", 2 * secondNanos, "replica", 0L),
                        System.nanoTime() + second * secondNanos);
            }
            throw overloadError;
        });

        assertThat(searchShard(Preference.DEFAULT)).containsExactly("primary", "replica");
    }

    private void addFullQueueRefusal() {
        failures.add(() -> {
            throw SearchContexts.createFullQueueError();
        });
    }

    private void assertSearchGetsFullQueueError() {
        assertThatThrownBy(() -> searchShard(Preference.DEFAULT))
                .isInstanceOfSatisfying(
                        StoreException.class,
                        error -> assertThat(SearchContexts.isFullQueueError(error))
                                .isTrue());
    }

    @Test
    void fullQueueIsRetriedOnACopyThatMustBeIdle() throws InterruptedException {
        addFullQueueRefusal();

        assertThat(searchShard(Preference.DEFAULT)).containsExactly("primary", "replica");
        assertThat(idleRequirements).containsExactly(false, true);
    }

    @Test
    void fullQueueFailsTheSearchOnceEachCopyHasRefused() {
        addFullQueueRefusal();
        addFullQueueRefusal();

        assertSearchGetsFullQueueError();
        assertThat(askedNodes).containsExactly("primary", "replica");
    }

    @Test
    void fullQueueIsReportedIfTheRetryFailsOtherwise() {
        addFullQueueRefusal();
        failures.add(() -> new ShardFailure(TARGET, "replica", notReadyError));

        assertSearchGetsFullQueueError();
        assertThat(askedNodes).containsExactly("primary", "replica");
    }

    @Test
    void fullQueueIsNotRetriedOnANodeThatHasJustRefused() {
        chooser.recordRefusal("replica", System.nanoTime() + TIMEOUT.toNanos());
        addFullQueueRefusal();

        assertSearchGetsFullQueueError();
        assertThat(askedNodes).containsExactly("primary");
    }

    @Test
    void exceededMemoryLimitIsNotRetried() {
        failures.add(() -> {
            throw StoreException.ofOverload("the search exceeds [search.memory_limit]");
        });

        assertThatThrownBy(() -> searchShard(Preference.DEFAULT)).hasMessageContaining("search.memory_limit");
        assertThat(askedNodes).containsExactly("primary");
    }
}
