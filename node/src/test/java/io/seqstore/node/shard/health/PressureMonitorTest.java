package io.seqstore.node.shard.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.Peers;
import io.seqstore.transport.MessageTypes;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class PressureMonitorTest {
    @Test
    void fullDiskOfAnAssignedCopyBlocksNoWriteBeforeTheFirstTerm() throws IOException {
        ShardMetadata shard =
                ShardMetadata.createUnassigned(new ShardId(1, 0)).withAssignedCopy(AssignedCopy.of(1, "local"));
        var metadata = new AtomicReference<>(createMetadata(shard));
        Settings settings = Settings.EMPTY.withValue("transport.port", 0).withValue("node.processors", 1);
        try (Transport transport = Transport.start(settings, null)) {
            var monitor = new PressureMonitor(new Peers("local", transport, metadata::get));
            assertThat(monitor.findFloodStageBlock(shard.shardId())).isNull();

            metadata.set(createMetadata(shard.withPrimaryTerm(1)));
            assertThat(monitor.findFloodStageBlock(shard.shardId()).reason()).contains("[local]");
        }
    }

    @Test
    void overlappingPollsReportTheRoundTripOfTheFirst() throws Exception {
        Settings settings = Settings.EMPTY.withValue("transport.port", 0).withValue("node.processors", 1);
        try (Transport transport = Transport.start(settings.withValue("node.name", "sender"), null);
                Transport peer = Transport.start(settings.withValue("node.name", "local"), null)) {
            var delivery = new CompletableFuture<Boolean>();
            peer.registerHandler(
                    MessageTypes.PRESSURE,
                    message -> message.respondWhenComplete(
                            delivery.thenApply(_ -> NodePressure.NONE.writeTo(new WireWriter()))));
            ClusterMetadata metadata =
                    createMetadata(ShardMetadata.createUnassigned(new ShardId(1, 0)), peer.getLocalEndpoint());
            var monitor = new PressureMonitor(new Peers("sender", transport, () -> metadata));

            var _ = monitor.pollPeer("local");
            Thread.sleep(200);
            CompletableFuture<Long> roundTripMillis = monitor.pollPeer("local");
            delivery.complete(true);

            // A timeout counts as slow too.
            assertThat(roundTripMillis.exceptionally(_ -> Long.MAX_VALUE).join())
                    .isGreaterThanOrEqualTo(200);
        }
    }

    private static ClusterMetadata createMetadata(ShardMetadata shard) {
        return createMetadata(shard, new Endpoint("host", 9300));
    }

    private static ClusterMetadata createMetadata(ShardMetadata shard, Endpoint endpoint) {
        var descriptor = new NodeDescriptor("local", "rack", "host", endpoint, endpoint, false, true);
        var node = new NodeMetadata(descriptor, 1, 1, 1, NodeState.LIVE, 0, false, DiskState.AT_FLOOD_STAGE, false);
        var index =
                new IndexMetadata(1, "logs", 0, IndexSettings.parse(Map.of()), List.of(new MappingVersion("{}", 1000)));
        return ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0,
                1,
                "uuid",
                List.of(node),
                List.of(),
                List.of(index),
                List.of(),
                List.of(shard),
                List.of(),
                List.of()));
    }
}
