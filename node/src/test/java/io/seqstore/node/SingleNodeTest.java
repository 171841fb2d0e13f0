package io.seqstore.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Endpoint;
import io.seqstore.common.settings.Settings;
import io.seqstore.node.catalog.Catalog;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node without {@code cluster.controllers}. */
class SingleNodeTest {
    @TempDir
    Path directory;

    @Test
    void newIndicesHaveNoReplicasAfterANodeWithoutTheDataRoleHasJoined() throws Exception {
        try (Node node = startNode("first", Map.of());
                Node joinedNode = startNode(
                        "second",
                        Map.of(
                                "node.roles",
                                "controller",
                                "cluster.controllers",
                                node.getTransport().getLocalAddress().toString()))) {
            assertThat(node.getController().fetchLatestMetadata().join().getNodes())
                    .hasSize(2);

            var joinedCatalog =
                    new Catalog(joinedNode.getSettings(), joinedNode.getController(), joinedNode.getPeers());
            assertThatThrownBy(joinedCatalog::getDefaultSettings, "a starting node does not answer yet")
                    .hasMessageContaining("[first]");
            var catalog = new Catalog(node.getSettings(), node.getController(), node.getPeers());

            assertThat(catalog.getDefaultSettings()).containsEntry("index.number_of_replicas", "0");
            assertThat(joinedCatalog.getDefaultSettings()).isEqualTo(catalog.getDefaultSettings());
        }
    }

    private Node startNode(String name, Map<String, String> settings) throws Exception {
        Node node = Node.start(
                new Settings(settings)
                        .withValue("node.name", name)
                        .withValue("node.processors", 1)
                        .withValue("path.data", directory.resolve(name))
                        .withValue("path.runtime", directory.resolve("runtime"))
                        .withValue("transport.port", 0),
                null);
        node.joinCluster(new Endpoint("127.0.0.1", 0)).get(InProcessCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        return node;
    }
}
