package io.seqstore.rest.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The content of a {@link SecurityDirectory} at one moment. Two instances are equal if no file has changed. */
record SecurityFiles(Path path, String caCertificate, String nodeCertificate, String nodeKey, String adminHash) {
    private static final String TRANSPORT_PROTOCOL = "TLSv1.3";

    /** @param expiration the earliest among the node's certificate chain and the first CA certificate */
    record Identity(
            SslContext httpContext,
            SslContext transportServerContext,
            SslContext transportClientContext,
            Instant expiration,
            String adminHash) {}

    static SecurityFiles readFiles(Path path) throws IOException {
        return new SecurityFiles(
                path,
                Files.readString(path.resolve(SecurityDirectory.CA_CERTIFICATE), ISO_8859_1),
                Files.readString(path.resolve(SecurityDirectory.NODE_CERTIFICATE), ISO_8859_1),
                Files.readString(path.resolve(SecurityDirectory.NODE_KEY), ISO_8859_1),
                Files.readString(path.resolve(SecurityDirectory.ADMIN_HASH), ISO_8859_1)
                        .strip());
    }

    /** Throws unless the certificates are valid now. */
    Identity createIdentity() throws IOException {
        Instant expiration = Stream.concat(
                        parseCertificates(path.resolve(SecurityDirectory.CA_CERTIFICATE), caCertificate).stream()
                                .limit(1),
                        parseCertificates(path.resolve(SecurityDirectory.NODE_CERTIFICATE), nodeCertificate).stream())
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
        try {
            return new Identity(
                    createServerBuilder().build(),
                    createServerBuilder()
                            .trustManager(openStream(caCertificate))
                            .clientAuth(ClientAuth.REQUIRE)
                            .protocols(TRANSPORT_PROTOCOL)
                            .build(),
                    createClientBuilder()
                            .endpointIdentificationAlgorithm("HTTPS")
                            .build(),
                    expiration,
                    adminHash);
        } catch (IllegalArgumentException e) {
            throw new IOException(
                    path.resolve(SecurityDirectory.NODE_KEY) + " is not an unencrypted PKCS #8 private key", e);
        }
    }

    /** Throws unless the files belong together, which they do not while they are replaced one by one. */
    void requireConsistent(Identity identity) throws IOException {
        if (adminHash.length() != Secrets.hashSecret("").length()) {
            throw new IOException(path.resolve(SecurityDirectory.ADMIN_HASH) + " is not a SHA-256 hash");
        }
        EmbeddedChannel server = new EmbeddedChannel();
        EmbeddedChannel client = new EmbeddedChannel();
        SslHandler serverHandler = identity.transportServerContext.newHandler(server.alloc());
        server.pipeline().addLast(serverHandler);
        client.pipeline()
                .addLast(createClientBuilder()
                        .endpointIdentificationAlgorithm(null)
                        .build()
                        .newHandler(client.alloc()));
        try {
            while (!client.outboundMessages().isEmpty()
                    || !server.outboundMessages().isEmpty()) {
                EmbeddedChannel sender = client.outboundMessages().isEmpty() ? server : client;
                Object message = sender.readOutbound();
                (sender.equals(client) ? server : client).writeInbound(message);
            }
            if (!serverHandler.handshakeFuture().isSuccess()) {
                throw new IllegalStateException("the handshake is incomplete");
            }
        } catch (RuntimeException e) {
            throw new IOException(
                    "%s, %s and %s fail a TLS handshake with each other: %s"
                            .formatted(
                                    SecurityDirectory.NODE_KEY,
                                    SecurityDirectory.NODE_CERTIFICATE,
                                    SecurityDirectory.CA_CERTIFICATE,
                                    e.getMessage()),
                    e);
        } finally {
            for (EmbeddedChannel channel : List.of(server, client)) {
                var _ = channel.close();
                channel.releaseOutbound();
            }
        }
    }

    /** Returns the certificates of a PEM file, of which the first must be valid now. */
    static List<X509Certificate> parseCertificates(Path file, String content) throws IOException {
        try {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(openStream(content)).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new CertificateException("the file is empty");
            }
            certificates.getFirst().checkValidity();
            return certificates;
        } catch (CertificateException e) {
            throw new IOException(file + " is not a valid certificate: " + e.getMessage(), e);
        }
    }

    private SslContextBuilder createServerBuilder() {
        return SslContextBuilder.forServer(openStream(nodeCertificate), openStream(nodeKey));
    }

    private SslContextBuilder createClientBuilder() {
        return SslContextBuilder.forClient()
                .keyManager(openStream(nodeCertificate), openStream(nodeKey))
                .trustManager(openStream(caCertificate))
                .protocols(TRANSPORT_PROTOCOL);
    }

    private static InputStream openStream(String content) {
        return new ByteArrayInputStream(content.getBytes(ISO_8859_1));
    }

    /** Omits the private key. */
    @Override
    public String toString() {
        return path.toString();
    }
}
