package io.seqstore.replication.health;

import io.seqstore.common.UnreachablePeers;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The results of one node's {@link RouteSearch}es. A peer without an entry is reached directly. Thread-safe. */
public final class RouteTable {
    private final Set<String> silentNodes = ConcurrentHashMap.newKeySet();
    private final Map<String, String> relaysByNode = new ConcurrentHashMap<>();
    private final Map<String, Boolean> witnessAnswersByUnreachableNode = new ConcurrentHashMap<>();

    /** Returns whether the node has stopped answering this one, although the controllers reach it. */
    public boolean isSilent(String nodeName) {
        return silentNodes.contains(nodeName);
    }

    public @Nullable String findRelay(String nodeName) {
        return relaysByNode.get(nodeName);
    }

    public UnreachablePeers getUnreachablePeers() {
        Map<String, Boolean> answers = Map.copyOf(witnessAnswersByUnreachableNode);
        return answers.isEmpty()
                ? UnreachablePeers.NONE
                : new UnreachablePeers(answers.keySet(), !answers.containsValue(true));
    }

    public void markSilent(String nodeName) {
        silentNodes.add(nodeName);
    }

    /** Returns whether the relay has changed. */
    public boolean setRelay(String nodeName, String relayNode) {
        witnessAnswersByUnreachableNode.remove(nodeName);
        return !relayNode.equals(relaysByNode.put(nodeName, relayNode));
    }

    /** Returns whether the node was not marked before. */
    boolean markUnreachable(String nodeName, boolean hasWitnessAnswered) {
        return witnessAnswersByUnreachableNode.put(nodeName, hasWitnessAnswered) == null;
    }

    public void clearSilence(String nodeName) {
        witnessAnswersByUnreachableNode.remove(nodeName);
        relaysByNode.remove(nodeName);
        silentNodes.remove(nodeName);
    }
}
