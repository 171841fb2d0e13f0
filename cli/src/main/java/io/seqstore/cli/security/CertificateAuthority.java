package io.seqstore.cli.security;

import io.seqstore.rest.security.SecurityDirectory;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's certificate authority (CA). All keys are ECDSA P-256. */
record CertificateAuthority(X509Certificate certificate, PrivateKey privateKey) {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);

    /** A certificate and its PKCS #8 private key, in PEM format. */
    record PemIdentity(String certificate, String privateKey) {}

    static PemIdentity generateAuthority() throws IOException, GeneralSecurityException {
        KeyPair keys = generateKeyPair();
        X500Principal subject = new X500Principal("CN=seqstore CA " + UUID.randomUUID());
        X509v3CertificateBuilder builder = createBuilder(subject, subject, keys.getPublic(), AUTHORITY_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        return signCertificate(builder, keys.getPrivate(), keys);
    }

    static CertificateAuthority readFiles(Path certificateFile, Path keyFile) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(keyFile))) {
            if (!(parser.readObject() instanceof PrivateKeyInfo keyInfo)) {
                throw new IOException(keyFile + " is not an unencrypted PKCS #8 private key");
            }
            return new CertificateAuthority(
                    SecurityDirectory.readCertificate(certificateFile),
                    new JcaPEMKeyConverter()
                            .setAlgorithmMapping(
                                    keyInfo.getPrivateKeyAlgorithm().getAlgorithm(), "EC")
                            .getPrivateKey(keyInfo));
        }
    }

    /** Issues a server and client certificate for {@code hosts}, which are DNS names or IP addresses. */
    PemIdentity issueCertificate(String nodeName, List<String> hosts, Duration validity)
            throws IOException, GeneralSecurityException {
        KeyPair keys = generateKeyPair();
        GeneralName[] names = hosts.stream()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        X509v3CertificateBuilder builder = createBuilder(
                        certificate.getSubjectX500Principal(),
                        new X500Principal("CN=" + nodeName),
                        keys.getPublic(),
                        validity)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                    KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                }))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        return signCertificate(builder, privateKey, keys);
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Principal issuer, X500Principal subject, PublicKey publicKey, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, new SecureRandom()),
                        Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                        Date.from(now.plus(validity)),
                        subject,
                        publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private static PemIdentity signCertificate(
            X509v3CertificateBuilder builder, PrivateKey issuerKey, KeyPair subjectKeys)
            throws IOException, GeneralSecurityException {
        try {
            return new PemIdentity(
                    encodePem(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))),
                    encodePem(new JcaPKCS8Generator(subjectKeys.getPrivate(), null)));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static String encodePem(Object value) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }
}
