package io.seqstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.DerivedIndices;
import io.seqstore.node.write.BacklogCharges;
import io.seqstore.transport.MessageTypes;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BacklogExemptionTest {
    /** Only the REST server handles it. */
    private static final int UNUSED_MESSAGE_TYPE = MessageTypes.NODE_STATISTICS;

    private record FixedBacklog(double ratio, Map<Long, Long> weights) implements DerivedIndices {
        @Override
        public double getBacklogRatio() {
            return ratio;
        }

        @Override
        public Map<Long, Long> getBacklogWeights() {
            return weights;
        }

        @Override
        public Statistics getStatistics(ShardId shardId) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> flushIndex(ShardId shardId) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> forceMergeIndex(ShardId shardId) {
            throw new UnsupportedOperationException();
        }
    }

    @Test
    void exemptsASmallIndexFromTheBacklogOfAnotherNode(@TempDir Path directory) throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            ShardId flood = cluster.createIndex("flood", 1).getShardIds().getFirst();
            ShardId small = cluster.createIndex("small", 1).getShardIds().getFirst();
            List<Node> nodes = cluster.getNodes();
            BacklogCharges first = createCharges(nodes.get(0), new FixedBacklog(0.01, Map.of(small.indexId(), 100L)));
            createCharges(nodes.get(1), new FixedBacklog(0, Map.of()));
            createCharges(
                    nodes.get(2), new FixedBacklog(0.9, Map.of(flood.indexId(), 500_000L, small.indexId(), 100L)));

            assertThat(first.isExempt(small, 90))
                    .as("before the nodes have answered")
                    .isFalse();
            long deadlineNanos = System.nanoTime() + InProcessCluster.TIMEOUT.toNanos();
            while (!first.isExempt(small, 90)) {
                assertThat(System.nanoTime() - deadlineNanos)
                        .as("nanoseconds past the timeout")
                        .isNegative();
                Thread.sleep(10);
            }

            assertThat(first.isExempt(flood, 90)).isFalse();
            assertThat(first.isExempt(small, 150)).isFalse();
        }
    }

    private static BacklogCharges createCharges(Node node, DerivedIndices backlog) {
        return new BacklogCharges(
                new Peers(node.getName(), node.getTransport(), node::getMetadata), backlog, UNUSED_MESSAGE_TYPE);
    }
}
