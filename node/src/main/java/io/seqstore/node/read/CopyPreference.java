package io.seqstore.node.read;

import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code preference} parameter of a get. Every in-sync copy gives the same answer, so only restrictions matter.
 *
 * @param nodePatterns the names or wildcard patterns of the only nodes that may serve the read; empty for any node
 */
public record CopyPreference(List<String> nodePatterns) {
    private static final String ONLY_NODES_PREFIX = "_only_nodes:";
    private static final CopyPreference ANY_NODE = new CopyPreference(List.of());

    /** Throws a status 400 error for an unsupported value. */
    public static CopyPreference parse(@Nullable String preference, String localNodeName) {
        if (preference == null
                || !preference.startsWith("_")
                || preference.equals("_local")
                || preference.startsWith("_prefer_nodes:")) {
            return ANY_NODE;
        }
        if (preference.equals("_only_local")) {
            return new CopyPreference(List.of(localNodeName));
        }
        if (preference.startsWith(ONLY_NODES_PREFIX) && preference.length() > ONLY_NODES_PREFIX.length()) {
            return new CopyPreference(
                    List.of(preference.substring(ONLY_NODES_PREFIX.length()).split(",", -1)));
        }
        throw StoreException.ofIllegalArgument("preference [" + preference + "] is not supported");
    }

    public boolean isRestricted() {
        return !nodePatterns.isEmpty();
    }

    /** Returns the nodes whose copy may serve a read, cheapest first: the local one, the primary, then the others. */
    public List<String> selectNodes(ClusterMetadata metadata, ShardMetadata shard, String localNodeName) {
        List<String> nodeNames = new ArrayList<>(shard.inSyncCopies().size());
        for (InSyncCopy copy : shard.inSyncCopies()) {
            String nodeName = copy.nodeName();
            if (allowsNode(nodeName) && metadata.isCopyStarted(shard, nodeName)) {
                nodeNames.add(nodeName.equals(shard.primaryNode()) ? 0 : nodeNames.size(), nodeName);
            }
        }
        if (nodeNames.remove(localNodeName)) {
            nodeNames.addFirst(localNodeName);
        }
        return nodeNames;
    }

    private boolean allowsNode(String nodeName) {
        return !isRestricted() || nodePatterns.stream().anyMatch(pattern -> Wildcards.matches(pattern, nodeName));
    }
}
