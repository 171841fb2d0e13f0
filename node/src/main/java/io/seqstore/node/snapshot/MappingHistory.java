package io.seqstore.node.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.fields.FieldCatalogs;
import io.seqstore.search.mapping.Mapping;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Carries the mapping versions of an index through a snapshot, so that each restored document is indexed as it was. */
final class MappingHistory {
    private MappingHistory() {}

    /** Returns the value of {@link Snapshot.Index#earlierMappings} for an index whose snapshot has {@code latest}. */
    static List<String> listEarlierMappings(ClusterMetadata metadata, long indexId, Mapping latest) {
        IndexMetadata index = metadata.getIndex(indexId);
        if (!isSupported(metadata) || index.getMappingVersion() == 0) {
            return List.of();
        }
        List<String> mappings = IntStream.rangeClosed(0, index.getMappingVersion())
                .mapToObj(version ->
                        FieldCatalogs.getMapping(index, version).toJson().toString())
                .toList();
        String latestJson = latest.toJson().toString();
        int earlierCount = mappings.lastIndexOf(latestJson);
        while (earlierCount > 0 && mappings.get(earlierCount - 1).equals(latestJson)) {
            earlierCount--;
        }
        return mappings.subList(0, earlierCount);
    }

    static boolean isSupported(ClusterMetadata metadata) {
        return FeatureLevels.getClusterLevel(metadata) >= Release.FEATURE_LEVEL_0_3_0;
    }

    /** Returns a transaction that adds the next mapping versions of {@code source}, or none if {@code target} has all. */
    static List<MetadataChange> planNextVersions(Snapshot.Index source, IndexMetadata target) {
        List<String> mappings = removeRepetitions(listMappings(source));
        List<MetadataChange> changes = new ArrayList<>();
        long plannedBytes = 0;
        for (int index = removeRepetitions(listMappings(target)).size(); index < mappings.size(); index++) {
            plannedBytes += mappings.get(index).getBytes(UTF_8).length;
            if (!changes.isEmpty() && plannedBytes > RestorePlan.MAX_TRANSACTION_BYTES) {
                break;
            }
            changes.add(new MetadataChange.PutMapping(
                    target.indexId(), target.getMappingVersion() + changes.size(), mappings.get(index)));
        }
        return changes;
    }

    /** Returns the version in {@code target} of each mapping version of {@code source}, or none if that has no history. */
    static List<Integer> translateVersions(Snapshot.Index source, IndexMetadata target) {
        return listMappings(source).stream().map(listMappings(target)::indexOf).toList();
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

    /** A change of the field limit adds a version with the JSON of its predecessor. */
    private static List<String> removeRepetitions(List<String> mappings) {
        return IntStream.range(0, mappings.size())
                .filter(index -> index == 0 || !mappings.get(index).equals(mappings.get(index - 1)))
                .mapToObj(mappings::get)
                .toList();
    }
}
