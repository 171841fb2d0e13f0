package io.seqstore.node.catalog;

import static java.util.Objects.requireNonNullElse;

import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.settings.Setting;
import io.seqstore.node.catalog.lifecycle.ArchivePlanner;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.lifecycle.ReplicaExpansion;
import io.seqstore.node.catalog.name.AliasOptions;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.node.catalog.template.ComposedMappings;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.template.Templates;
import io.seqstore.node.catalog.transaction.ClockSample;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.replication.primary.AliasFence;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Builds one transaction that creates or deletes indices and keeps aliases and data streams consistent with them. */
public final class IndexPlanner {
    public static final String ALREADY_EXISTS_TYPE = "resource_already_exists_exception";
    /** The name before date math was resolved, from which a rollover derives the next name. */
    public static final String PROVIDED_NAME_KEY = "index.lifecycle.provided_name";

    private static final String INVALID_ALIAS_TYPE = "invalid_alias_name_exception";
    private static final long MIN_MEMBER_BYTES = "{\"indexName\":\"\"}".length();

    /** Dynamic mapping would make a timestamp in epoch milliseconds a long, which no date query matches. */
    private static final IndexDefinition DATA_STREAM_DEFAULTS = new IndexDefinition(
            Map.of(),
            Set.of(),
            List.of(Mapping.EMPTY.toJson(List.of(MappedFields.createField("@timestamp", "date")))),
            Map.of());

    private final ClusterMetadata metadata;
    private final IndexDefinition defaults;
    private final Supplier<ClockSample> clockSampler;
    private final List<MetadataChange> changes = new ArrayList<>();
    private final Map<String, IndexGroup> editedGroups = new TreeMap<>();
    private final Set<String> deletedIndexNames = new HashSet<>();
    private final Set<String> addedAliases = new HashSet<>();
    private final Set<String> rolledOverGroups = new HashSet<>();
    private long addedMemberBytes;

    public IndexPlanner(ClusterMetadata metadata, IndexDefinition defaults, Supplier<ClockSample> clockSampler) {
        this.clockSampler = clockSampler;
        this.metadata = metadata;
        this.defaults = defaults;
    }

    /** Returns the metadata before the planned changes. */
    public ClusterMetadata getMetadata() {
        return metadata;
    }

    /** Returns the index settings that set {@code dateSetting}, from which a lifecycle age counts, to the present time. */
    public Map<String, String> createDateSettings(Setting<Long> dateSetting) {
        ClockSample clocks = clockSampler.get();
        String date = Long.toString(clocks.getCurrentLatestMillis());
        return clocks.isConfirmed()
                ? Map.of(dateSetting.key(), date)
                : Map.of(dateSetting.key(), date, LifecyclePolicy.UNCONFIRMED_DATE_KEY, "true");
    }

    /**
     * Plans an index from its templates and {@code request}, and returns its name with date math resolved.
     *
     * @param isAllowed must accept the resolved names of the index and of the aliases in {@code request}
     */
    public String createIndex(String providedName, IndexDefinition request, Predicate<String> isAllowed) {
        String name = IndexNames.resolveDateMath(providedName);
        IndexResolver.checkAuthorization(isAllowed, name);
        requireUnusedName(name);
        request.validateNewMappings();
        Templates.Match match = Templates.matchTemplates(metadata, name);
        IndexDefinition definition = switch (match.target()) {
            case INDEX -> match.definition().withOverrides(request);
            case DATA_STREAM_BY_DEFAULT -> IndexDefinition.EMPTY.withOverrides(request);
            case DATA_STREAM ->
                throw StoreException.ofIllegalArgument("cannot create index [" + name + "]: it matches template ["
                        + match.templateName() + "], which creates data streams only");
        };
        // A policy resolves the stored name again without a caller, so every possible result must be allowed now.
        boolean keepsDateMath =
                !name.equals(providedName) && isAllowed.test(IndexNames.toWildcardPattern(providedName));
        authorizeSuccessors(keepsDateMath ? providedName : name, definition.settings(), isAllowed);
        addIndex(name, keepsDateMath ? definition.withSetting(PROVIDED_NAME_KEY, providedName) : definition);
        addDefinedAliases(name, definition, request.aliases().keySet(), isAllowed);
        return name;
    }

    /** @param requestedAliases those that {@code isAllowed} must accept. The others are from templates. */
    private void addDefinedAliases(
            String indexName, IndexDefinition definition, Set<String> requestedAliases, Predicate<String> isAllowed) {
        definition.aliases().forEach((alias, options) -> {
            boolean isRequested = requestedAliases.contains(alias);
            try {
                addAlias(
                        IndexResolver.resolveAllowedName(
                                isRequested ? isAllowed : _ -> true, alias.replace("{index}", indexName)),
                        indexName,
                        options);
            } catch (StoreException failure) {
                // A writer must not take this for a fault of the name that it chose.
                throw isRequested || failure.getStatus() != 400
                        ? failure
                        : new StoreException(
                                400,
                                INVALID_ALIAS_TYPE,
                                "alias [" + alias + "] of a template is invalid: " + failure.getReason());
            }
        });
    }

    /** Throws what the creation of an index, or of a backing index, from the composed template {@code definition} would. */
    public static void checkTemplate(ClusterMetadata metadata, IndexDefinition definition, boolean isDataStream) {
        IndexPlanner planner =
                new IndexPlanner(metadata, IndexDefinition.EMPTY, () -> new ClockSample(0, 0, true, System.nanoTime()));
        String name = "sample-index";
        if (isDataStream) {
            planner.addBackingIndex(name, DATA_STREAM_DEFAULTS.withOverrides(definition));
        } else {
            planner.addIndex(name, definition);
            planner.addDefinedAliases(name, definition, Set.of(), _ -> true);
        }
    }

    /**
     * Throws a 403 if {@code settings} let a policy, which acts without a caller, derive a name that {@code isAllowed} refuses.
     *
     * @param providedName the name of the index, with its date math if a rollover repeats that
     */
    public static void authorizeSuccessors(
            String providedName, Map<String, String> settings, Predicate<String> isAllowed) {
        String pattern = IndexNames.findSuccessorPattern(providedName);
        if (pattern != null
                && !settings.getOrDefault(LifecyclePolicy.ROLLOVER_ALIAS_KEY, "")
                        .isEmpty()) {
            IndexResolver.checkAuthorization(isAllowed, pattern);
        }
    }

    public void createDataStream(String name) {
        requireUnusedName(name);
        if (Templates.matchTemplates(metadata, name).target() == Templates.Target.INDEX) {
            throw StoreException.ofIllegalArgument("no index template with [data_stream] matches [" + name + "]");
        }
        // A restore that needs several transactions creates the stream, with its retention, in the last one.
        listBackingIndices(name).forEach(RestoreBlock::requireRestored);
        appendBackingIndex(name, createBackingIndex(name, IndexDefinition.EMPTY));
    }

    /** Returns what the current templates would give the index or backing index {@code indexName}. */
    public static IndexDefinition getTemplateDefinition(ClusterMetadata metadata, String indexName) {
        if (indexName.startsWith(IndexNames.BACKING_INDEX_PREFIX)) {
            return getDataStreamDefinition(metadata, IndexNames.getResourceName(indexName));
        }
        Templates.Match match = Templates.matchTemplates(metadata, indexName);
        return match.target() == Templates.Target.INDEX ? match.definition() : IndexDefinition.EMPTY;
    }

    /** Omits the aliases that a template of an earlier release can have, because they would prevent every backing index. */
    public static IndexDefinition getDataStreamDefinition(ClusterMetadata metadata, String dataStreamName) {
        IndexDefinition definition = DATA_STREAM_DEFAULTS.withOverrides(
                Templates.matchDataStreamTemplate(metadata, dataStreamName).definition());
        return definition.aliases().isEmpty()
                ? definition
                : new IndexDefinition(definition.settings(), definition.resetKeys(), definition.mappings(), Map.of());
    }

    /** Plans a backing index that is not yet a member of its data stream, and returns its name. */
    public String createBackingIndex(String dataStreamName, IndexDefinition overrides) {
        overrides.validateNewMappings();
        return addBackingIndex(
                dataStreamName,
                getDataStreamDefinition(metadata, dataStreamName).withOverrides(overrides));
    }

    private String addBackingIndex(String dataStreamName, IndexDefinition definition) {
        if (!definition.aliases().isEmpty()) {
            throw StoreException.ofIllegalArgument(
                    "[aliases] are not supported on data streams, but the template or request has "
                            + definition.aliases().keySet());
        }
        // A restored index can have a higher generation than the write index.
        long lastGeneration = listBackingIndices(dataStreamName).stream()
                .mapToLong(index -> IndexNames.parseGeneration(index.name()))
                .max()
                .orElse(0);
        String name = IndexNames.formatBackingIndexName(dataStreamName, lastGeneration + 1);
        addIndex(name, definition.withSetting(IndexSettings.HIDDEN.key(), true));
        return name;
    }

    public void appendBackingIndex(String dataStreamName, String indexName) {
        List<IndexGroup.Member> members = getGroup(dataStreamName)
                .withMember(new IndexGroup.Member(indexName, null, null))
                .members();
        editedGroups.put(dataStreamName, new IndexGroup(true, members));
        rolledOverGroups.add(dataStreamName);
    }

    /** Keeps the snapshot of an archived index. */
    public void deleteIndex(IndexMetadata index) {
        deleteIndex(index, /* deletesArchive= */ false);
    }

    public void deleteIndex(IndexMetadata index, boolean deletesArchive) {
        for (String groupName : IndexGroup.findGroups(metadata, index.name()).keySet()) {
            IndexGroup group = getGroup(groupName);
            if (group.findMember(index.name()) == null) {
                continue;
            }
            if (group.isDataStream() && group.hasWriteIndex(index.name())) {
                throw StoreException.ofIllegalArgument("index [" + index.name()
                        + "] is the write index of data stream [" + groupName + "] and cannot be deleted");
            }
            editedGroups.put(groupName, group);
        }
        editedGroups.replaceAll((groupName, group) -> group.withoutMember(index.name()));
        if (deletedIndexNames.add(index.name())) {
            ArchivePlanner.planRelease(this, index, deletesArchive);
            changes.add(new MetadataChange.DeleteIndex(
                    index.indexId(), MetadataChange.DeleteIndex.sumInSyncVersions(metadata, index)));
        }
    }

    public void deleteDataStream(String name) {
        List<String> memberNames = getGroup(name).listIndexNames();
        editedGroups.put(name, new IndexGroup(true, List.of()));
        memberNames.stream()
                .filter(member -> !deletedIndexNames.contains(member))
                .map(metadata::getIndex)
                .forEach(this::deleteIndex);
        listBackingIndices(name).stream()
                .filter(index -> !deletedIndexNames.contains(index.name()) && !DataStreamMembers.isRemoved(index))
                .forEach(this::deleteIndex);
    }

    void replaceGroup(String name, IndexGroup group) {
        editedGroups.put(name, group);
    }

    /** Selecting by name includes the successor left by an interrupted rollover. */
    private List<IndexMetadata> listBackingIndices(String dataStreamName) {
        String prefix = IndexNames.BACKING_INDEX_PREFIX + dataStreamName + "-";
        // A date follows the prefix, and ':' follows the digits.
        return metadata.getIndices(prefix + "0", prefix + ":").stream()
                .filter(index -> !index.name().equals(dataStreamName)
                        && IndexNames.getResourceName(index.name()).equals(dataStreamName))
                .toList();
    }

    public void addAlias(String alias, String indexName, AliasOptions options) {
        IndexNames.validateName(alias, true);
        if (alias.equals(indexName) || getGroup(alias).isDataStream()) {
            throw createAliasNameConflict(alias);
        }
        if (indexName.startsWith(IndexNames.BACKING_INDEX_PREFIX)
                || DataStreamMembers.isAdded(getMetadata(), indexName)) {
            throw StoreException.ofIllegalArgument(
                    "aliases are not supported on data streams or on backing index [" + indexName + "]");
        }
        if (deletedIndexNames.contains(indexName)) {
            throw StoreException.ofIndexNotFound(indexName);
        }
        addedMemberBytes += MIN_MEMBER_BYTES
                + indexName.length()
                + requireNonNullElse(options.filterJson(), "").length();
        MetadataChange.checkTransactionSize(addedMemberBytes);
        addedAliases.add(alias);
        editedGroups.put(
                alias,
                getGroup(alias)
                        .withMember(new IndexGroup.Member(indexName, options.isWriteIndex(), options.filterJson())));
    }

    /** Adds the member {@code indexName} of {@code snapshotAlias}, as {@link RestoredMembers} decides. */
    public void restoreAlias(
            String alias, RestoredMembers.WriteIndexState state, IndexGroup snapshotAlias, String indexName) {
        IndexGroup before = getGroup(alias);
        addAlias(
                alias,
                indexName,
                RestoredMembers.createMember(snapshotAlias, indexName).toOptions());
        editedGroups.put(alias, RestoredMembers.addAliasMember(before, state, snapshotAlias, indexName));
    }

    /** Removes and returns the aliases of the index that the name list {@code aliasPatterns} selects. */
    public List<String> removeAliases(List<String> aliasPatterns, String indexName) {
        List<String> removedAliases = new ArrayList<>();
        for (Map.Entry<String, IndexGroup> entry :
                IndexGroup.ENTRIES.getValues(metadata).entrySet()) {
            String alias = entry.getKey();
            IndexGroup group = getGroup(alias);
            if (!group.isDataStream()
                    && Wildcards.isSelected(aliasPatterns, alias)
                    // As in Elasticsearch, a removal selects only the aliases from before the transaction.
                    && entry.getValue().findMember(indexName) != null
                    && group.findMember(indexName) != null) {
                editedGroups.put(alias, group.withoutMember(indexName));
                removedAliases.add(alias);
            }
        }
        return removedAliases;
    }

    /** Makes {@code successorName} the write index of an alias. Without {@code is_write_index}, its predecessor leaves the alias. */
    public void rollOverAlias(String alias, String successorName) {
        IndexGroup.Member previous = getGroup(alias).requireWriteMember(alias);
        if (previous.isWriteIndex() == null) {
            removeAliases(List.of(alias), previous.indexName());
            addAlias(alias, successorName, previous.toOptions());
        } else {
            addAlias(alias, previous.indexName(), new AliasOptions(false, previous.filterJson()));
            addAlias(alias, successorName, previous.toOptions());
            rolledOverGroups.add(alias);
        }
    }

    public void addChange(MetadataChange change) {
        changes.add(change);
    }

    public List<MetadataChange> buildTransaction() {
        List<MetadataChange> transaction = new ArrayList<>(changes);
        editedGroups.keySet().stream()
                .flatMap(name -> listFencedIndices(name).stream())
                .map(IndexMetadata::indexId)
                .distinct()
                .forEach(indexId -> transaction.add(createFenceChange(metadata.getIndex(indexId))));
        editedGroups.forEach((name, group) -> {
            if (group.members().stream()
                            .filter(member -> Boolean.TRUE.equals(member.isWriteIndex()))
                            .count()
                    > 1) {
                throw StoreException.ofIllegalArgument("alias [" + name + "] would have more than one write index");
            }
            if (metadata.findIndex(name) != null && !deletedIndexNames.contains(name)) {
                throw createAliasNameConflict(name);
            }
            transaction.add(new MetadataChange.RequireIndexAbsent(name));
            transaction.add(IndexGroup.ENTRIES.createChange(
                    metadata, name, group.members().isEmpty() ? null : group));
        });
        return transaction;
    }

    private MetadataChange createFenceChange(IndexMetadata index) {
        boolean keepsEveryName = IndexGroup.findGroups(metadata, index.name()).keySet().stream()
                .allMatch(name -> !editedGroups.containsKey(name)
                        || (rolledOverGroups.contains(name) && getGroup(name).findMember(index.name()) != null));
        return keepsEveryName ? AliasFence.createRolloverChange(index) : AliasFence.createEpochChange(index);
    }

    List<IndexMetadata> listDeletedIndices() {
        return deletedIndexNames.stream().map(metadata::getIndex).toList();
    }

    /** Returns the names of the planned indices and their data streams, and of the aliases that get an index. */
    public Set<String> listNewNames() {
        Set<String> names = new HashSet<>(addedAliases);
        for (MetadataChange change : changes) {
            if (change instanceof MetadataChange.CreateIndex create) {
                names.add(create.name());
                names.add(IndexNames.getResourceName(create.name()));
            }
        }
        return names;
    }

    /** Returns the indices that must confirm the transaction, for each alias or data stream that it changes. */
    Map<String, AliasMoves.Move> listAliasMoves() {
        Map<String, AliasMoves.Move> moves = new TreeMap<>();
        for (String name : editedGroups.keySet()) {
            // The old index of such a rollover stays readable through the name, so a late write to it is not hidden.
            List<IndexMetadata> indices = rolledOverGroups.contains(name) ? List.of() : listFencedIndices(name);
            moves.put(
                    name,
                    new AliasMoves.Move(
                            indices.stream().map(IndexMetadata::indexId).toList()));
        }
        return moves;
    }

    /** Returns the indices that must stop accepting writes through the alias or data stream {@code name}. A deletion has its own fence. */
    private List<IndexMetadata> listFencedIndices(String name) {
        IndexGroup before = IndexGroup.ENTRIES.findValue(metadata, name);
        IndexGroup after = getGroup(name);
        if (before == null) {
            return List.of();
        }
        Set<String> remainingNames = Set.copyOf(after.listIndexNames());
        return before.listIndexNames().stream()
                .filter(indexName -> !deletedIndexNames.contains(indexName))
                .map(metadata::getIndex)
                // An incomplete index has no writes of clients, and its restore uses the epoch.
                .filter(index -> RestoreBlock.findSource(index) == null)
                .filter(index -> before.hasWriteIndex(index.name())
                        ? !after.hasWriteIndex(index.name())
                        // The rollover did not wait for the primaries.
                        : !remainingNames.contains(index.name())
                                && (before.isDataStream() || index.settings().get(LifecyclePolicy.ROLLOVER_DATE) >= 0))
                .toList();
    }

    private static StoreException createAliasNameConflict(String alias) {
        return new StoreException(400, INVALID_ALIAS_TYPE, "an index or data stream is already named [" + alias + "]");
    }

    private void addIndex(String name, IndexDefinition definition) {
        changes.add(new MetadataChange.RequireEntry(IndexGroup.ENTRIES.getKind(), name, MetadataEntry.ABSENT));
        changes.add(new MetadataChange.CreateIndex(
                name,
                ReplicaExpansion.applyToNewIndex(defaults.withOverrides(definition), metadata)
                        .withSettings(createDateSettings(LifecyclePolicy.START_DATE))
                        .withSettings(
                                FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_5_0)
                                        ? Map.of(IndexSettings.ESTIMATES_TIMESTAMPS_KEY, "true")
                                        : Map.of())
                        .settings(),
                MappedFieldsReader.applyFeatureLevel(metadata, ComposedMappings.getJson(definition))));
    }

    private void requireUnusedName(String name) {
        IndexNames.validateName(name, false);
        if (IndexNames.isInUse(metadata, name)) {
            throw new StoreException(
                    400, ALREADY_EXISTS_TYPE, "index, alias or data stream [" + name + "] already exists");
        }
    }

    /** An absent group is an alias without members. */
    public IndexGroup getGroup(String name) {
        IndexGroup stored = IndexGroup.ENTRIES.findValue(metadata, name);
        return editedGroups.getOrDefault(name, stored != null ? stored : new IndexGroup(false, List.of()));
    }
}
