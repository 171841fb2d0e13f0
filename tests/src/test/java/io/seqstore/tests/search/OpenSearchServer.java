package io.seqstore.tests.search;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.seqstore.cli.cluster.PortReservation;
import io.seqstore.tests.Polling;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/** A temporary OpenSearch node on loopback, from the conda prefix {@code $SEQSTORE_TEST_TOOLS/opensearch}. */
public final class OpenSearchServer implements AutoCloseable {
    /** OpenSearch refuses to run as root. */
    private static final String UNPRIVILEGED_USER = "daemon";

    private final PortReservation ports;
    private final Path home;
    private final Process process;

    /** Returns when the node serves requests. Skips the calling test if {@code SEQSTORE_TEST_TOOLS} is unset. */
    public static OpenSearchServer start() throws IOException {
        String toolsDirectory = System.getenv("SEQSTORE_TEST_TOOLS");
        assumeTrue(toolsDirectory != null, "SEQSTORE_TEST_TOOLS is unset");
        OpenSearchServer server =
                new OpenSearchServer(Path.of(toolsDirectory, "opensearch").toRealPath());
        try {
            Polling.waitUntil(
                    "OpenSearch serves requests",
                    Duration.ofMinutes(5),
                    () -> !server.process.isAlive()
                            || server.getClient().get("/_cluster/health").isSuccessful());
            if (!server.process.isAlive()) {
                throw new AssertionError("OpenSearch exited: " + Files.readString(server.home.resolve("console.log")));
            }
            return server;
        } catch (AssertionError failure) {
            server.close();
            throw failure;
        }
    }

    private OpenSearchServer(Path prefix) throws IOException {
        ports = PortReservation.reserve(2);
        home = Files.createTempDirectory("opensearch-");
        writeHome(prefix.resolve("libexec/opensearch"));
        List<String> command = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) {
            UserPrincipal user =
                    home.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(UNPRIVILEGED_USER);
            try (Stream<Path> paths = Files.walk(home)) {
                for (Path path :
                        paths.filter(path -> !Files.isSymbolicLink(path)).toList()) {
                    Files.setOwner(path, user);
                }
            }
            command.addAll(
                    List.of("setpriv", "--reuid", UNPRIVILEGED_USER, "--regid", UNPRIVILEGED_USER, "--clear-groups"));
        }
        command.add(home.resolve("bin/opensearch").toString());
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(home.toFile())
                .redirectErrorStream(true)
                .redirectOutput(home.resolve("console.log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "OPENSEARCH_HOME", home.toString(),
                        "OPENSEARCH_PATH_CONF", home.resolve("config").toString(),
                        "OPENSEARCH_TMPDIR", home.resolve("tmp").toString(),
                        "OPENSEARCH_JAVA_HOME", prefix.resolve("lib/jvm").toString(),
                        "OPENSEARCH_JAVA_OPTS", "-Xms512m -Xmx512m"));
        process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    }

    private void writeHome(Path distribution) throws IOException {
        for (String name : List.of("config", "data", "logs", "plugins", "tmp")) {
            Files.createDirectory(home.resolve(name));
        }
        for (String name : List.of("agent", "bin", "lib", "modules")) {
            Files.createSymbolicLink(home.resolve(name), distribution.resolve(name));
        }
        for (String name : List.of("config/jvm.options", "config/log4j2.properties")) {
            Files.copy(distribution.resolve(name), home.resolve(name));
        }
        Files.write(
                home.resolve("config/opensearch.yml"),
                List.of(
                        "discovery.type: single-node",
                        "network.host: 127.0.0.1",
                        "http.port: " + ports.getBasePort(),
                        "transport.port: " + (ports.getBasePort() + 1),
                        // Otherwise responses can depend on the core count and on the timing of garbage collection.
                        "search.concurrent_segment_search.mode: none",
                        "indices.breaker.total.use_real_memory: false",
                        // This optimization applies only to some segments, and throws for some nested histograms.
                        "search.max_aggregation_rewrite_filters: 0",
                        "cluster.routing.allocation.disk.threshold_enabled: false"));
    }

    public JsonClient getClient() {
        return new JsonClient("http://127.0.0.1:" + ports.getBasePort());
    }

    @Override
    public void close() throws IOException {
        process.destroyForcibly().onExit().join();
        ports.close();
        IOUtils.rm(home);
    }
}
