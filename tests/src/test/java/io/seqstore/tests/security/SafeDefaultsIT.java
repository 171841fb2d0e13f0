package io.seqstore.tests.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.settings.Settings;
import io.seqstore.rest.security.NodeSecurity;
import io.seqstore.tests.harness.TestCluster;
import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class SafeDefaultsIT {
    @Test
    void nonLoopbackAddressRequiresSecurityOrExplicitConsent() throws IOException {
        Settings exposed =
                Settings.EMPTY.withValue("network.host", "0.0.0.0").withValue("network.publish_host", "localhost");
        assertThatThrownBy(() -> new NodeSecurity(exposed)).hasMessageContaining("is not a loopback address");
        assertThatThrownBy(() -> new NodeSecurity(exposed.withValue("security.enabled", true)))
                .hasMessageContaining("requires security.directory");
        assertThat(new NodeSecurity(exposed.withValue("security.enabled", false)).createHttpTls())
                .isNull();
    }

    @Test
    void unsecuredNodeRefusesRequestsFromForeignWebPages() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            int port = cluster.getNode("node-1").httpPort();
            String host = "Host: localhost:" + port;
            assertThat(requestStatus(port, host)).isEqualTo(200);
            assertThat(requestStatus(port, "Host: [::1]:" + port)).isEqualTo(200);
            assertThat(requestStatus(port, host, "Origin: http://localhost:" + port, "Sec-Fetch-Site: same-origin"))
                    .isEqualTo(200);
            assertThat(requestStatus(port, host, "Origin: http://page.invalid")).isEqualTo(403);
            assertThat(requestStatus(port, host, "Origin: null")).isEqualTo(403);
            assertThat(requestStatus(port, host, "Sec-Fetch-Site: cross-site")).isEqualTo(403);
            assertThat(requestStatus(port, "Host: rebound.invalid:" + port)).isEqualTo(403);
        }
    }

    private static int requestStatus(int port, String... headers) throws IOException {
        try (Socket socket = new Socket("127.0.0.1", port)) {
            socket.getOutputStream()
                    .write(("GET / HTTP/1.1\r\n" + String.join("\r\n", headers) + "\r\n\r\n").getBytes(UTF_8));
            return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), UTF_8).split(" ")[1]);
        }
    }
}
