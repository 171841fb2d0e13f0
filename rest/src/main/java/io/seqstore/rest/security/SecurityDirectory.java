package io.seqstore.rest.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files that secure one node, as {@code seqstore security init} writes them. Thread-safe. */
public final class SecurityDirectory {
    public static final String CA_CERTIFICATE = "ca.crt";
    public static final String NODE_CERTIFICATE = "node.crt";
    public static final String NODE_KEY = "node.key";
    public static final String ADMIN_HASH = "admin.hash";
    public static final String ADMIN_USER_NAME = "admin";

    private static final Logger LOGGER = LoggerFactory.getLogger(SecurityDirectory.class);

    private SecurityFiles loadedFiles;
    private @Nullable String loggedProblem;
    private volatile SecurityFiles.Identity identity;

    SecurityDirectory(Path path) throws IOException {
        loadedFiles = SecurityFiles.readFiles(path);
        identity = loadedFiles.createIdentity();
    }

    /** Returns the first certificate of a PEM file, which must be valid now. */
    public static X509Certificate readCertificate(Path file) throws IOException {
        return SecurityFiles.parseCertificates(file, Files.readString(file, ISO_8859_1))
                .getFirst();
    }

    SecurityFiles.Identity getIdentity() {
        return identity;
    }

    /** Uses changed files for later connections and requests. Keeps the previous ones while those are unusable. Blocks. */
    synchronized void reloadChangedFiles() {
        try {
            SecurityFiles files = SecurityFiles.readFiles(loadedFiles.path());
            if (!files.equals(loadedFiles)) {
                SecurityFiles.Identity reloaded = files.createIdentity();
                files.requireConsistent(reloaded);
                identity = reloaded;
                loadedFiles = files;
                LOGGER.info(
                        "reloaded security.directory={}; the certificate expires at {}",
                        files.path(),
                        reloaded.expiration());
            }
            loggedProblem = null;
        } catch (IOException failure) {
            if (!Objects.equals(loggedProblem, failure.toString())) {
                loggedProblem = failure.toString();
                LOGGER.warn(
                        "keeping the previous files of security.directory={}: {}", loadedFiles.path(), loggedProblem);
            }
        }
    }
}
