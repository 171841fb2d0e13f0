package io.seqstore.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builds the command line that runs one node on the current JVM's runtime. */
final class ServerCommandLine {
    private static final long MIN_LARGE_HEAP_MEBIBYTES = 1024;

    static final String CURRENT_CLASS_PATH = System.getProperty("java.class.path");

    private ServerCommandLine() {}

    /** Returns the argument that distinguishes the node's process from a later process with the same pid. */
    static String getMarkerArgument(Path logFile) {
        return "-Dseqstore.local.log=" + logFile;
    }

    static List<String> build(LocalNode node, List<LocalNode> nodes, ClusterOptions options, String classPath)
            throws IOException {
        List<String> command = new ArrayList<>();
        // A new session keeps signals for the terminal and the launcher's process group from reaching the node.
        command.add(System.getProperty("os.name").equals("Linux") ? "setsid" : "nohup");
        List<String> cpuLists = options.cpuLists();
        if (!cpuLists.isEmpty()) {
            command.addAll(List.of("taskset", "--cpu-list", cpuLists.get(nodes.indexOf(node) % cpuLists.size())));
        }
        List<String> jvmOptions = new ArrayList<>(List.of(getMarkerArgument(node.getLogFile())));
        Path cacheFile = findAotCacheFile();
        if (cacheFile != null && AotCache.isIntact(cacheFile)) {
            jvmOptions.add("-XX:AOTCache=" + cacheFile);
        }
        jvmOptions.addAll(buildHeapOptions(options.heap(), nodes.size(), Path.of(getHome(), "config")));
        options.jvmOptions().forEach(option -> jvmOptions.add(substituteName(option, node)));
        command.addAll(buildJavaCommand(jvmOptions, classPath));
        command.addAll(List.of("io.seqstore.cli.Main", "server"));
        buildSettings(node, nodes, options)
                .forEach((key, value) -> command.addAll(List.of("--setting", key + "=" + substituteName(value, node))));
        return command;
    }

    /** Applies the rule of {@code bin/seqstore}, but all processes together start with at most half of the memory. */
    static List<String> buildHeapOptions(@Nullable String heap, int processCount, Path configDirectory) {
        double memoryPercent = 50.0 / processCount;
        if (heap == null) {
            return List.of("-XX:MaxRAMPercentage=" + memoryPercent);
        }
        long unitMebibytes = Character.toLowerCase(heap.charAt(heap.length() - 1)) == 'g' ? 1024 : 1;
        return Long.parseLong(heap.substring(0, heap.length() - 1)) * unitMebibytes < MIN_LARGE_HEAP_MEBIBYTES
                ? List.of("-Xmx" + heap)
                : List.of(
                        "-Xmx" + heap,
                        "@" + configDirectory.resolve("jvm-large-heap.options"),
                        "-XX:InitialRAMPercentage=" + memoryPercent);
    }

    private static String getHome() {
        return Objects.requireNonNull(
                System.getProperty("seqstore.home"), "system property seqstore.home must name the installation");
    }

    /** Returns the command of a server JVM, up to its main class. */
    static List<String> buildJavaCommand(List<String> jvmOptions, String classPath) {
        String home = getHome();
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@" + Path.of(home, "config", "jvm-server.options"));
        command.addAll(jvmOptions);
        command.addAll(List.of("-Dseqstore.home=" + home, "-cp", classPath));
        return command;
    }

    /** Returns the path that {@code bin/seqstore} computed. The file may not exist. */
    static @Nullable Path findAotCacheFile() {
        String path = System.getProperty("seqstore.aot_cache");
        return path == null ? null : Path.of(path);
    }

    private static Map<String, String> buildSettings(LocalNode node, List<LocalNode> nodes, ClusterOptions options) {
        Map<String, String> settings = new LinkedHashMap<>();
        settings.put("node.name", node.name());
        settings.put("node.roles", String.join(",", node.roles()));
        settings.put("node.rack", node.rack());
        settings.put("node.host_id", node.name());
        settings.put("path.data", node.getDataDirectory().toString());
        settings.put("http.port", Integer.toString(node.httpPort()));
        settings.put("transport.port", Integer.toString(node.transportPort()));
        if (nodes.size() > 1) {
            String host = options.settings().getOrDefault("network.publish_host", LocalNode.HOST);
            settings.put(
                    "cluster.controllers",
                    nodes.stream()
                            .filter(LocalNode::isController)
                            .map(peer -> peer.name() + "@" + substituteName(host, peer) + ":" + peer.transportPort())
                            .collect(Collectors.joining(",")));
        }
        if (options.cpuLists().isEmpty()) {
            // Without a share, each of 100 processes would size its thread pools for the whole machine.
            int processorCount = Runtime.getRuntime().availableProcessors();
            settings.put("node.processors", Integer.toString(Math.ceilDiv(processorCount, options.nodeCount())));
        }
        settings.putAll(options.settings());
        return settings;
    }

    private static String substituteName(String value, LocalNode node) {
        return value.replace("{node}", node.name());
    }
}
