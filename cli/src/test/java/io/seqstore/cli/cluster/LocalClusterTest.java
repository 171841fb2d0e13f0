package io.seqstore.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class LocalClusterTest {
    /** TCP connects a socket to itself only if its source address and port equal its destination. */
    @Test
    void readinessProbeCannotConnectToItself() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral(LocalNode.HOST))) {
            assertThat(LocalCluster.acceptsConnections(server.getLocalPort())).isTrue();
            try (Socket probe = server.accept()) {
                assertThat(probe.getInetAddress()).isNotEqualTo(probe.getLocalAddress());
            }
        }
    }
}
