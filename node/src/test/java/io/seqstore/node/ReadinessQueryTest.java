package io.seqstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.admin.ReadinessQuery;
import io.seqstore.transport.MessageTypes;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadinessQueryTest {
    @Test
    void keepsAReadyNodeUnlessEachRemainingOneIsCutOffOrSilent(@TempDir Path directory) throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            cluster.createIndex("logs", 3);
            List<Node> nodes = cluster.getNodes();
            ReadinessQuery query = new ReadinessQuery(nodes.getFirst().getPeers());
            WireWriter cutOff = new WireWriter()
                    .writeCollection(List.of("node-0", "node-2"), (name, writer) -> writer.writeString(name))
                    .writeBoolean(true);
            nodes.get(1)
                    .getPeers()
                    .registerHandler(
                            MessageTypes.READ_UNREACHABLE_PEERS,
                            _ -> CompletableFuture.completedFuture(
                                    new WireWriter().writeRawBytes(cutOff.getBuffer(), 0, cutOff.getLength())));
            nodes.get(2)
                    .getPeers()
                    .registerHandler(
                            MessageTypes.READ_UNREACHABLE_PEERS,
                            _ -> CompletableFuture.failedFuture(StoreException.ofUnavailableShard("no answer")));
            ClusterMetadata metadata = nodes.getFirst().getMetadata();

            assertThat(query.keepsReadyNode(metadata, Set.of()).join()).isTrue();
            assertThat(query.keepsReadyNode(metadata, Set.of("node-0")).join()).isFalse();
            assertThat(query.keepsReadyNode(metadata, Set.of("node-0", "node-1", "node-2"))
                            .join())
                    .isTrue();
        }
    }
}
