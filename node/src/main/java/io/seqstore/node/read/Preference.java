package io.seqstore.node.read;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@code preference} parameter: which shards are read, and on which copies. */
public record Preference(Set<String> shardNumbers, List<String> nodePatterns, boolean onlyListedNodes) {
    public static final Preference DEFAULT = new Preference(Set.of(), List.of(), false);

    private record Candidate(String nodeName, int rank) {}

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
     * frequent view renewals: listed nodes, then search-ready copies, then those on healthy nodes, and the primary among equals.
     */
    public List<String> listCandidates(ClusterMetadata metadata, ShardMetadata shard) {
        List<Candidate> candidates = new ArrayList<>();
        for (AssignedCopy copy : shard.assignedCopies()) {
            String name = copy.nodeName();
            NodeMetadata node = metadata.findNode(name);
            boolean isListed = isListed(name);
            // A listed node decides itself whether it is in sync: this node's metadata may be older.
            if (onlyListedNodes ? isListed : ClusterMetadata.isCopyStarted(shard, node)) {
                boolean isHealthy = node != null && node.isLive() && !node.linksImpaired();
                candidates.add(new Candidate(
                        name,
                        (isListed ? 0 : 8)
                                + (copy.indexBehind() ? 4 : 0)
                                + (isHealthy ? 0 : 2)
                                + (name.equals(shard.primaryNode()) ? 0 : 1)));
            }
        }
        candidates.sort(Comparator.comparingInt(Candidate::rank));
        return candidates.stream().map(Candidate::nodeName).toList();
    }

    private boolean isListed(String nodeName) {
        return !nodePatterns.isEmpty()
                && nodePatterns.stream().anyMatch(pattern -> Wildcards.matches(pattern, nodeName));
    }
}
