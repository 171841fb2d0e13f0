package io.seqstore.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import io.seqstore.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentRecoveryLaneTest {
    private static final int UNUSED_MESSAGE_TYPE = MessageTypes.NODE_STATISTICS;

    /** A removal follows a closed connection within milliseconds. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(1);

    @Test
    void closedRecoveryConnectionRemovesNoInSyncCopy(@TempDir Path directory) throws Exception {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of());
                AutoCloseable _ = () -> release.complete(true)) {
            ShardId shardId = cluster.createIndex("logs", 1).getShardIds().getFirst();
            ShardMetadata shard = cluster.getNodes().getFirst().getMetadata().getShard(shardId);
            List<Node> replicas = cluster.getNodes().stream()
                    .filter(node -> !node.getName().equals(shard.primaryNode()))
                    .toList();
            Node primary = cluster.getNodes().stream()
                    .filter(node -> !replicas.contains(node))
                    .findAny()
                    .orElseThrow();
            Transport replica = replicas.getFirst().getTransport();
            replica.registerHandler(UNUSED_MESSAGE_TYPE, message -> {
                if (message.getPayload().readBoolean()) {
                    release.join();
                }
                message.respond(new WireWriter());
            });

            // The connection is established before its thread blocks.
            sendRequest(primary, replica, /* blocks= */ false);
            assertThatThrownBy(() -> sendRequest(primary, replica, /* blocks= */ true))
                    .hasMessageContaining("the peer was silent");
            Thread.sleep(OBSERVATION_TIME);

            assertThat(primary.getMetadata().getShard(shardId).inSyncVersion()).isEqualTo(shard.inSyncVersion());
        }
    }

    private static void sendRequest(Node sender, Transport receiver, boolean blocks) {
        sender.getTransport()
                .request(
                        receiver.getLocalAddress(),
                        Lane.RECOVERY,
                        UNUSED_MESSAGE_TYPE,
                        new WireWriter().writeBoolean(blocks),
                        InProcessCluster.TIMEOUT)
                .join();
    }
}
