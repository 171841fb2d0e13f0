package io.seqstore.rest.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.seqstore.transport.TransportTls;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;

/** The files that secure one node, as {@code seqstore security init} writes them. */
public record SecurityDirectory(Path path) {
    public static final String CA_CERTIFICATE = "ca.crt";
    public static final String NODE_CERTIFICATE = "node.crt";
    public static final String NODE_KEY = "node.key";
    public static final String ADMIN_HASH = "admin.hash";
    public static final String ADMIN_USER_NAME = "admin";

    private static final String TRANSPORT_PROTOCOL = "TLSv1.3";

    /** Returns the first certificate of a PEM file, which must be valid now. */
    public static X509Certificate readCertificate(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            X509Certificate certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
            certificate.checkValidity();
            return certificate;
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " is not a valid certificate: " + e.getMessage(), e);
        }
    }

    SslContext createHttpTls() throws IOException {
        return createServerBuilder().build();
    }

    TransportTls createTransportTls() throws IOException {
        File authority = resolveFile(CA_CERTIFICATE);
        return new TransportTls(
                createServerBuilder()
                        .trustManager(authority)
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols(TRANSPORT_PROTOCOL)
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(resolveFile(NODE_CERTIFICATE), resolveFile(NODE_KEY))
                        .trustManager(authority)
                        .endpointIdentificationAlgorithm("HTTPS")
                        .protocols(TRANSPORT_PROTOCOL)
                        .build());
    }

    String readAdminHash() throws IOException {
        return Files.readString(path.resolve(ADMIN_HASH)).strip();
    }

    private SslContextBuilder createServerBuilder() throws IOException {
        readCertificate(path.resolve(CA_CERTIFICATE));
        readCertificate(path.resolve(NODE_CERTIFICATE));
        return SslContextBuilder.forServer(resolveFile(NODE_CERTIFICATE), resolveFile(NODE_KEY));
    }

    private File resolveFile(String name) {
        return path.resolve(name).toFile();
    }
}
