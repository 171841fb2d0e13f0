package io.seqstore.cli.cluster;

import static io.seqstore.cli.cluster.ClusterOptions.CONTROLLER_COUNT;

import io.seqstore.client.ClientCredentials;
import io.seqstore.client.RestClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The identity, ports and files of one process of a local cluster. */
public record LocalNode(
        String name, List<String> roles, String rack, int httpPort, int transportPort, Path directory, boolean tls) {
    public static final String HOST = "127.0.0.1";

    /** Returns data nodes, then dedicated controllers. All HTTP ports precede the transport ports. */
    static List<LocalNode> createLayout(Path clusterDirectory, ClusterOptions options) {
        int processCount = options.nodeCount() + (options.dedicatedControllers() ? CONTROLLER_COUNT : 0);

        List<LocalNode> nodes = new ArrayList<>();
        for (int index = 0; index < processCount; index++) {
            boolean data = index < options.nodeCount();
            boolean controller = options.dedicatedControllers() ? !data : index < CONTROLLER_COUNT;
            int ordinal = data ? index : index - options.nodeCount();
            String name = (data ? "node-" : "controller-") + (ordinal + 1);
            List<String> roles =
                    data && controller ? List.of("controller", "data") : List.of(data ? "data" : "controller");
            String rack = "rack-" + (ordinal % options.rackCount() + 1);
            int httpPort = options.basePort() + index;
            nodes.add(new LocalNode(
                    name,
                    roles,
                    rack,
                    httpPort,
                    httpPort + processCount,
                    clusterDirectory.resolve(name),
                    options.usesTls()));
        }
        return List.copyOf(nodes);
    }

    public boolean isController() {
        return roles.contains("controller");
    }

    public boolean isDataNode() {
        return roles.contains("data");
    }

    /** Opens a client without credentials. */
    public RestClient openClient() throws IOException {
        return new RestClient(URI.create(getHttpUrl()), ClientCredentials.NONE);
    }

    public String getHttpUrl() {
        return (tls ? "https://" : "http://") + HOST + ":" + httpPort;
    }

    public Path getDataDirectory() {
        return directory.resolve("data");
    }

    /** Returns the file to which every process of this node appends its standard output and error. */
    public Path getLogFile() {
        return directory.resolve("server.log");
    }
}
