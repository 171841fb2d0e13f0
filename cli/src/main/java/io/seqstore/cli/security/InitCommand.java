package io.seqstore.cli.security;

import io.seqstore.common.FileLookups;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.rest.security.Secrets;
import io.seqstore.rest.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SNIHostName;
import org.bouncycastle.util.IPAddress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Creates whatever is missing among the CA, the administrator's credential and the node directories. It replaces none of them. */
@Command(
        name = "init",
        description = "Create a cluster CA, an admin credential and one directory per node. Run it again to add nodes.")
final class InitCommand implements Callable<Integer> {
    private static final String CA_KEY = "ca.key";
    private static final String ADMIN_CREDENTIAL = "admin.credential";
    private static final String CREDENTIAL_PREFIX = SecurityDirectory.ADMIN_USER_NAME + ":";
    private static final Pattern DNS_NAME = Pattern.compile("(\\*\\.)?([\\w-]+\\.)*[\\w-]*[A-Za-z][\\w-]*");

    private record NodeHosts(String name, List<String> hosts) {}

    @Option(
            names = "--output-dir",
            paramLabel = "DIR",
            required = true,
            description = "Directory for all files. Keep it private.")
    Path outputDirectory = Path.of("");

    @Option(
            names = "--days",
            paramLabel = "N",
            description = "Validity of node certificates (default: ${DEFAULT-VALUE}).")
    int validityDays = 820;

    @Parameters(
            arity = "1..*",
            paramLabel = "NAME[=HOST,...]",
            description = "A node with its DNS names and IP addresses. Loopback is always included.")
    List<String> nodeArguments = new ArrayList<>();

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        if (validityDays < 1 || validityDays > 3650) {
            throw new IllegalArgumentException("--days=" + validityDays + " is outside 1..3650");
        }
        List<NodeHosts> nodes = new ArrayList<>();
        for (String argument : nodeArguments) {
            nodes.add(parseNode(argument));
        }
        if (nodes.stream().map(NodeHosts::name).distinct().count() < nodes.size()) {
            throw new IllegalArgumentException("a node name appears twice in " + nodeArguments);
        }
        createPrivateDirectory(outputDirectory);
        CertificateAuthority authority = openAuthority();
        String adminHash = Secrets.hashSecret(openAdminPassword());
        for (NodeHosts node : nodes) {
            CertificateAuthority.PemIdentity identity =
                    authority.issueCertificate(node.name, node.hosts, Duration.ofDays(validityDays));
            Path directory = createPrivateDirectory(outputDirectory.resolve(node.name));
            writePrivateFile(directory.resolve(SecurityDirectory.NODE_KEY), identity.privateKey());
            writePrivateFile(directory.resolve(SecurityDirectory.ADMIN_HASH), adminHash + "\n");
            Files.writeString(directory.resolve(SecurityDirectory.NODE_CERTIFICATE), identity.certificate());
            Files.copy(
                    outputDirectory.resolve(SecurityDirectory.CA_CERTIFICATE),
                    directory.resolve(SecurityDirectory.CA_CERTIFICATE));
            System.out.println("Created " + directory + " for " + String.join(", ", node.hosts));
        }
        System.out.printf(
                """

                Copy each node's directory to that node and set security.directory to it.
                Clients trust %s. The administrator's NAME:PASSWORD is in %s.
                """,
                outputDirectory.resolve(SecurityDirectory.CA_CERTIFICATE), outputDirectory.resolve(ADMIN_CREDENTIAL));
        return 0;
    }

    private NodeHosts parseNode(String argument) throws IOException {
        String[] nameAndHosts = argument.split("=", 2);
        String name = NodeSettings.NODE_NAME.parseValue(nameAndHosts[0]);
        if (name.startsWith(".") || FileLookups.exists(outputDirectory.resolve(name))) {
            throw new IllegalArgumentException(outputDirectory.resolve(name)
                    + " exists; to renew that node's certificate, move the directory first");
        }
        List<String> hosts = nameAndHosts.length == 1 ? List.of() : List.of(nameAndHosts[1].split(",", -1));
        for (String host : hosts) {
            if (!IPAddress.isValid(host) && !isValidDnsName(host)) {
                throw new IllegalArgumentException(
                        "host [" + host + "] of node [" + name + "] is neither an IP address nor a DNS name"
                                + " that TLS accepts: labels of 1 to 63 letters, digits and inner hyphens");
            }
        }
        return new NodeHosts(
                name,
                Stream.concat(hosts.stream(), Stream.of("localhost", "127.0.0.1", "::1"))
                        .distinct()
                        .toList());
    }

    /** The JDK applies the rules of {@link SNIHostName} to a certificate's names, with a wildcard standing for one label. */
    private static boolean isValidDnsName(String host) {
        try {
            return DNS_NAME.matcher(host).matches() && new SNIHostName(host.replace('*', 'x')).getEncoded().length > 0;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private CertificateAuthority openAuthority() throws IOException, GeneralSecurityException {
        Path certificateFile = outputDirectory.resolve(SecurityDirectory.CA_CERTIFICATE);
        Path keyFile = outputDirectory.resolve(CA_KEY);
        if (!FileLookups.exists(certificateFile) && !FileLookups.exists(keyFile)) {
            CertificateAuthority.PemIdentity identity = CertificateAuthority.generateAuthority();
            writePrivateFile(keyFile, identity.privateKey());
            Files.writeString(certificateFile, identity.certificate());
            System.out.println("Created the cluster CA; keep " + keyFile + " off the nodes");
        }
        return CertificateAuthority.readFiles(certificateFile, keyFile);
    }

    private String openAdminPassword() throws IOException {
        Path file = outputDirectory.resolve(ADMIN_CREDENTIAL);
        String generated = CREDENTIAL_PREFIX + Secrets.generateSecret();
        if (!FileLookups.exists(file)) {
            writePrivateFile(file, generated + "\n");
        }
        String credential = Files.readString(file).strip();
        if (!credential.startsWith(CREDENTIAL_PREFIX) || credential.length() < generated.length()) {
            throw new IOException(file + " is not a generated credential; delete it to generate a new one");
        }
        return credential.substring(CREDENTIAL_PREFIX.length());
    }

    private static Path createPrivateDirectory(Path directory) throws IOException {
        return Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    private static void writePrivateFile(Path file, String content) throws IOException {
        Files.writeString(
                Files.createFile(
                        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))),
                content);
    }
}
