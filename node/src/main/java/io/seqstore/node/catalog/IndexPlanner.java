package io.seqstore.node.catalog;

import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.Mapping;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Builds one transaction that creates or deletes indices and keeps aliases and data streams consistent with them. */
public final class IndexPlanner {
    static final String ALREADY_EXISTS_TYPE = "resource_already_exists_exception";
    /** The name before date math was resolved, from which a rollover derives the next name. */
    static final String PROVIDED_NAME_KEY = "index.lifecycle.provided_name";

    /** Every group change and index deletion rewrites one entry, so that no group ever names a deleted index. */
    private static final EntryType<Boolean> LOCKS = new EntryType<>("catalog_lock", Boolean.class);

    /** Dynamic mapping would make a timestamp in epoch milliseconds a long, which no date query matches. */
    private static final IndexDefinition DATA_STREAM_DEFAULTS = new IndexDefinition(
            Map.of(), List.of(Mapping.EMPTY.toJson(List.of(FieldCatalog.createField("@timestamp", "date")))), Map.of());

    private final ClusterMetadata metadata;
    private final IndexDefinition defaults;
    private final LongSupplier latestClock;
    private final List<MetadataChange> changes = new ArrayList<>();
    private final Map<String, IndexGroup> editedGroups = new TreeMap<>();
    private final Set<String> deletedIndexNames = new HashSet<>();

    IndexPlanner(ClusterMetadata metadata, IndexDefinition defaults, LongSupplier latestClock) {
        this.latestClock = latestClock;
        this.metadata = metadata;
        this.defaults = defaults;
    }

    /** Returns the metadata before the planned changes. */
    public ClusterMetadata getMetadata() {
        return metadata;
    }

    long getLatestClockMillis() {
        return latestClock.getAsLong();
    }

    /** Plans an index from its templates and {@code request}, and returns its name with date math resolved. */
    public String createIndex(String providedName, IndexDefinition request) {
        String name = IndexNames.resolveDateMath(providedName);
        requireUnusedName(name);
        Templates.Match match = Templates.matchTemplates(metadata, name);
        if (match.target() == Templates.Target.DATA_STREAM) {
            throw StoreException.ofIllegalArgument("cannot create index [" + name + "]: it matches template ["
                    + match.templateName() + "], which creates data streams only");
        }
        IndexDefinition definition = match.definition().withOverrides(request);
        addIndex(
                name, name.equals(providedName) ? definition : definition.withSetting(PROVIDED_NAME_KEY, providedName));
        definition
                .aliases()
                .forEach((alias, isWriteIndex) ->
                        addAlias(alias.replace("{index}", name), name, isWriteIndex.orElse(null)));
        return name;
    }

    public void createDataStream(String name) {
        requireUnusedName(name);
        if (Templates.matchTemplates(metadata, name).target() == Templates.Target.INDEX) {
            throw StoreException.ofIllegalArgument("no index template with [data_stream] matches [" + name + "]");
        }
        appendBackingIndex(name, createBackingIndex(name, 1, IndexDefinition.EMPTY));
    }

    /** Plans a backing index that is not yet a member of its data stream, and returns its name. */
    String createBackingIndex(String dataStreamName, long generation, IndexDefinition overrides) {
        IndexDefinition definition = DATA_STREAM_DEFAULTS
                .withOverrides(
                        Templates.matchTemplates(metadata, dataStreamName).definition())
                .withOverrides(overrides);
        if (!definition.aliases().isEmpty()) {
            throw StoreException.ofIllegalArgument(
                    "[aliases] are not supported on data stream [" + dataStreamName + "]");
        }
        String name = IndexNames.formatBackingIndexName(dataStreamName, generation);
        addIndex(name, definition.withSetting(IndexSettings.HIDDEN.key(), true));
        return name;
    }

    void appendBackingIndex(String dataStreamName, String indexName) {
        List<IndexGroup.Member> members = getGroup(dataStreamName)
                .withMember(new IndexGroup.Member(indexName, null))
                .members();
        editedGroups.put(dataStreamName, new IndexGroup(true, members));
    }

    public void deleteIndex(IndexMetadata index) {
        for (String groupName : IndexGroup.ENTRIES.getValues(metadata).keySet()) {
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
            changes.add(new MetadataChange.DeleteIndex(index.indexId()));
        }
    }

    public void deleteDataStream(String name) {
        editedGroups.put(name, new IndexGroup(true, List.of()));
        // Selecting by name includes the successor left by an interrupted rollover.
        metadata.getIndices().stream()
                .filter(index -> IndexNames.getResourceName(index.name()).equals(name))
                .forEach(this::deleteIndex);
    }

    public void addAlias(String providedAlias, String indexName, @Nullable Boolean isWriteIndex) {
        String alias = IndexNames.resolveDateMath(providedAlias);
        IndexNames.validateName(alias, true);
        if (alias.equals(indexName) || getGroup(alias).isDataStream()) {
            throw createAliasNameConflict(alias);
        }
        if (indexName.startsWith(IndexNames.BACKING_INDEX_PREFIX)) {
            throw StoreException.ofIllegalArgument(
                    "aliases are not supported on data streams or on backing index [" + indexName + "]");
        }
        if (deletedIndexNames.contains(indexName)) {
            throw StoreException.ofIndexNotFound(indexName);
        }
        editedGroups.put(alias, getGroup(alias).withMember(new IndexGroup.Member(indexName, isWriteIndex)));
    }

    /** Returns whether the index had an alias that matches {@code aliasPattern}. */
    public boolean removeAliases(String aliasPattern, String indexName) {
        boolean isRemoved = false;
        for (String alias : IndexGroup.ENTRIES.getValues(metadata).keySet()) {
            IndexGroup group = getGroup(alias);
            if (!group.isDataStream()
                    && Wildcards.matches(aliasPattern, alias)
                    && group.findMember(indexName) != null) {
                editedGroups.put(alias, group.withoutMember(indexName));
                isRemoved = true;
            }
        }
        return isRemoved;
    }

    public void addChange(MetadataChange change) {
        changes.add(change);
    }

    List<MetadataChange> buildTransaction() {
        List<MetadataChange> transaction = new ArrayList<>();
        if (!editedGroups.isEmpty() || !deletedIndexNames.isEmpty()) {
            transaction.add(LOCKS.createChange(metadata, "index_groups", true));
        }
        transaction.addAll(changes);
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

    private static StoreException createAliasNameConflict(String alias) {
        return new StoreException(
                400, "invalid_alias_name_exception", "an index or data stream is already named [" + alias + "]");
    }

    private void addIndex(String name, IndexDefinition definition) {
        changes.add(new MetadataChange.RequireEntry(IndexGroup.ENTRIES.getKind(), name, MetadataEntry.ABSENT));
        changes.add(new MetadataChange.CreateIndex(
                name,
                defaults.withOverrides(definition)
                        .withSetting(LifecyclePolicy.START_DATE.key(), getLatestClockMillis())
                        .settings(),
                Mapping.compose(definition.mappings()).toJson().toString()));
    }

    private void requireUnusedName(String name) {
        IndexNames.validateName(name, false);
        if (IndexNames.isInUse(metadata, name)) {
            throw new StoreException(
                    400, ALREADY_EXISTS_TYPE, "index, alias or data stream [" + name + "] already exists");
        }
    }

    /** An absent group is an alias without members. */
    IndexGroup getGroup(String name) {
        IndexGroup stored = IndexGroup.ENTRIES.findValue(metadata, name);
        return editedGroups.getOrDefault(name, stored != null ? stored : new IndexGroup(false, List.of()));
    }
}
