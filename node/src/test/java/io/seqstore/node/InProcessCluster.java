package io.seqstore.node;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.seqstore.common.Endpoint;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.settings.Settings;
import io.seqstore.node.concurrent.Futures;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Three nodes in this JVM, with real sockets and files. */
final class InProcessCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int NODE_COUNT = 3;

    private final List<Node> nodes = new ArrayList<>();
    private final List<Socket> portReservations = new ArrayList<>();

    /** {@code lastNodeSettings} apply to the last node only. */
    InProcessCluster(Path directory, Map<String, String> lastNodeSettings) throws Exception {
        List<Integer> ports = List.of(reservePort(), reservePort(), reservePort());
        String controllers = IntStream.range(0, NODE_COUNT)
                .mapToObj(index -> "node-" + index + "@127.0.0.1:" + ports.get(index))
                .collect(Collectors.joining(","));
        for (int index = 0; index < NODE_COUNT; index++) {
            String name = "node-" + index;
            Settings settings = new Settings(index == NODE_COUNT - 1 ? lastNodeSettings : Map.of())
                    .withValue("node.name", name)
                    .withValue("node.host_id", name)
                    .withValue("node.processors", 2)
                    .withValue("path.data", directory.resolve(name))
                    .withValue("transport.port", ports.get(index))
                    .withValue("cluster.controllers", controllers);
            nodes.add(Node.start(settings, null));
        }
        Futures.collectResults(
                        nodes,
                        node -> node.joinCluster(new Endpoint("127.0.0.1", 0)).thenApply(ignored -> node))
                .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    List<Node> getNodes() {
        return nodes;
    }

    /** Returns once every node sees three in-sync copies of each shard. */
    IndexMetadata createIndex(String name, int shardCount) {
        return createIndex(name, shardCount, 2);
    }

    IndexMetadata createIndex(String name, int shardCount, int minInSyncCopies) {
        IndexMetadata index = nodes.getFirst()
                .getController()
                .executeTransaction(List.of(new MetadataChange.CreateIndex(
                        name,
                        Map.of(
                                "number_of_shards",
                                String.valueOf(shardCount),
                                "number_of_replicas",
                                "2",
                                "min_in_sync_copies",
                                String.valueOf(minInSyncCopies)),
                        "{}")))
                .join()
                .getIndex(name);
        for (Node node : nodes) {
            node.getController()
                    .waitForMetadata(
                            metadata -> metadata.findIndex(name) != null
                                    && metadata.getShards(index).stream()
                                            .allMatch(shard ->
                                                    shard.inSyncCopies().size() == NODE_COUNT),
                            TIMEOUT)
                    .join();
        }
        return index;
    }

    @Override
    public void close() {
        nodes.parallelStream().forEach(Node::close);
        portReservations.forEach(reservation -> assertDoesNotThrow(reservation::close));
    }

    /** The bound socket keeps the kernel from assigning its port again. It does not listen, so Linux lets a server bind the port too. */
    private int reservePort() throws IOException {
        Socket reservation = new Socket();
        portReservations.add(reservation);
        reservation.setReuseAddress(true);
        reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return reservation.getLocalPort();
    }
}
