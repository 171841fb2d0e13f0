package io.seqstore.node.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.node.snapshot.restore.RestorePlan;
import io.seqstore.search.mapping.Mapping;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Carries the mapping versions of an index through a snapshot, so that each restored document is indexed as it was. */
public final class MappingHistory {
    private MappingHistory() {}

    /** Returns the value of {@link Snapshot.Index#earlierMappings} for an index whose snapshot has {@code latest}. */
    static List<String> listEarlierMappings(ClusterMetadata metadata, long indexId, Mapping latest) {
        IndexMetadata index = metadata.getIndex(indexId);
        if (index.getMappingVersion() == 0) {
            return List.of();
        }
        List<String> mappings = IntStream.rangeClosed(0, index.getMappingVersion())
                .mapToObj(version ->
                        MappedFieldsReader.getMapping(index, version).toJson().toString())
                .toList();
        String latestJson = latest.toJson().toString();
        int earlierCount = mappings.lastIndexOf(latestJson);
        while (earlierCount > 0 && mappings.get(earlierCount - 1).equals(latestJson)) {
            earlierCount--;
        }
        return mappings.subList(0, earlierCount);
    }

    /**
     * Returns a transaction that adds the next mapping versions of {@code source}, or none if the target has all. The last
     * transaction ends with the latest mapping.
     */
    public static List<MetadataChange> planNextVersions(
            Snapshot.Index source, ClusterMetadata metadata, long targetId) {
        IndexMetadata target = metadata.getIndex(targetId);
        if (RestoreBlock.findSource(target) == null) {
            // Another request has completed the restore, and clients may have updated the mapping since.
            return List.of();
        }
        String latest = listMappings(source).getLast();
        Set<String> missingMappings = new LinkedHashSet<>(source.earlierMappings());
        listMappings(target).forEach(missingMappings::remove);
        missingMappings.remove(latest);
        List<String> planned = new ArrayList<>();
        long plannedBytes = latest.getBytes(UTF_8).length;
        for (String mapping : missingMappings) {
            plannedBytes += mapping.getBytes(UTF_8).length;
            if (!planned.isEmpty() && plannedBytes > RestorePlan.MAX_TRANSACTION_BYTES) {
                break;
            }
            planned.add(mapping);
        }
        if (planned.isEmpty() && !target.getMappingJson().equals(latest)) {
            planned.add(latest);
        }
        return IntStream.range(0, planned.size())
                .<MetadataChange>mapToObj(index ->
                        new MetadataChange.PutMapping(targetId, target.getMappingVersion() + index, planned.get(index)))
                .toList();
    }

    /** As {@link #planNextVersions}, for one version and under its number in {@code source}, which the segments of an archive record. */
    public static List<MetadataChange> planExactVersion(
            Snapshot.Index source, ClusterMetadata metadata, long targetId) {
        IndexMetadata target = metadata.getIndex(targetId);
        List<String> mappings = listMappings(source);
        if (RestoreBlock.findSource(target) == null || target.getMappingVersion() + 1 >= mappings.size()) {
            return List.of();
        }
        String json = mappings.get(target.getMappingVersion() + 1);
        // The controller adds no version for an equal text.
        return List.of(new MetadataChange.PutMapping(
                targetId, target.getMappingVersion(), json.equals(target.getMappingJson()) ? json + " " : json));
    }

    /** Returns the version in {@code target} of each mapping version of {@code source}, or none if that has no history. */
    public static List<Integer> translateVersions(Snapshot.Index source, IndexMetadata target) {
        return listMappings(source).stream()
                .map(listMappings(target)::lastIndexOf)
                .toList();
    }

    private static List<String> listMappings(Snapshot.Index index) {
        return index.earlierMappings().isEmpty()
                ? List.of()
                : Stream.concat(
                                index.earlierMappings().stream(),
                                Stream.of(Mapping.parse(index.mappingJson())
                                        .toJson()
                                        .toString()))
                        .toList();
    }

    private static List<String> listMappings(IndexMetadata index) {
        return index.mappings().stream().map(MappingVersion::mappingJson).toList();
    }
}
