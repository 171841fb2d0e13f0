package io.seqstore.node.snapshot;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.settings.Setting;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.catalog.lifecycle.ShardPosition;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.search.mapping.DynamicFields;
import io.seqstore.search.mapping.MappedFields;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The description of a snapshot, as stored in its repository.
 *
 * @param groups the aliases and data streams of the cluster
 * @param globalEntries templates and lifecycle policies, as JSON by kind and name
 * @param hasMappingHistory false if a release before 0.3.0 took it
 * @param policyRun null unless a snapshot policy took it
 */
public record Snapshot(
        String name,
        String uuid,
        String clusterUuid,
        long startMillis,
        Outcome outcome,
        List<Index> indices,
        Map<String, IndexGroup> groups,
        Map<String, Map<String, String>> globalEntries,
        @JsonIgnore boolean hasMappingHistory,
        @JsonIgnore @Nullable PolicyRun policyRun) {

    /** Release 0.3.0 refuses a description with an unknown key. */
    public Snapshot {
        groups = new TreeMap<>(groups);
        groups.replaceAll((_, group) -> group.withoutOrigins());
    }

    /**
     * What retention relies on, so that one wrong clock deletes no snapshot.
     *
     * @param sequenceNumber orders the snapshots of a cluster. It is at least the metadata version, which release 0.4.0 stores here.
     * @param latestClockMillis the latest of several clocks at the start, from which the age counts
     */
    public record PolicyRun(String policyName, long sequenceNumber, long latestClockMillis) {}

    /** Only a successful snapshot can be restored. */
    public enum State {
        IN_PROGRESS,
        SUCCESS,
        FAILED
    }

    /** @param addedBytes the size of the increments that this snapshot wrote */
    public record Outcome(
            State state,
            long endMillis,
            long addedBytes,
            @Nullable String reason) {}

    /**
     * @param earlierMappings the JSON of the mapping versions before {@code mappingJson}, by version; empty if a release before 0.3.0 took the snapshot
     * @param shards in shard order, and empty unless the snapshot succeeded
     * @param dynamicFields in an archive, {@link DynamicFields#writeTo} in base64. Its segments need every variant, and {@code mappingJson} has only the first.
     */
    public record Index(
            String name,
            long indexId,
            Map<String, String> settings,
            String mappingJson,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<String> earlierMappings,

            List<Shard> shards,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String dynamicFields) {
        public Index(
                String name,
                long indexId,
                Map<String, String> settings,
                String mappingJson,
                List<String> earlierMappings,
                List<Shard> shards) {
            this(name, indexId, settings, mappingJson, earlierMappings, shards, null);
        }

        /** Most indices share their mapping. */
        public Index {
            mappingJson = mappingJson.intern();
            earlierMappings = earlierMappings.stream().map(String::intern).toList();
        }

        Index withEarlierMappings(List<String> mappings) {
            return new Index(name, indexId, settings, mappingJson, mappings, shards, dynamicFields);
        }

        Index withDynamicFields(DynamicFields fields) {
            WireWriter writer = new WireWriter();
            fields.writeTo(writer);
            return new Index(
                    name,
                    indexId,
                    settings,
                    mappingJson,
                    earlierMappings,
                    shards,
                    Base64.getEncoder().encodeToString(writer.toByteArray()));
        }

        public DynamicFields decodeDynamicFields() {
            return DynamicFields.readFrom(new WireReader(Base64.getDecoder().decode(requireNonNull(dynamicFields))));
        }

        /** Returns no shards unless the snapshot is an archive. */
        public List<IndexArchive.Shard> listArchivedShards() {
            return shards.stream()
                    .map(Shard::archived)
                    .filter(Objects::nonNull)
                    .map(ArchivedShard::content)
                    .toList();
        }

        List<ShardPosition> listPositions() {
            return shards.stream()
                    .map(shard -> new ShardPosition(shard.historyId(), shard.computeCheckpoint()))
                    .toList();
        }

        /** A successful snapshot omits such an index. */
        boolean awaitsRestore() {
            return settings.containsKey(IndexSettings.RESTORE_SOURCE_KEY);
        }

        public int parseShardCount() {
            Setting<Integer> setting = IndexSettings.NUMBER_OF_SHARDS;
            return setting.parseValue(settings.getOrDefault(setting.key(), setting.defaultValue()));
        }

        Index withContent(List<Shard> newShards, MappedFields fields, List<String> newEarlierMappings) {
            String json = fields.getMapping()
                    .toRestorableJson(fields.getDynamicFields())
                    .toString();
            return new Index(name, indexId, settings, json, newEarlierMappings, newShards);
        }
    }

    /** The blobs of a shard in the archive snapshot {@code snapshotName}. */
    public record ArchivedShard(String snapshotName, IndexArchive.Shard content) {}

    /**
     * The history of a shard, as increments with adjacent ranges that start at 0.
     *
     * @param archived replaces the increments in an archive snapshot, and is otherwise null
     */
    public record Shard(
            long historyId,
            List<Increment> increments,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            ArchivedShard archived) {
        static final Shard EMPTY = new Shard(0, List.of(), null);

        /** Returns the size of each file. The two blobs of an archived shard count as one. */
        public LongStream listFileSizes() {
            return archived != null
                    ? LongStream.of(archived.content.sizeBytes())
                    : increments.stream().mapToLong(Increment::sizeBytes);
        }

        long computeCheckpoint() {
            return increments.isEmpty() ? -1 : increments.getLast().toSeqNo;
        }

        @Nullable
        OperationIdentity findLastOperation() {
            return increments.reversed().stream()
                    .map(Increment::lastOperation)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }

        long computeSizeBytes() {
            return listFileSizes().sum();
        }
    }

    /** One immutable file with the operations of an inclusive range. Several snapshots may refer to it. */
    public record Increment(
            UUID fileId,
            long fromSeqNo,
            long toSeqNo,
            long sizeBytes,
            long digest,
            @Nullable OperationIdentity lastOperation) {}

    /** Tells an operation from the one with the same {@code seqNo} in a cluster that was cloned or reverted to an image. */
    public record OperationIdentity(long seqNo, long requestIdHigh, long requestIdLow) {
        static OperationIdentity of(Operation operation) {
            return new OperationIdentity(
                    operation.seqNo(),
                    operation.requestId().high(),
                    operation.requestId().low());
        }
    }

    /** Returns a snapshot of {@code indices} that is in progress, and has no content yet. */
    static Snapshot describeIndices(
            String name,
            ClusterMetadata metadata,
            List<IndexMetadata> indices,
            Map<String, IndexGroup> groups,
            Map<String, Map<String, String>> globalEntries) {
        return new Snapshot(
                name,
                UUID.randomUUID().toString(),
                metadata.getClusterUuid(),
                FaultPoints.getWallClockMillis(),
                new Outcome(State.IN_PROGRESS, 0, 0, null),
                indices.stream().map(Snapshot::describeIndex).toList(),
                groups,
                globalEntries,
                /* hasMappingHistory= */ true,
                null);
    }

    private static Index describeIndex(IndexMetadata index) {
        Map<String, String> settings = new TreeMap<>(index.settings().getValues());
        IndexSettings.ARCHIVE_KEYS.forEach(settings::remove);
        return new Index(index.name(), index.indexId(), settings, index.getMappingJson(), List.of(), List.of());
    }

    public long computeSizeBytes() {
        return indices.stream()
                .flatMap(index -> index.shards.stream())
                .mapToLong(Shard::computeSizeBytes)
                .sum();
    }

    List<Increment> listIncrements() {
        return indices.stream()
                .flatMap(index -> index.shards.stream())
                .flatMap(shard -> shard.increments.stream())
                .toList();
    }

    /** @param storedIndices the indices that were not deleted before they were stored */
    Snapshot withSuccess(List<Index> storedIndices, Collection<Shard> previousShards) {
        Set<Increment> reusableIncrements = previousShards.stream()
                .flatMap(shard -> shard.increments.stream())
                .collect(Collectors.toSet());
        Snapshot stored = withOutcome(outcome, storedIndices);
        long addedBytes = stored.computeSizeBytes()
                - stored.listIncrements().stream()
                        .filter(reusableIncrements::contains)
                        .mapToLong(Increment::sizeBytes)
                        .sum();
        String reason = describeOmissions(storedIndices);
        return withOutcome(
                new Outcome(State.SUCCESS, FaultPoints.getWallClockMillis(), addedBytes, reason), storedIndices);
    }

    private @Nullable String describeOmissions(List<Index> storedIndices) {
        List<String> incompleteNames =
                indices.stream().filter(Index::awaitsRestore).map(Index::name).toList();
        Set<String> deletedNames = listOmittedNames(storedIndices);
        incompleteNames.forEach(deletedNames::remove);
        List<String> reasons = new ArrayList<>();
        if (!deletedNames.isEmpty()) {
            reasons.add("indices " + deletedNames + " were deleted during the snapshot, and are not part of it");
        }
        if (!incompleteNames.isEmpty()) {
            reasons.add("indices " + incompleteNames + " were being restored, and are not part of the snapshot");
        }
        return reasons.isEmpty() ? null : String.join("; ", reasons);
    }

    Set<String> listOmittedNames(List<Index> storedIndices) {
        Set<String> omittedNames = indices.stream().map(Index::name).collect(Collectors.toCollection(TreeSet::new));
        storedIndices.forEach(index -> omittedNames.remove(index.name));
        return omittedNames;
    }

    record EarlierMappings(String indexName, List<String> mappings) {
        /** Most indices share their mappings. */
        EarlierMappings {
            mappings = mappings.stream().map(String::intern).toList();
        }
    }

    List<EarlierMappings> listEarlierMappings() {
        return indices.stream()
                .map(index -> new EarlierMappings(index.name, index.earlierMappings))
                .toList();
    }

    /** Returns the snapshot with no earlier mappings but {@code entries}. */
    Snapshot withEarlierMappings(EarlierMappings... entries) {
        Map<String, List<String>> mappingsByName =
                Stream.of(entries).collect(Collectors.toMap(EarlierMappings::indexName, EarlierMappings::mappings));
        List<Index> newIndices = indices.stream()
                .map(index -> index.withEarlierMappings(mappingsByName.getOrDefault(index.name, List.of())))
                .toList();
        return new Snapshot(
                name, uuid, clusterUuid, startMillis, outcome, newIndices, groups, globalEntries, true, policyRun);
    }

    Snapshot withOutcome(Outcome newOutcome, List<Index> newIndices) {
        return new Snapshot(
                name,
                uuid,
                clusterUuid,
                startMillis,
                newOutcome,
                newIndices,
                groups,
                globalEntries,
                hasMappingHistory,
                policyRun);
    }

    Snapshot withPolicyRun(@Nullable PolicyRun run) {
        return new Snapshot(
                name, uuid, clusterUuid, startMillis, outcome, indices, groups, globalEntries, hasMappingHistory, run);
    }

    Snapshot withGlobalEntries(Map<String, Map<String, String>> entries) {
        return new Snapshot(
                name, uuid, clusterUuid, startMillis, outcome, indices, groups, entries, hasMappingHistory, policyRun);
    }

    Snapshot withoutContent() {
        return new Snapshot(
                name,
                uuid,
                clusterUuid,
                startMillis,
                outcome,
                List.of(),
                Map.of(),
                Map.of(),
                hasMappingHistory,
                policyRun);
    }

    Snapshot withFailure(String reason) {
        return withOutcome(new Outcome(State.FAILED, FaultPoints.getWallClockMillis(), 0, reason), indices);
    }
}
