package io.seqstore.common.settings;

import io.seqstore.common.NodeAddress;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;

/** The node settings that several modules read. */
public final class NodeSettings {
    public static final Setting<String> CLUSTER_NAME =
            new Setting<>("cluster.name", "seqstore", NodeSettings::parseName);
    public static final Setting<String> NODE_NAME = new Setting<>("node.name", "node-1", NodeSettings::parseName);
    public static final Setting<List<String>> NODE_ROLES =
            Setting.ofList("node.roles", "controller,data", NodeSettings::parseRole);
    public static final Setting<String> NODE_RACK = Setting.ofString("node.rack", "default");
    public static final Setting<String> NODE_HOST_ID = Setting.ofString("node.host_id", "");
    public static final Setting<Integer> NODE_PROCESSORS =
            Setting.ofInt("node.processors", Runtime.getRuntime().availableProcessors(), 1, 4096);
    public static final Setting<Path> PATH_DATA = new Setting<>("path.data", "data", Path::of);
    public static final Setting<String> NETWORK_HOST = Setting.ofString("network.host", "127.0.0.1");
    public static final Setting<String> NETWORK_PUBLISH_HOST = Setting.ofString("network.publish_host", "");
    public static final Setting<Integer> HTTP_PORT = Setting.ofInt("http.port", 9200, 0, 65535);
    public static final Setting<Integer> TRANSPORT_PORT = Setting.ofInt("transport.port", 9300, 0, 65534);
    public static final Setting<List<NodeAddress>> CLUSTER_CONTROLLERS =
            Setting.ofList("cluster.controllers", "", NodeAddress::parse);
    public static final Setting<Boolean> SECURITY_ENABLED = Setting.ofBoolean("security.enabled", false);

    /** The maximum keeps every string within the 20,000,000 characters that Jackson parses. */
    public static final Setting<Long> MAX_DOCUMENT_SIZE = Setting.ofPositiveByteSize(
            "http.max_document_size", Math.min(16L << 20, Runtime.getRuntime().maxMemory() / 128), 16L << 20);

    public static final List<Setting<?>> ALL = List.of(
            CLUSTER_NAME,
            NODE_NAME,
            NODE_ROLES,
            NODE_RACK,
            NODE_HOST_ID,
            NODE_PROCESSORS,
            PATH_DATA,
            NETWORK_HOST,
            NETWORK_PUBLISH_HOST,
            HTTP_PORT,
            MAX_DOCUMENT_SIZE,
            TRANSPORT_PORT,
            CLUSTER_CONTROLLERS,
            SECURITY_ENABLED);

    private NodeSettings() {}

    /** Returns {@code network.publish_host}, which defaults to {@code network.host}. Throws if that is a wildcard address. */
    public static String getPublishHost(Settings settings) {
        Setting<String> source = settings.contains(NETWORK_PUBLISH_HOST) ? NETWORK_PUBLISH_HOST : NETWORK_HOST;
        String host = settings.get(source);
        if (host.isEmpty() || isWildcardAddress(host)) {
            throw new IllegalArgumentException(source.key() + "=" + host + " is no address that others can connect to:"
                    + " set network.publish_host to the name or address at which nodes and clients reach this node");
        }
        return host;
    }

    private static boolean isWildcardAddress(String host) {
        try {
            return InetAddress.ofLiteral(host).isAnyLocalAddress();
        } catch (IllegalArgumentException notALiteral) {
            return false;
        }
    }

    /** Returns {@code node.host_id}, which defaults to the publish host. */
    public static String getHostId(Settings settings) {
        return settings.contains(NODE_HOST_ID) ? settings.get(NODE_HOST_ID) : getPublishHost(settings);
    }

    private static String parseName(String name) {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,127}")) {
            throw new IllegalArgumentException(
                    "expected 1 to 128 letters, digits, '.', '_' or '-', starting with a letter or digit");
        }
        return name;
    }

    private static String parseRole(String role) {
        if (!role.equals("controller") && !role.equals("data")) {
            throw new IllegalArgumentException("expected [controller] or [data], found [" + role + "]");
        }
        return role;
    }
}
