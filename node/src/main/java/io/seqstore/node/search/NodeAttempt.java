package io.seqstore.node.search;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A request to one node, and the tree of its hedges. A response merges the node's shards and cannot be split, so the hedges
 * of a request have disjoint shards, and replace it only if together they have answered for all of its shards. Not thread-safe.
 */
final class NodeAttempt {
    final String nodeName;
    final NodeRequest request;
    private final List<NodeAttempt> hedges = new ArrayList<>();
    private final List<String> failedHedgeNodes = new ArrayList<>();
    private @Nullable NodeAttempt parent;
    private boolean isAnswered;

    NodeAttempt(String nodeName, NodeRequest request) {
        this.nodeName = nodeName;
        this.request = request;
    }

    RemoteContext getContext() {
        return new RemoteContext(nodeName, request.contextId());
    }

    boolean isRoot() {
        return parent == null;
    }

    NodeAttempt getRoot() {
        return parent == null ? this : parent.getRoot();
    }

    /** Returns the first of {@code candidates} that is not late for these shards and has failed the fewest hedges, or null. */
    @Nullable
    String selectHedgeNode(List<String> candidates) {
        return candidates.stream()
                .filter(name -> !hasAskedNode(name))
                .min(Comparator.comparingInt(name -> Collections.frequency(failedHedgeNodes, name)))
                .orElse(null);
    }

    private boolean hasAskedNode(String name) {
        return nodeName.equals(name) || (parent != null && parent.hasAskedNode(name));
    }

    /** The shards of {@code hedge} must be among {@link #listUnhedgedTargets}. */
    void addHedge(NodeAttempt hedge) {
        hedge.parent = this;
        hedges.add(hedge);
    }

    Set<ShardTarget> listUnhedgedTargets() {
        Set<ShardTarget> targets = new LinkedHashSet<>(request.targets());
        hedges.forEach(hedge -> hedge.request.targets().forEach(targets::remove));
        return targets;
    }

    void recordAnswer() {
        isAnswered = true;
    }

    /** Removes this failed request from its tree. Its hedges take its position, and are returned. */
    List<NodeAttempt> removeFromTree() {
        hedges.forEach(hedge -> hedge.parent = parent);
        if (parent != null) {
            parent.hedges.remove(this);
            parent.failedHedgeNodes.add(nodeName);
            parent.hedges.addAll(hedges);
        }
        return hedges;
    }

    /** Returns answered requests that have each shard of this one exactly once, or an empty list if there are none yet. */
    List<NodeAttempt> findCoveringAnswers() {
        if (isAnswered) {
            return List.of(this);
        }
        List<NodeAttempt> answers = new ArrayList<>();
        hedges.forEach(hedge -> answers.addAll(hedge.findCoveringAnswers()));
        int answeredCount = answers.stream()
                .mapToInt(answer -> answer.request.targets().size())
                .sum();
        return answeredCount == request.targets().size() ? answers : List.of();
    }

    /** Returns this request and all below it. */
    List<NodeAttempt> listSubtree() {
        List<NodeAttempt> attempts = new ArrayList<>(List.of(this));
        hedges.forEach(hedge -> attempts.addAll(hedge.listSubtree()));
        return attempts;
    }
}
