package io.seqstore.rest.security;

import io.netty.handler.ssl.SslContext;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Setting;
import io.seqstore.common.settings.Settings;
import io.seqstore.node.Node;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.rest.http.RequestFilter;
import io.seqstore.transport.TransportTls;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The security configuration of a node, validated before anything listens. */
public final class NodeSecurity {
    /** Setting it enables TLS and authentication. */
    public static final Setting<String> DIRECTORY = Setting.ofString("security.directory", "");

    /** Further host names under which clients reach an unsecured loopback node, such as that of a reverse proxy. */
    public static final Setting<List<String>> ALLOWED_HOSTS = Setting.ofList("security.allowed_hosts", "");

    public static final List<Setting<?>> SETTINGS = List.of(DIRECTORY, ALLOWED_HOSTS);

    private final @Nullable SecurityDirectory directory;
    private final BrowserGuard browserGuard;

    /** Throws if {@code settings} would expose an unsecured node without the operator's explicit consent. */
    public NodeSecurity(Settings settings) throws IOException {
        String path = settings.get(DIRECTORY);
        boolean explicit = settings.contains(NodeSettings.SECURITY_ENABLED);
        boolean enabled = explicit ? settings.get(NodeSettings.SECURITY_ENABLED) : !path.isEmpty();
        String host = settings.get(NodeSettings.NETWORK_HOST);
        boolean loopback = Arrays.stream(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
        if (enabled && path.isEmpty()) {
            throw new IllegalArgumentException(
                    "security.enabled=true requires security.directory; create it with `seqstore security init`");
        }
        if (!enabled && !explicit && !loopback) {
            throw new IllegalArgumentException("network.host=" + host
                    + " is not a loopback address: run `seqstore security init` and set security.directory,"
                    + " or set security.enabled=false to listen without TLS and authentication");
        }
        directory = enabled ? new SecurityDirectory(Path.of(path)) : null;
        List<String> hostPatterns = new ArrayList<>(settings.get(ALLOWED_HOSTS));
        hostPatterns.addAll(
                enabled || !loopback
                        ? List.of("*")
                        : List.of("localhost", host, NodeSettings.getPublishHost(settings)));
        browserGuard = new BrowserGuard(hostPatterns);
    }

    /** Returns whether {@code delta} writes or deletes a user, role or API key. */
    public static boolean changesCredentials(MetadataDelta delta) {
        return Stream.concat(delta.changedEntries().stream().map(MetadataEntry::key), delta.deletedEntries().stream())
                .anyMatch(key -> SecurityEntries.KINDS.contains(key.kind()));
    }

    /** Returns the quota owners of the users that {@code delta} deletes. A deleted key is omitted, because its scrolls survive a rotation. */
    public static List<String> listDeletedOwners(MetadataDelta delta) {
        return delta.deletedEntries().stream()
                .filter(key -> key.kind().equals(SecurityEntries.USERS.getKind()))
                .map(key -> Caller.describeUser(key.name()))
                .toList();
    }

    public boolean isEnabled() {
        return directory != null;
    }

    public @Nullable TransportTls createTransportTls() {
        return directory == null
                ? null
                : new TransportTls(
                        () -> directory.getIdentity().transportServerContext(),
                        () -> directory.getIdentity().transportClientContext());
    }

    public @Nullable Supplier<SslContext> createHttpTls() {
        return directory == null ? null : () -> directory.getIdentity().httpContext();
    }

    public CertificateMonitor startCertificateMonitor(Node node) {
        return new CertificateMonitor(node, directory);
    }

    public RequestFilter createRequestFilter(MetadataAccess metadataAccess, Revocations revocations) {
        RequestFilter authenticator = directory == null
                ? RequestFilter.ALLOW_ALL
                : new Authenticator(() -> directory.getIdentity().adminHash(), metadataAccess, revocations);
        return (request, privilege) -> {
            browserGuard.checkRequest(request);
            return authenticator.authenticate(request, privilege);
        };
    }
}
