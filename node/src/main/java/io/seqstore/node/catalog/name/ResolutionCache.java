package io.seqstore.node.catalog.name;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.node.catalog.Catalog.ResolvedIndices;
import io.seqstore.node.catalog.RestoreBlock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the indices of recent expressions. After a change of data streams, it resolves only their backing indices again, because
 * among thousands of streams some roll over at any time. Any other change of an index or alias empties it. Thread-safe.
 */
public final class ResolutionCache {
    /** In references to indices. */
    private static final int MAX_WEIGHT = 1 << 20;

    private static final int ENTRY_WEIGHT = 256;
    private static final int MAX_CHANGED_NAME_COUNT = 20_000;

    private record Key(String expression, IndexOptions options, IndexResolver.Permission permission) {}

    /** It does not refer to the metadata, so that old versions can be collected. */
    private record Value(long version, List<IndexMetadata> indices, boolean hasRestoringIndex) {}

    private final Cache<Key, Value> values = Caffeine.newBuilder()
            .maximumWeight(MAX_WEIGHT)
            .weigher((Key key, Value value) -> ENTRY_WEIGHT
                    + key.expression.length()
                    + value.indices.size()
                    + Math.clamp(key.permission.estimateHeapBytes() / Integer.BYTES, 0, MAX_WEIGHT))
            .executor(Runnable::run)
            .build();

    /** By metadata version, the backing indices that it added, changed or removed. */
    private final NavigableMap<Long, Set<String>> changedNamesByVersion = new TreeMap<>();

    private int changedNameCount;
    private long oldestValidVersion;
    private ClusterMetadata latest = ClusterMetadata.EMPTY;

    /** Must receive every delta, in order. */
    public synchronized void observeMetadata(ClusterMetadata metadata, MetadataDelta delta) {
        Set<String> names = new HashSet<>();
        boolean hasOnlyStreams = true;
        delta.changedIndices().forEach(index -> names.add(index.name()));
        for (long indexId : delta.deletedIndexIds()) {
            IndexMetadata index = latest.findIndex(indexId);
            if (index != null) {
                names.add(index.name());
            }
        }
        for (String groupName : listChangedGroups(delta)) {
            for (ClusterMetadata version : List.of(latest, metadata)) {
                IndexGroup group = IndexGroup.ENTRIES.findValue(version, groupName);
                hasOnlyStreams &= group == null || group.isDataStream();
                names.addAll(group == null ? List.of() : group.listIndexNames());
            }
        }
        if (!hasOnlyStreams || !names.stream().allMatch(ResolutionCache::isBackingName)) {
            oldestValidVersion = metadata.getVersion();
            values.invalidateAll();
        } else if (!names.isEmpty()) {
            changedNamesByVersion.put(metadata.getVersion(), names);
            changedNameCount += names.size();
        }
        while (changedNameCount > MAX_CHANGED_NAME_COUNT) {
            oldestValidVersion = Math.max(oldestValidVersion, changedNamesByVersion.firstKey());
            changedNameCount -=
                    changedNamesByVersion.pollFirstEntry().getValue().size();
        }
        latest = metadata;
    }

    private static List<String> listChangedGroups(MetadataDelta delta) {
        return Stream.concat(delta.changedEntries().stream().map(MetadataEntry::key), delta.deletedEntries().stream())
                .filter(key -> key.kind().equals(IndexGroup.ENTRIES.getKind()))
                .map(EntryKey::name)
                .toList();
    }

    /** Such an index, even if it is not a member yet, has no alias, and no data stream but that in its name. */
    private static boolean isBackingName(String indexName) {
        return !IndexNames.getResourceName(indexName).equals(indexName);
    }

    /** Returns the latest metadata that {@link #observeMetadata} has received. */
    public synchronized ClusterMetadata getMetadata() {
        return latest;
    }

    /** As {@link IndexResolver#resolveExpression}, in the resolver's metadata or a later version. */
    public ResolvedIndices resolveExpression(IndexResolver resolver, @Nullable String expression) {
        String text = expression == null ? "" : expression;
        // Date math depends on the clock.
        if (!(resolver.isAllowed() instanceof IndexResolver.Permission permission) || text.contains("<")) {
            return resolver.resolveExpression(expression);
        }
        Key key = new Key(text, resolver.options(), permission);
        Value cached = values.getIfPresent(key);
        ClusterMetadata metadata;
        NavigableSet<String> changedNames = new TreeSet<>();
        synchronized (this) {
            metadata = latest.getVersion() >= resolver.metadata().getVersion() ? latest : resolver.metadata();
            if (cached == null
                    || cached.version < oldestValidVersion
                    || cached.version > latest.getVersion()
                    || metadata.getVersion() > latest.getVersion()) {
                cached = null;
            } else {
                changedNamesByVersion.tailMap(cached.version, false).values().forEach(changedNames::addAll);
            }
        }
        IndexResolver current = new IndexResolver(metadata, key.options, permission);
        ResolvedIndices resolved;
        if (cached != null && changedNames.isEmpty()) {
            resolved =
                    new ResolvedIndices(metadata, cached.indices, AliasFilters.NONE, false, cached.hasRestoringIndex);
        } else if (cached != null && key.options.allowNoIndices()) {
            List<IndexMetadata> updated = current.resolveBackingIndices(expression, changedNames);
            List<IndexMetadata> indices = replaceIndices(cached.indices, changedNames, updated);
            boolean hasRestoringIndex = RestoreBlock.hasRestoringIndex(cached.hasRestoringIndex ? indices : updated);
            resolved = new ResolvedIndices(metadata, indices, AliasFilters.NONE, false, hasRestoringIndex);
        } else {
            resolved = current.resolveExpression(expression);
        }
        // The filters of aliases can be large, and are not counted in the weight.
        if (resolved.filters().equals(AliasFilters.NONE)
                && (cached == null || cached.version < metadata.getVersion())) {
            values.put(key, new Value(metadata.getVersion(), resolved.indices(), resolved.hasRestoringIndex()));
        }
        return resolved;
    }

    /** Returns {@code indices} without {@code removedNames} and with {@code added}, a subset of those. All are in name order. */
    private static List<IndexMetadata> replaceIndices(
            List<IndexMetadata> indices, NavigableSet<String> removedNames, List<IndexMetadata> added) {
        List<IndexMetadata> result = new ArrayList<>(indices.size() + added.size());
        int copiedCount = 0;
        int addedCount = 0;
        boolean isChanged = !added.isEmpty();
        for (String name : removedNames) {
            int found = findIndex(indices, name);
            result.addAll(indices.subList(copiedCount, found >= 0 ? found : ~found));
            copiedCount = found >= 0 ? found + 1 : ~found;
            isChanged |= found >= 0;
            if (addedCount < added.size() && added.get(addedCount).name().equals(name)) {
                result.add(added.get(addedCount++));
            }
        }
        result.addAll(indices.subList(copiedCount, indices.size()));
        return isChanged ? List.copyOf(result) : indices;
    }

    /** As {@link java.util.Collections#binarySearch}, by name. */
    private static int findIndex(List<IndexMetadata> indices, String name) {
        if (indices.isEmpty()) {
            return ~0;
        }
        IndexMetadata probe = new IndexMetadata(0, name, 0, indices.getFirst().settings(), List.of());
        return Collections.binarySearch(indices, probe, Comparator.comparing(IndexMetadata::name));
    }
}
