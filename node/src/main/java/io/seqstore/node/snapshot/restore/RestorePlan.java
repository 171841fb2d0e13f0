package io.seqstore.node.snapshot.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.node.catalog.DataStreamMembers;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.lifecycle.DataStreamLifecycle;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.lifecycle.OriginationDate;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.template.Templates;
import io.seqstore.node.catalog.transaction.CatalogLevels;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.node.snapshot.Snapshot;
import io.seqstore.node.snapshot.SnapshotService;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import io.seqstore.replication.primary.AliasFence;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The metadata that a restore creates.
 *
 * @param targetNames the name of each index to restore, by its name in the snapshot
 */
public record RestorePlan(
        Snapshot snapshot,
        Map<String, String> targetNames,
        boolean includeAliases,
        boolean includeGlobalState,
        @Nullable MountOptions mount,
        @Nullable SettingChanges settingChanges) {
    /** Half of what a controller accepts, which leaves room for data streams. */
    public static final int MAX_TRANSACTION_BYTES = 2 << 20;

    /** For the name and settings of an index. */
    private static final int INDEX_OVERHEAD_BYTES = 1024;

    /**
     * By index id, the value that {@link IndexSettings#RESTORE_SOURCE_KEY} had on a complete index. An entry exists while
     * other indices of its snapshot are incomplete. It needs no feature level: release 0.2.0 stores it, and never reads it.
     */
    private static final EntryType<String> PROGRESS = new EntryType<>("restore_progress", String.class);

    public RestorePlan {
        if (snapshot.outcome().state() != Snapshot.State.SUCCESS) {
            throw createError("snapshot [" + snapshot.name() + "] has state="
                    + snapshot.outcome().state());
        }
        if (new HashSet<>(targetNames.values()).size() < targetNames.size()) {
            throw createError("several indices would get the same name: " + targetNames);
        }
        Map<String, String> sourceNames = new TreeMap<>();
        targetNames.forEach((name, targetName) -> {
            String sourceName = IndexNames.getResourceName(name);
            String otherName = sourceNames.put(IndexNames.getResourceName(targetName), sourceName);
            if (otherName != null && !otherName.equals(sourceName)) {
                throw createError("[" + otherName + "] and [" + sourceName + "] would get the same name");
            }
        });
    }

    /** Returns the indices to restore, by target name. */
    Map<String, Snapshot.Index> selectIndices() {
        Map<String, Snapshot.Index> indices = new TreeMap<>();
        for (Snapshot.Index index : snapshot.indices()) {
            Optional.ofNullable(targetNames.get(index.name())).ifPresent(targetName -> indices.put(targetName, index));
        }
        return indices;
    }

    public List<String> listWarnings() {
        List<String> warnings = new ArrayList<>();
        if (!snapshot.hasMappingHistory()) {
            warnings.add(
                    "snapshot [" + snapshot.name()
                            + "] is from a release before 0.3.0 and has only the latest mapping of each index, which now applies to all documents;"
                            + " if a mapping changed after the first write, searches can match other documents than in the original");
        }
        List<String> templateNames = includeGlobalState
                ? Templates.listAliasedDataStreamTemplates(
                        snapshot.globalEntries().getOrDefault(Templates.COMPOSABLE.getKind(), Map.of()),
                        snapshot.globalEntries().getOrDefault(Templates.COMPONENTS.getKind(), Map.of()))
                : List.of();
        if (!templateNames.isEmpty()) {
            warnings.add(templateNames.size() + " index templates of data streams, such as [" + templateNames.getFirst()
                    + "], have [aliases], which have no effect on a data stream");
        }
        return warnings;
    }

    /** Returns the aliases that the restore creates or extends. */
    public List<String> listAliasNames() {
        return includeAliases ? new GroupRestorePlan(this).listAliasNames() : List.of();
    }

    /** Returns the UUIDs of the snapshots that have an incomplete index in this cluster. */
    public static Set<String> listRestoredUuids(ClusterMetadata metadata) {
        return metadata.getIndices().stream()
                .map(RestoreBlock::findSource)
                .filter(Objects::nonNull)
                .map(RestorePlan::parseSnapshotUuid)
                .collect(Collectors.toSet());
    }

    /** As {@link #listRestoredUuids}, and the snapshots whose restore is about to create an index. */
    public static Set<String> listRequiredUuids(ClusterMetadata metadata) {
        Set<String> uuids = new HashSet<>(listRestoredUuids(metadata));
        RestoreEntry.ENTRIES.getValues(metadata).values().stream()
                .filter(RestoreEntry::isCreating)
                .forEach(entry -> uuids.add(entry.request().snapshotUuid()));
        return uuids;
    }

    /** @param source a value of {@link IndexSettings#RESTORE_SOURCE_KEY} */
    private static String parseSnapshotUuid(String source) {
        return source.substring(0, source.indexOf('/'));
    }

    /**
     * Plans the indices that do not exist yet, with their aliases, as far as they fit {@code maxBytes}. Returns true if that is
     * all of them, in which case it also plans the data streams.
     */
    boolean addChanges(IndexPlanner planner, long maxBytes) {
        ClusterMetadata metadata = planner.getMetadata();
        checkGlobalState(metadata);
        Map<String, Snapshot.Index> missingIndices = selectIndices();
        boolean isResumed =
                missingIndices.keySet().stream().map(metadata::findIndex).anyMatch(this::isIncomplete);
        Map<String, String> completeSources = isResumed ? getCompleteSources(metadata) : Map.of();
        missingIndices
                .entrySet()
                .removeIf(entry -> isCreated(metadata, entry.getKey(), entry.getValue(), completeSources));
        GroupRestorePlan groupPlan = new GroupRestorePlan(this);
        List<String> aliases = listAliasNames();
        Set<String> countedAliases = new HashSet<>();
        long plannedBytes = 0;
        for (Map.Entry<String, Snapshot.Index> entry : missingIndices.entrySet()) {
            Snapshot.Index index = entry.getValue();
            long indexBytes =
                    INDEX_OVERHEAD_BYTES + (long) getInitialMapping(index).getBytes(UTF_8).length;
            List<String> indexAliases = new ArrayList<>();
            for (String alias : entry.getKey().equals(index.name()) ? aliases : List.<String>of()) {
                IndexGroup group = requireNonNull(snapshot.groups().get(alias));
                if (group.findMember(index.name()) != null) {
                    indexAliases.add(alias);
                    indexBytes += countedAliases.add(alias)
                            ? Json.MAPPER.valueToTree(group).toString().getBytes(UTF_8).length
                            : 0;
                }
            }
            if (plannedBytes > 0 && plannedBytes + indexBytes > maxBytes) {
                return false;
            }
            plannedBytes += indexBytes;
            addIndex(planner, entry.getKey(), index);
            indexAliases.forEach(alias -> groupPlan.addAliasMember(planner, alias, index.name()));
        }
        if (!missingIndices.isEmpty()) {
            snapshot.groups().values().stream()
                    .filter(IndexGroup::isDataStream)
                    .forEach(stream -> groupPlan.addDataStream(planner, stream));
        }
        return true;
    }

    /** Throws status 400 if the restore would leave overlapping templates with the same priority, an invalid one, or a data stream without its template. */
    void checkGlobalState(ClusterMetadata metadata) {
        if (includeGlobalState) {
            Map<String, String> templates =
                    snapshot.globalEntries().getOrDefault(Templates.COMPOSABLE.getKind(), Map.of());
            Templates.rejectConflictsWithStored(metadata, templates);
            Templates.rejectBrokenCompositions(
                    metadata,
                    templates,
                    snapshot.globalEntries().getOrDefault(Templates.COMPONENTS.getKind(), Map.of()));
        }
    }

    /** Throws status 400 if any transaction of the restore needs a higher feature level or has invalid settings, so that none of them commits. */
    void requireFeatureLevel(ClusterMetadata metadata) {
        if (settingChanges != null) {
            FeatureLevels.requireLevel(metadata, Release.FEATURE_LEVEL_0_4_0, "[index_settings] of a restore");
            selectIndices().values().forEach(index -> settingChanges.applyTo(index, new TreeMap<>(index.settings())));
        }
        CatalogLevels.requireFeatureLevel(
                metadata, planGlobalState().stream().flatMap(List::stream).toList());
        selectIndices()
                .forEach(
                        (name, index) -> Stream.concat(index.earlierMappings().stream(), Stream.of(index.mappingJson()))
                                .map(mappingJson -> new MetadataChange.CreateIndex(name, index.settings(), mappingJson))
                                .forEach(change -> CatalogLevels.requireFeatureLevel(metadata, List.of(change))));
    }

    /** Returns the transactions that restore the templates and policies, if the request includes them. */
    List<List<MetadataChange>> planGlobalState() {
        List<List<MetadataChange>> transactions = new ArrayList<>();
        if (!includeGlobalState) {
            return transactions;
        }
        long plannedBytes = MAX_TRANSACTION_BYTES;
        for (EntryType<?> type : SnapshotService.GLOBAL_ENTRY_TYPES) {
            for (var entry : snapshot.globalEntries()
                    .getOrDefault(type.getKind(), Map.of())
                    .entrySet()) {
                int entryBytes = INDEX_OVERHEAD_BYTES + entry.getValue().getBytes(UTF_8).length;
                if (plannedBytes + entryBytes > MAX_TRANSACTION_BYTES) {
                    transactions.add(new ArrayList<>());
                    plannedBytes = 0;
                }
                plannedBytes += entryBytes;
                transactions
                        .getLast()
                        .add(new MetadataChange.PutEntry(
                                type.getKind(), entry.getKey(), entry.getValue(), MetadataEntry.ANY_VERSION));
            }
        }
        return transactions;
    }

    /** Returns the transaction that opens {@code target} to clients and closes it to restore tasks. */
    List<MetadataChange> planCompletion(ClusterMetadata metadata, Snapshot.Index source, IndexMetadata target) {
        if (!isIncomplete(target)) {
            return List.of();
        }
        List<MetadataChange> changes = new ArrayList<>();
        List<String> removedKeys = new ArrayList<>(List.of(IndexSettings.RESTORE_SOURCE_KEY));
        if (settingChanges == null || !settingChanges.settings().containsKey(IndexSettings.BLOCKS_WRITE.key())) {
            removedKeys.addAll(LifecyclePolicy.listPrematureBlockKeys(metadata, target));
        }
        changes.add(new MetadataChange.UpdateSettings(
                target.indexId(), findRolloverSettings(metadata, source, target), removedKeys));
        changes.add(AliasFence.createEpochChange(target));

        boolean isLast =
                metadata.getIndices().stream().filter(this::isIncomplete).count() == 1;
        if (isLast) {
            getCompleteSources(metadata)
                    .keySet()
                    .forEach(indexId -> changes.add(PROGRESS.createChange(metadata, indexId, null)));
        } else {
            changes.add(PROGRESS.createChange(metadata, Long.toString(target.indexId()), getSource(source)));
        }
        return changes;
    }

    /** The successor of an unfinished rollover keeps that role if it is restored with its predecessor, and neither is renamed. */
    private Map<String, String> findRolloverSettings(
            ClusterMetadata metadata, Snapshot.Index source, IndexMetadata target) {
        String predecessorId = source.settings().get(IndexSettings.ROLLOVER_SOURCE_ID_KEY);
        return snapshot.indices().stream()
                .filter(index -> Long.toString(index.indexId()).equals(predecessorId)
                        && index.name().equals(targetNames.get(index.name()))
                        && source.name().equals(target.name()))
                .findAny()
                .map(index -> metadata.findIndex(index.name()))
                .map(index -> Map.of(IndexSettings.ROLLOVER_SOURCE_ID_KEY, Long.toString(index.indexId())))
                .orElse(Map.of());
    }

    private Map<String, String> getCompleteSources(ClusterMetadata metadata) {
        Map<String, String> sources = PROGRESS.getValues(metadata);
        sources.values().removeIf(source -> !parseSnapshotUuid(source).equals(snapshot.uuid()));
        return sources;
    }

    boolean isIncomplete(@Nullable IndexMetadata index) {
        String source = index == null ? null : RestoreBlock.findSource(index);
        return source != null && parseSnapshotUuid(source).equals(snapshot.uuid());
    }

    boolean isIncompleteCopy(IndexMetadata target, Snapshot.Index source) {
        return getSource(source).equals(RestoreBlock.findSource(target));
    }

    /** The dynamic fields of such an index are stored after its creation, in compressed form. */
    static boolean defersDynamicFields(Snapshot.Index source, IndexMetadata target) {
        return !source.earlierMappings().isEmpty()
                || !target.mappings().getFirst().mappingJson().equals(source.mappingJson());
    }

    private void requireHeapForFields(Snapshot.Index index) {
        long limit = MappedFields.MAX_RESTORED_PATH_COUNT;
        // A path takes at least four characters, so a shorter mapping need not be parsed.
        int fieldCount = index.mappingJson().length() < 4 * limit
                ? 0
                : Mapping.parse(index.mappingJson()).getRestoredFields().size();
        if (fieldCount > limit) {
            throw createError("index [" + index.name() + "] has " + fieldCount
                    + " dynamic fields, but the heap of this node allows " + limit + "; give the nodes more heap");
        }
    }

    private static String getInitialMapping(Snapshot.Index index) {
        return index.earlierMappings().isEmpty()
                ? Mapping.parse(index.mappingJson()).toJson().toString()
                : index.earlierMappings().getFirst();
    }

    private String getSource(Snapshot.Index index) {
        return snapshot.uuid() + "/" + index.name();
    }

    /** Throws status 400 if something other than this restore uses {@code targetName}. */
    private boolean isCreated(
            ClusterMetadata metadata, String targetName, Snapshot.Index index, Map<String, String> completeSources) {
        IndexMetadata existing = metadata.findIndex(targetName);
        if (existing != null
                && getSource(index)
                        .equals(completeSources.getOrDefault(
                                Long.toString(existing.indexId()), RestoreBlock.findSource(existing)))) {
            return true;
        }
        if (IndexNames.isInUse(metadata, targetName)) {
            throw createError("[" + targetName
                    + "] already exists; delete it, or restore with rename_pattern and rename_replacement");
        }
        return false;
    }

    private void addIndex(IndexPlanner planner, String targetName, Snapshot.Index index) {
        requireHeapForFields(index);
        Map<String, String> settings = new TreeMap<>(index.settings());
        settings.put(IndexSettings.RESTORE_SOURCE_KEY, getSource(index));
        // The index id in this setting can belong to an unrelated index of this cluster.
        settings.remove(IndexSettings.ROLLOVER_SOURCE_ID_KEY);
        settings.putAll(planner.createDateSettings(LifecyclePolicy.START_DATE));
        DataStreamLifecycle.SETTING_KEYS.forEach(settings::remove);
        // The policy would otherwise delete the restored index at once.
        OriginationDate.SETTING_KEYS.forEach(settings::remove);
        if (new GroupRestorePlan(this).precedesWriteIndex(planner.getMetadata(), targetName)) {
            // The stream has another write index, and a policy deletes only an index that has rolled over.
            planner.createDateSettings(LifecyclePolicy.ROLLOVER_DATE).forEach(settings::putIfAbsent);
        } else if (isBackingIndex(targetName)) {
            IndexGroup source = snapshot.groups().get(IndexNames.getResourceName(index.name()));
            settings.putAll(DataStreamLifecycle.selectRestoredSettings(
                    planner.getMetadata(),
                    IndexNames.getResourceName(targetName),
                    source != null && source.hasWriteIndex(index.name()) ? index.settings() : null));
        }
        if (!targetName.equals(index.name())) {
            if (isBackingIndex(index.name()) && !isBackingIndex(targetName)) {
                settings.remove(IndexSettings.HIDDEN.key());
                if (!DataStreamLifecycle.prefersPolicy(settings)) {
                    // The copy has no retention, and its policy must not replace that.
                    settings.put(DataStreamMembers.STREAM_KEY, DataStreamMembers.NO_STREAM);
                }
            }
            // A rollover would derive the next name from the original one.
            settings.remove(IndexPlanner.PROVIDED_NAME_KEY);
        }
        if (settingChanges != null) {
            settingChanges.applyTo(index, settings);
        }
        if (mount != null) {
            prepareMount(planner, mount, targetName);
            mount.applySettings(snapshot, index, settings);
        }
        if (!FeatureLevels.hasLevel(planner.getMetadata(), Release.FEATURE_LEVEL_0_5_0)
                && !settings.containsKey(IndexArchive.SETTING_KEY)) {
            // The copies of an earlier release would disagree. In an archive, the key selects the serving nodes.
            settings.remove(IndexSettings.ESTIMATES_TIMESTAMPS_KEY);
        }
        planner.addChange(
                new MetadataChange.RequireEntry(IndexGroup.ENTRIES.getKind(), targetName, MetadataEntry.ABSENT));
        planner.addChange(new MetadataChange.CreateIndex(targetName, settings, getInitialMapping(index)));
    }

    private void prepareMount(IndexPlanner planner, MountOptions mount, String targetName) {
        FeatureLevels.requireLevel(planner.getMetadata(), Release.FEATURE_LEVEL_0_4_0, "a mount");
        var _ = RepositoryLocations.getLocation(planner.getMetadata(), mount.repositoryName());
        if (isBackingIndex(targetName)
                && !new GroupRestorePlan(this).precedesWriteIndex(planner.getMetadata(), targetName)) {
            throw createError(
                    "[" + targetName
                            + "] would be the write index of its data stream, and refuse all writes; create or roll over the data stream first, or set [renamed_index]");
        }
    }

    static boolean isBackingIndex(String indexName) {
        return !IndexNames.getResourceName(indexName).equals(indexName);
    }

    static StoreException createError(String reason) {
        return new StoreException(400, "snapshot_restore_exception", reason);
    }
}
