package io.seqstore.tests.security;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.rest.security.SecurityDirectory;
import io.seqstore.tests.harness.SecuredClients;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.injection.FaultAgent;
import io.seqstore.tests.monitoring.AlertRules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates approach their expiry, pass it, and are replaced while the nodes run. */
class CertificateRenewalIT {
    private static final List<String> NODE_NAMES = List.of("node-1", "node-2", "node-3");

    @TempDir
    Path directory;

    @Test
    void reportsTheExpiryAndReloadsReplacedFiles() throws Exception {
        Path installed = directory.resolve("installed");
        Path renewed = directory.resolve("renewed");
        assertThat(SecuredClusterIT.runSecurityInit(installed, "--days=10", "node-1", "node-2", "node-3"))
                .isZero();
        // It has another CA and admin password, so a node that still uses an old file is refused.
        assertThat(SecuredClusterIT.runSecurityInit(renewed, "node-1", "node-2", "node-3"))
                .isZero();
        Path agent = directory.resolve("agent.jar");
        FaultAgent.writeJar(agent);
        try (TestCluster cluster = TestCluster.builder(3)
                .withHeap("256m")
                .withSetting("security.directory", installed + "/{node}")
                .withJvmOption("-javaagent:" + agent + "=" + directory.resolve("{node}.fault"))
                .create()) {
            cluster.startNodes("node-1", "node-2", "node-3");
            JsonClient client = new SecuredClients(cluster, installed).connectAdmin("node-1");
            waitUntilSafeToStop(client);
            waitForLog(cluster, "node-1", "the certificate expires at");
            AlertRules.verifyAlerts(directory, client, List.of("SeqstoreCertificateExpiring warning"));

            FaultAgent.writeFault(
                    directory.resolve("node-1.fault"),
                    new Fault.ClockJump(Duration.ofDays(11).toMillis()));
            waitForLog(cluster, "node-1", "the certificate expired at");
            assertThat(client.get("/_health/ready").text()).contains("the certificate has expired");
            JsonNode stopSafety =
                    client.get("/_cluster/safe_to_stop?nodes=node-3").requireSuccess();
            assertThat(stopSafety.path("safe").asBoolean()).isFalse();
            assertThat(stopSafety.path("reasons").toString()).contains("the certificate of node [node-2] expired at");
            AlertRules.verifyAlerts(directory, client, List.of("SeqstoreCertificateExpiryImminent critical"));

            copyFiles(renewed, installed, "node-1", "node.key");
            waitForLog(cluster, "node-1", "fail a TLS handshake");
            new SecuredClients(cluster, installed)
                    .connectAdmin("node-1")
                    .get("/")
                    .requireSuccess();

            for (String name : NODE_NAMES) {
                copyFiles(renewed, installed, name, "admin.hash", "node.key", "node.crt", "ca.crt");
            }
            for (String name : NODE_NAMES) {
                waitForLog(cluster, name, "the certificate expires at " + readExpiration(renewed, name));
            }
            JsonClient renewedClient = new SecuredClients(cluster, renewed).connectAdmin("node-1");
            waitUntilSafeToStop(renewedClient);
            assertThat(renewedClient.get("/_health/ready").status()).isEqualTo(200);
            AlertRules.verifyAlerts(directory, renewedClient, List.of());

            cluster.killNodes("node-3");
            cluster.startNodes("node-3");
            JsonClient restarted = new SecuredClients(cluster, renewed).connectAdmin("node-3");
            waitUntil(
                    "node-3 has rejoined", () -> restarted.get("/_health/ready").isSuccessful());
        }
    }

    private static Instant readExpiration(Path securityDirectory, String nodeName) throws IOException {
        return SecurityDirectory.readCertificate(
                        securityDirectory.resolve(nodeName).resolve("node.crt"))
                .getNotAfter()
                .toInstant();
    }

    private static void waitForLog(TestCluster cluster, String nodeName, String text) {
        waitUntil(nodeName + " logs [" + text + "]", () -> {
            try {
                return cluster.readLog(nodeName).contains(text);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static void waitUntilSafeToStop(JsonClient client) {
        waitUntil(
                "node-3 can be stopped",
                () -> client.get("/_cluster/safe_to_stop?nodes=node-3").text().contains("\"safe\":true"));
    }

    private static void copyFiles(Path source, Path target, String nodeName, String... fileNames) throws IOException {
        for (String fileName : fileNames) {
            Files.copy(
                    source.resolve(nodeName).resolve(fileName),
                    target.resolve(nodeName).resolve(fileName),
                    StandardCopyOption.REPLACE_EXISTING);
        }
    }
}
