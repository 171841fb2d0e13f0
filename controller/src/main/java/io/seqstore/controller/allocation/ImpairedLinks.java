package io.seqstore.controller.allocation;

import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Attributes the slow or broken links that nodes report to as few nodes as possible. Not thread-safe. */
public final class ImpairedLinks {
    /** A link counts from its second consecutive report, because one report can predate the end of a pause or partition. */
    private record Reports(Set<String> latestPeers, Set<String> confirmedPeers, Set<String> confirmedOutliers) {}

    private final Map<String, Reports> reportsByNode = new HashMap<>();

    public void recordReport(String nodeName, Set<String> impairedPeers, Set<String> outlierPeers) {
        Reports previous = reportsByNode.get(nodeName);
        Set<String> confirmedPeers = new HashSet<>(impairedPeers);
        confirmedPeers.retainAll(previous == null ? Set.of() : previous.latestPeers());
        Set<String> confirmedOutliers = new HashSet<>(outlierPeers);
        confirmedOutliers.retainAll(confirmedPeers);
        reportsByNode.put(nodeName, new Reports(impairedPeers, confirmedPeers, confirmedOutliers));
    }

    /** Returns for each node the peers that two consecutive reports have named, and that are much slower than another peer. */
    public Map<String, Set<String>> getOutlierPeersByNode() {
        return reportsByNode.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().confirmedOutliers()));
    }

    public void clearReports() {
        reportsByNode.clear();
    }

    /** Returns no node if half of the live data nodes or more would be needed, since the network as a whole is then at fault. */
    public Set<String> findResponsibleNodes(ClusterMetadata metadata) {
        Set<String> liveNodes = metadata.getNodes().stream()
                .filter(node -> node.isLive() && node.descriptor().hasDataRole())
                .map(NodeMetadata::name)
                .collect(Collectors.toSet());
        reportsByNode.keySet().retainAll(liveNodes);
        Set<Set<String>> links = collectLinks(Reports::confirmedPeers, liveNodes);
        // The links of one fault are confirmed in different rounds, and the first alone does not tell its ends apart.
        Map<String, Long> reportedCounts = countLinks(collectLinks(Reports::latestPeers, liveNodes));
        Set<String> responsibleNodes = new HashSet<>();
        while (!links.isEmpty()) {
            String nodeName = findNodeWithMostLinks(links, reportedCounts, metadata);
            responsibleNodes.add(nodeName);
            links.removeIf(link -> link.contains(nodeName));
        }
        if (responsibleNodes.isEmpty() || 2 * responsibleNodes.size() >= liveNodes.size()) {
            return Set.of();
        }
        metadata.getShards().forEach(shard -> responsibleNodes.addAll(findBlockingNodes(metadata, shard)));
        return responsibleNodes;
    }

    /** Returns the nodes to which the primary of {@code shard} has a slow or broken link. */
    public Set<String> getPeersCutOffFromPrimary(ShardMetadata shard) {
        String primaryNode = shard.primaryNode();
        Reports reports = primaryNode == null ? null : reportsByNode.get(primaryNode);
        return reports == null ? Set.of() : reports.confirmedPeers();
    }

    /** Returns the nodes behind the primary's bad links for whose new copies {@code shard} would wait, to accept writes or to end a relocation. */
    private List<String> findBlockingNodes(ClusterMetadata metadata, ShardMetadata shard) {
        Set<String> cutOffPeers = getPeersCutOffFromPrimary(shard);
        if (cutOffPeers.isEmpty()) {
            return List.of();
        }
        boolean refusesWrites = ClusterHealth.refusesWrites(metadata, shard);
        return shard.assignedCopies().stream()
                .filter(copy -> copy.mayBeEmpty() && (refusesWrites || copy.replacedCopyId() != 0))
                .map(AssignedCopy::nodeName)
                .filter(name ->
                        cutOffPeers.contains(name) && metadata.getNode(name).isLive())
                .toList();
    }

    private Set<Set<String>> collectLinks(Function<Reports, Set<String>> getPeers, Set<String> liveNodes) {
        Set<Set<String>> links = new HashSet<>();
        reportsByNode.forEach((nodeName, reports) -> getPeers.apply(reports).stream()
                .filter(peer -> liveNodes.contains(peer) && !peer.equals(nodeName))
                .forEach(peer -> links.add(Set.of(nodeName, peer))));
        return links;
    }

    private static Map<String, Long> countLinks(Set<Set<String>> links) {
        return links.stream()
                .flatMap(Set::stream)
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    }

    private static String findNodeWithMostLinks(
            Set<Set<String>> links, Map<String, Long> reportedCounts, ClusterMetadata metadata) {
        Map<String, Long> linkCounts = countLinks(links);
        return Collections.max(
                linkCounts.keySet(),
                Comparator.comparing((String nodeName) -> linkCounts.getOrDefault(nodeName, 0L))
                        .thenComparing(nodeName -> reportedCounts.getOrDefault(nodeName, 0L))
                        .thenComparing(nodeName -> metadata.getNode(nodeName).linksImpaired())
                        .thenComparing(Comparator.naturalOrder()));
    }
}
