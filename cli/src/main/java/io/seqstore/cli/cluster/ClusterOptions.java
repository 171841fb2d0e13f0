package io.seqstore.cli.cluster;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a local cluster and the options of its processes. In setting values and JVM options,
 * <code>{node}</code> stands for the node's name.
 *
 * @param nodeCount data nodes
 * @param rackCount racks, assigned to data nodes round-robin
 * @param basePort the first of {@link #getPortCount} consecutive ports
 * @param heap maximum heap per process, such as {@code 512m}; null divides half of the memory among the processes
 * @param cpuLists {@code taskset} CPU lists, assigned to processes round-robin; empty for no pinning
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record ClusterOptions(
        int nodeCount,
        int rackCount,
        int basePort,
        boolean dedicatedControllers,
        @Nullable String heap,
        Map<String, String> settings,
        List<String> jvmOptions,
        List<String> cpuLists) {
    static final int CONTROLLER_COUNT = 3;

    public ClusterOptions {
        if (nodeCount < 1 || nodeCount > 10_000) {
            throw new IllegalArgumentException("--nodes=" + nodeCount + " must be between 1 and 10000");
        }
        if (rackCount < 1 || rackCount > nodeCount) {
            throw new IllegalArgumentException("--racks=" + rackCount + " must be between 1 and --nodes=" + nodeCount);
        }
        int maxBasePort = 65_536 - getPortCount(nodeCount, dedicatedControllers);
        if (basePort < 1 || basePort > maxBasePort) {
            throw new IllegalArgumentException("--base-port=" + basePort + " must be between 1 and " + maxBasePort);
        }
        if (heap != null && !heap.matches("(?i)[1-9][0-9]*[mg]")) {
            throw new IllegalArgumentException("--heap=" + heap + " must be a size such as 512m or 4g");
        }
    }

    /** Returns the defaults: one rack per node, and controllers on the first three nodes. */
    public static ClusterOptions of(int nodeCount, int basePort) {
        return new ClusterOptions(nodeCount, nodeCount, basePort, false, null, Map.of(), List.of(), List.of());
    }

    /** Returns the size of the port range: HTTP and transport for each process. */
    public static int getPortCount(int nodeCount, boolean dedicatedControllers) {
        return 2 * (nodeCount + (dedicatedControllers ? CONTROLLER_COUNT : 0));
    }

    boolean usesTls() {
        return settings.containsKey("security.directory");
    }

    /** Returns the same layout with more process options. A null heap or empty CPU lists keep the present value. */
    public ClusterOptions withProcessOptions(
            @Nullable String newHeap,
            Map<String, String> addedSettings,
            List<String> addedJvmOptions,
            List<String> newCpuLists) {
        Map<String, String> mergedSettings = new LinkedHashMap<>(settings);
        mergedSettings.putAll(addedSettings);
        Stream<String> retainedJvmOptions = jvmOptions.stream().filter(option -> !addedJvmOptions.contains(option));
        return new ClusterOptions(
                nodeCount,
                rackCount,
                basePort,
                dedicatedControllers,
                newHeap == null ? heap : newHeap,
                mergedSettings,
                Stream.concat(retainedJvmOptions, addedJvmOptions.stream()).toList(),
                newCpuLists.isEmpty() ? cpuLists : newCpuLists);
    }
}
