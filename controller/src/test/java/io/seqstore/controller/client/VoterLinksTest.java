package io.seqstore.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.Messenger;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VoterLinksTest {
    @Test
    void assumesOnlyTheLinksBetweenVotersOfThePreviousRelease() {
        assertThat(countMaxVotes(0, "upgraded", "previous-1")).isEqualTo(1);
        assertThat(countMaxVotes(1, "upgraded", "previous-1")).isEqualTo(2);
        assertThat(countMaxVotes(0, "previous-1", "previous-2")).isEqualTo(2);
        assertThat(countMaxVotes(0, "previous-1", "previous-silent")).isEqualTo(1);
    }

    /** @param reachedCount the number of other voters that the upgraded one reaches */
    private static int countMaxVotes(int reachedCount, String... names) {
        var messenger = (Messenger) Proxy.newProxyInstance(
                Messenger.class.getClassLoader(), new Class<?>[] {Messenger.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("request")) {
                        return null;
                    }
                    byte[] response = new WireWriter().writeVarInt(reachedCount).toByteArray();
                    return ((NodeAddress) arguments[0]).name().endsWith("silent")
                            ? CompletableFuture.failedFuture(StoreException.ofUnavailableShard("no response"))
                            : CompletableFuture.completedFuture(new WireReader(response, 0, response.length));
                });
        List<NodeMetadata> nodes =
                Stream.of(names).map(VoterLinksTest::createNode).toList();
        ClusterMetadata metadata = ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, 1, "uuid", nodes, List.of(), List.of(), List.of(), List.of(), List.of(), List.of()));
        return new VoterLinks(messenger)
                .countMaxVotes(
                        metadata, nodes.stream().map(NodeMetadata::getAddress).toList())
                .join();
    }

    private static NodeMetadata createNode(String name) {
        Endpoint endpoint = new Endpoint(name, 9300);
        Release release = name.startsWith("previous") ? new Release("0.2.0", 1, 1) : Release.CURRENT;
        var descriptor = new NodeDescriptor(name, "rack", name, endpoint, endpoint, true, false, release);
        return new NodeMetadata(descriptor, 1, 1, 1, NodeState.LIVE, 0, false, DiskState.NORMAL, false);
    }
}
