package io.seqstore.node.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.seqstore.common.ShardId;
import io.seqstore.common.batch.ReceivedCounts;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.shard.DerivedIndices;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What some indices hold and have used. A count that lacks a shard is {@link DerivedIndices#UNMEASURED}, and never a partial sum.
 *
 * @param documentCount the live documents
 * @param storeBytes of all copies that answered
 * @param searchCpuNanos on the nodes of those copies, since each started
 */
public record Usage(long documentCount, ReceivedCounts received, long storeBytes, long searchCpuNanos) {
    public static final Usage ZERO = new Usage(0, ReceivedCounts.ZERO, 0, 0);

    /**
     * A copy that is cut off still takes itself for in sync. It counts if the controllers confirm that, or if its whole in-sync set answers.
     *
     * @param isConfirmed whether the controllers confirmed {@code metadata} after the request arrived
     * @param copies those of {@code index} that answered
     */
    public static Usage ofIndex(
            ClusterMetadata metadata, boolean isConfirmed, IndexMetadata index, List<CopyStatistics> copies) {
        Map<ShardId, Set<String>> answeringNodes = copies.stream()
                .collect(groupingBy(copy -> copy.status().shardId(), mapping(CopyStatistics::nodeName, toSet())));
        Map<ShardId, CopyStatistics> latestCopies = new HashMap<>();
        Map<ShardId, ReceivedCounts> receivedByShard = new HashMap<>();
        Map<String, Long> cpuNanosByNode = new HashMap<>();
        long storeBytes = 0;
        for (CopyStatistics copy : copies.stream()
                .sorted(Comparator.comparingLong(copy -> copy.status().globalCheckpoint()))
                .toList()) {
            storeBytes += copy.storeBytes();
            cpuNanosByNode.put(copy.nodeName(), copy.indexSearchCpuNanos());
            ShardMetadata shard = metadata.getShard(copy.status().shardId());
            Set<String> nodeNames = answeringNodes.getOrDefault(shard.shardId(), Set.of());
            boolean isCurrent = index.settings().getArchive() != null
                    || (shard.findInSyncCopy(copy.nodeName()) != null
                            && (isConfirmed
                                    || shard.inSyncCopies().stream()
                                            .allMatch(member -> nodeNames.contains(member.nodeName()))));
            if (isCurrent && copy.status().inSync() && copy.status().failure() == null) {
                latestCopies.put(copy.status().shardId(), copy);
                if (copy.received().isKnown()) {
                    receivedByShard.put(copy.status().shardId(), copy.received());
                }
            }
        }
        Usage usage = new Usage(
                0,
                ReceivedCounts.ZERO,
                storeBytes,
                cpuNanosByNode.values().stream().reduce(0L, Usage::addMeasured));
        for (ShardMetadata shard : metadata.getShards(index)) {
            if (shard.primaryTerm() > 0) {
                CopyStatistics copy = latestCopies.get(shard.shardId());
                usage = usage.addUsage(new Usage(
                        copy == null ? DerivedIndices.UNMEASURED : copy.documentCount(),
                        receivedByShard.getOrDefault(shard.shardId(), ReceivedCounts.UNKNOWN),
                        0,
                        0));
            }
        }
        return usage;
    }

    public Usage addUsage(Usage other) {
        return new Usage(
                addMeasured(documentCount, other.documentCount),
                received.addCounts(other.received),
                storeBytes + other.storeBytes,
                addMeasured(searchCpuNanos, other.searchCpuNanos));
    }

    private static long addMeasured(long first, long second) {
        return first == DerivedIndices.UNMEASURED || second == DerivedIndices.UNMEASURED
                ? DerivedIndices.UNMEASURED
                : first + second;
    }
}
