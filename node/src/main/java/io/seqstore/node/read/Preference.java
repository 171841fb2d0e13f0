package io.seqstore.node.read;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@code preference} parameter: which shards are read, and on which copies.
 *
 * @param isStable whether the choice of a copy must not depend on the load
 */
public record Preference(
        Set<String> shardNumbers, List<String> nodePatterns, boolean onlyListedNodes, boolean isStable) {
    public static final Preference DEFAULT = new Preference(Set.of(), List.of(), false, false);
    private static final Preference CUSTOM = new Preference(Set.of(), List.of(), false, true);

    public static Preference parse(@Nullable String text, String localNodeName) {
        if (text == null || text.isEmpty()) {
            return DEFAULT;
        }
        if (!text.startsWith("_")) {
            return CUSTOM;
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
        return new Preference(shardNumbers, nodePatterns, onlyListedNodes, false);
    }

    public boolean includesShard(ShardId shardId) {
        return shardNumbers.isEmpty() || shardNumbers.contains(Integer.toString(shardId.shardNumber()));
    }

    boolean isListed(String nodeName) {
        return !nodePatterns.isEmpty()
                && nodePatterns.stream().anyMatch(pattern -> Wildcards.matches(pattern, nodeName));
    }
}
