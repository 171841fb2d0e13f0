package io.seqstore.common.metadata;

import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's feature level, and the rules that keep every registered node able to run at it. The level is one metadata
 * entry, whose form never changes, so that any release can read it.
 */
public final class FeatureLevels {
    /** The level of metadata without the entry. */
    public static final int FIRST_LEVEL = 1;

    private static final EntryKey ENTRY_KEY = new EntryKey("feature_level", "cluster");
    private static final int MAX_LISTED_NODES = 20;

    private FeatureLevels() {}

    /** Returns the level whose messages and settings may be written. */
    public static int getClusterLevel(ClusterMetadata metadata) {
        return parseLevel(metadata.findEntry(ENTRY_KEY.kind(), ENTRY_KEY.name()));
    }

    static int getClusterLevel(Map<EntryKey, MetadataEntry> entries) {
        return parseLevel(entries.get(ENTRY_KEY));
    }

    private static int parseLevel(@Nullable MetadataEntry entry) {
        return entry == null ? FIRST_LEVEL : Integer.parseInt(entry.json());
    }

    public static boolean hasLevel(ClusterMetadata metadata, int level) {
        return getClusterLevel(metadata) >= level;
    }

    /** Throws a status 400 error that names {@code feature}, such as "setting [key]", unless the cluster has {@code level}. */
    public static void requireLevel(ClusterMetadata metadata, int level, String feature) {
        if (!hasLevel(metadata, level)) {
            throw StoreException.ofIllegalArgument(feature + " needs feature level " + level
                    + ", but the cluster is at level " + getClusterLevel(metadata) + "; finalize the upgrade first");
        }
    }

    /** Returns whether {@code nodeName} last registered with a release that has {@code level}, which need not be finalized. */
    public static boolean isSupportedByNode(ClusterMetadata metadata, String nodeName, int level) {
        NodeMetadata node = metadata.findNode(nodeName);
        return node != null && node.descriptor().release().maxFeatureLevel() >= level;
    }

    /** Returns the highest level that every registered node supports, absent ones included, and at least the cluster's. */
    public static int getFinalizableLevel(ClusterMetadata metadata) {
        return Math.max(
                getClusterLevel(metadata),
                metadata.getNodes().stream()
                        .mapToInt(node -> node.descriptor().release().maxFeatureLevel())
                        .min()
                        .orElse(0));
    }

    public static MetadataEntry createEntry(int level, long version) {
        return new MetadataEntry(ENTRY_KEY, version, Integer.toString(level));
    }

    /** Throws a status 400 error unless the cluster may change to {@code level}. */
    public static void requireFinalizable(ClusterMetadata metadata, int level) {
        int clusterLevel = getClusterLevel(metadata);
        if (level < clusterLevel) {
            throw StoreException.ofIllegalArgument(
                    "the cluster is at feature level " + clusterLevel + ", and cannot go back to level " + level);
        }
        List<String> blockingNodes = metadata.getNodes().stream()
                .filter(node -> node.descriptor().release().maxFeatureLevel() < level)
                .map(node -> "[" + node.name() + "] on " + node.descriptor().release())
                .toList();
        if (level > clusterLevel && !blockingNodes.isEmpty()) {
            throw StoreException.ofIllegalArgument("feature level " + level + " is not supported by "
                    + blockingNodes.size() + " of the nodes; upgrade or remove them first: "
                    + String.join(", ", blockingNodes.subList(0, Math.min(blockingNodes.size(), MAX_LISTED_NODES))));
        }
    }

    /** Throws a status 400 error unless {@code release} can run at the cluster's level. */
    public static void requireSupport(ClusterMetadata metadata, String nodeName, Release release) {
        int clusterLevel = getClusterLevel(metadata);
        if (!release.supportsLevel(clusterLevel)) {
            List<Release> clusterReleases = metadata.getNodes().stream()
                    .map(node -> node.descriptor().release())
                    .filter(other -> other.supportsLevel(clusterLevel))
                    .distinct()
                    .toList();
            throw StoreException.ofIllegalArgument("node [" + nodeName + "] has " + release
                    + ", but the cluster is at feature level " + clusterLevel + " and runs " + clusterReleases);
        }
    }
}
