package io.seqstore.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MessageTypesTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int LEVEL_3_TYPE = MessageTypes.TASKS;

    @Test
    void declaresEachNumberOnceWithASupportedLevel() throws IllegalAccessException {
        List<Integer> numbers = new ArrayList<>();
        for (Field field : MessageTypes.class.getFields()) {
            numbers.add(field.getInt(null));
            assertThat(MessageTypes.getFeatureLevel(field.getInt(null)))
                    .as(field.getName())
                    .isBetween(Release.CURRENT.minFeatureLevel(), Release.CURRENT.maxFeatureLevel());
        }
        assertThat(numbers).isNotEmpty().doesNotHaveDuplicates();
        assertThatThrownBy(() -> MessageTypes.declareType(MessageTypes.WRITE, Release.FEATURE_LEVEL_0_4_0))
                .hasMessage("messageType=41 is already in use");
    }

    @Test
    void levelTwoHasTheTypesThatRelease030Serves() {
        assertThat(IntStream.range(0, MessageTypes.TYPE_COUNT)
                        .filter(type -> MessageTypes.getFeatureLevel(type) == Release.FEATURE_LEVEL_0_3_0))
                .containsExactly(
                        1, 2, 3, 4, 5, 6, 7, 8, 9, 11, 12, 18, 19, 20, 40, 41, 42, 43, 44, 45, 46, 47, 48, 60, 95, 96,
                        97, 98, 100, 101, 102, 103, 104, 105, 106, 107, 108, 109, 110, 111, 112, 113, 120, 121, 130,
                        131, 140, 141, 142);
    }

    @Test
    void refusesTheHandlerOfAnUndeclaredType() throws IOException {
        try (Transport transport = startTransport("node")) {
            assertThatThrownBy(() -> transport.registerHandler(10, _ -> {})).hasMessageContaining("is not declared");
        }
    }

    @Test
    void sendsATypeAboveTheClusterLevelOnlyToANodeThatSupportsIt() throws IOException {
        try (Transport sender = startTransport("sender");
                Transport receiver = startTransport("receiver")) {
            AtomicInteger receivedCount = new AtomicInteger();
            receiver.registerHandler(LEVEL_3_TYPE, message -> {
                receivedCount.incrementAndGet();
                message.respond(new WireWriter());
            });
            NodeAddress address = receiver.getLocalAddress();

            sender.setMetadataSupplier(() -> createMetadata(address, new Release("0.3.0", 1, 2)));
            assertThat(sender.send(address, Lane.SEARCH, LEVEL_3_TYPE, new WireWriter()))
                    .isFalse();
            for (CompletableFuture<WireReader> response : sendRequests(sender, address)) {
                StoreException failure = response.handle((_, cause) -> StoreException.from(cause))
                        .join();
                assertThat(failure).hasMessageContaining("needs feature level 3");
                assertThat(failure.getStatus()).isEqualTo(503);
            }

            sender.setMetadataSupplier(() -> createMetadata(address, Release.CURRENT));
            sendRequests(sender, address).forEach(CompletableFuture::join);
            assertThat(receivedCount).hasValue(2);

            // After a restart, the data directory has the level before any metadata arrives.
            sender.setMetadataSupplier(() -> ClusterMetadata.EMPTY);
            sender.setFeatureLevel(Release.FEATURE_LEVEL_0_4_0);
            sendRequests(sender, address).forEach(CompletableFuture::join);
            assertThat(receivedCount).hasValue(4);
        }
    }

    private static List<CompletableFuture<WireReader>> sendRequests(Transport sender, NodeAddress address) {
        return List.of(
                sender.request(address, Lane.SEARCH, LEVEL_3_TYPE, new WireWriter(), TIMEOUT),
                sender.requestWithLowPriority(address, Lane.SEARCH, LEVEL_3_TYPE, WireWriter::new, TIMEOUT, TIMEOUT));
    }

    private static Transport startTransport(String nodeName) throws IOException {
        return Transport.start(
                Settings.EMPTY
                        .withValue("node.name", nodeName)
                        .withValue("transport.port", 0)
                        .withValue("node.processors", 1),
                null);
    }

    /** Returns a cluster at level 2 with one node. */
    private static ClusterMetadata createMetadata(NodeAddress address, Release release) {
        var descriptor = new NodeDescriptor(
                address.name(), "rack", "host", address.endpoint(), address.endpoint(), false, true, release);
        var node = new NodeMetadata(descriptor, 1, 1, 1, NodeState.LIVE, 0, false, DiskState.NORMAL, false);
        return ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0,
                1,
                "uuid",
                List.of(node),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(FeatureLevels.createEntry(Release.FEATURE_LEVEL_0_3_0, 1)),
                List.of()));
    }
}
