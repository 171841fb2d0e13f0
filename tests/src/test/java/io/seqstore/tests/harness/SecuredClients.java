package io.seqstore.tests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import javax.net.ssl.SSLContext;

/** Connects to the nodes of a cluster whose certificates {@code seqstore security init} wrote to one directory. */
public final class SecuredClients {
    private final TestCluster cluster;
    private final HttpClient httpClient;
    private final String adminCredential;

    public SecuredClients(TestCluster cluster, Path securityDirectory) throws IOException {
        this.cluster = cluster;
        var context = (JdkSslContext) SslContextBuilder.forClient()
                .trustManager(securityDirectory.resolve("ca.crt").toFile())
                .build();
        httpClient = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(context.context())
                .build();
        adminCredential =
                Files.readString(securityDirectory.resolve("admin.credential")).strip();
    }

    public JsonClient connectAnonymously(String nodeName) {
        return new JsonClient(
                httpClient, "https://127.0.0.1:" + cluster.getNode(nodeName).httpPort());
    }

    /** {@code credential} is {@code NAME:PASSWORD}. */
    public JsonClient connectUser(String nodeName, String credential) {
        return connectAnonymously(nodeName).withHeader("Authorization", formatAuthorization(credential));
    }

    public JsonClient connectAdmin(String nodeName) {
        return connectUser(nodeName, adminCredential);
    }

    public String getAdminAuthorization() {
        return formatAuthorization(adminCredential);
    }

    public SSLContext getSslContext() {
        return httpClient.sslContext();
    }

    private static String formatAuthorization(String credential) {
        return "Basic " + Base64.getEncoder().encodeToString(credential.getBytes(UTF_8));
    }
}
