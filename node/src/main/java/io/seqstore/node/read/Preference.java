package io.seqstore.node.read;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@code preference} parameter: which shards are read, and on which copies. */
public record Preference(Set<String> shardNumbers, List<String> nodePatterns, boolean onlyListedNodes) {
    public static final Preference DEFAULT = new Preference(Set.of(), List.of(), false);

    public static Preference parse(@Nullable String text, String localNodeName) {
        if (text == null || !text.startsWith("_")) {
            return DEFAULT; // A custom string asks for a stable choice, which the default is.
        }
        Set<String> shardNumbers = Set.of();
        List<String> nodePatterns = List.of();
        boolean onlyListedNodes = false;
        for (String part : text.split("\\|")) {
            int argumentStart = part.indexOf(':') + 1;
            List<String> arguments = List.of(part.substring(argumentStart).split(","));
            switch (argumentStart == 0 ? part : part.substring(0, argumentStart)) {
                case "_shards:" -> shardNumbers = Set.copyOf(arguments);
                case "_only_nodes:", "_prefer_nodes:" -> nodePatterns = arguments;
                case "_only_local", "_local" -> nodePatterns = List.of(localNodeName);
                default -> throw StoreException.ofIllegalArgument("[preference] does not support [" + text + "]");
            }
            onlyListedNodes |= part.startsWith("_only_");
        }
        return new Preference(shardNumbers, nodePatterns, onlyListedNodes);
    }

    public boolean includesShard(ShardId shardId) {
        return shardNumbers.isEmpty() || shardNumbers.contains(Integer.toString(shardId.shardNumber()));
    }

    /**
     * Returns the nodes to try, in order. Every coordinator computes the same order, so only one copy of a shard pays for
     * frequent view renewals: listed nodes, then search-ready copies, and the primary among equals.
     */
    public List<String> listCandidates(ClusterMetadata metadata, ShardMetadata shard) {
        return shard.assignedCopies().stream()
                .map(AssignedCopy::nodeName)
                // A listed node decides itself whether it is in sync: this node's metadata may be older.
                .filter(name -> onlyListedNodes ? isListed(name) : metadata.isCopyStarted(shard, name))
                .sorted(Comparator.comparing((String name) -> !isListed(name))
                        .thenComparing(name -> !metadata.isCopySearchReady(shard, name))
                        .thenComparing(name -> !name.equals(shard.primaryNode())))
                .toList();
    }

    private boolean isListed(String nodeName) {
        return nodePatterns.stream().anyMatch(pattern -> Wildcards.matches(pattern, nodeName));
    }
}
