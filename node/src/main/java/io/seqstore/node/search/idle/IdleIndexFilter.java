package io.seqstore.node.search.idle;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.common.TimeBounds;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.search.idle.IndexSchemas.Schema;
import io.seqstore.node.search.idle.IndexSchemas.TypeClass;
import io.seqstore.replication.idle.IdleShardChanges;
import io.seqstore.replication.idle.IdleShardTable;
import io.seqstore.replication.idle.IdleShardTable.Entry;
import io.seqstore.replication.idle.IdleShardTable.Evidence;
import io.seqstore.replication.idle.IdleShardTable.LogReplica;
import io.seqstore.search.query.field.TimeFilter;
import io.seqstore.search.query.sort.SortKey;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Selects the indices that a search of a time range has to read. An omitted index costs a few memory reads, provided that the
 * caller passes the same list object for as long as its indices are unchanged. Thread-safe.
 */
public final class IdleIndexFilter {
    /** The shards of a node that does not answer are searched, which needs that node or a failover. */
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

    /** What a search reads of one index. It is the same object for as long as the index exists. */
    private static final class IndexState {
        static final IndexState UNKNOWN = new IndexState(new Entry[0]);

        final Entry[] shards;

        /** Null after a change of the index or its fields, and for an index that is never omitted. */
        volatile @Nullable Schema schema;

        IndexState(Entry[] shards) {
            this.shards = shards;
        }
    }

    /** The states of a list of indices, with the shards of all in one array. */
    private static final class ListState {
        final IndexState[] indices;
        final Entry[] shards;

        /** By position in the list, where the shards of that index start. The last element is the number of shards. */
        final int[] shardOffsets;

        ListState(IndexState[] indices) {
            this.indices = indices;
            shardOffsets = new int[indices.length + 1];
            for (int position = 0; position < indices.length; position++) {
                shardOffsets[position + 1] = shardOffsets[position] + indices[position].shards.length;
            }
            shards = new Entry[shardOffsets[indices.length]];
            for (int position = 0; position < indices.length; position++) {
                Entry[] indexShards = indices[position].shards;
                System.arraycopy(indexShards, 0, shards, shardOffsets[position], indexShards.length);
            }
        }
    }

    /** The indices of one {@link TypeClass} in one search. */
    private static final class ClassState {
        final TimeBounds[] ranges;
        final int firstPosition;
        boolean isSearched;

        ClassState(List<TimeBounds> ranges, int firstPosition) {
            this.ranges = ranges.toArray(TimeBounds[]::new);
            this.firstPosition = firstPosition;
        }

        boolean mayMatch(TimeBounds bounds) {
            for (TimeBounds range : ranges) {
                if (!range.overlaps(bounds)) {
                    return false;
                }
            }
            return true;
        }
    }

    /** @param indices in the order of the request */
    public record Selection(List<IndexMetadata> indices, int omittedShardCount) {}

    private final Peers peers;
    private final IdleShardTable table = new IdleShardTable();
    private final Map<Long, IndexState> statesByIndexId = new HashMap<>();

    /** Keyed by identity. */
    private final Cache<List<IndexMetadata>, ListState> statesByList =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private volatile ClusterMetadata metadata = ClusterMetadata.EMPTY;

    public IdleIndexFilter(Peers peers) {
        this.peers = peers;
    }

    /** Must receive every delta, in order. */
    public synchronized void observeMetadata(ClusterMetadata updated, MetadataDelta delta) {
        metadata = updated;
        delta.changedIndices().forEach(index -> invalidateSchema(index.indexId()));
        MappedFieldsReader.listIndicesWithChangedFields(delta).forEach(this::invalidateSchema);
        delta.deletedIndexIds().forEach(this::invalidateSchema);
        delta.deletedIndexIds().forEach(statesByIndexId::remove);
        // Last, because its version tells a search that this delta has been applied.
        table.applyMetadata(updated, delta);
    }

    private void invalidateSchema(long indexId) {
        IndexState state = statesByIndexId.get(indexId);
        if (state != null) {
            state.schema = null;
        }
    }

    /**
     * Polls the nodes with a primary of {@code indices}, and returns the logs of those that answer. It never fails.
     *
     * @param searchTimeout negative if the search has none
     */
    public CompletableFuture<Set<LogReplica>> pollNodes(List<IndexMetadata> indices, Duration searchTimeout) {
        Duration timeout =
                searchTimeout.isNegative() || searchTimeout.compareTo(POLL_TIMEOUT) > 0 ? POLL_TIMEOUT : searchTimeout;
        long dataNodeCount = metadata.getNodes().stream()
                .filter(node -> node.isReachable() && node.descriptor().hasDataRole())
                .count();
        Set<String> nodeNames = new HashSet<>();
        Entry[] shards = getListState(indices).shards;
        for (int index = 0; index < shards.length && nodeNames.size() < dataNodeCount; index++) {
            String nodeName = shards[index].getPrimaryNode();
            if (nodeName != null && !nodeNames.contains(nodeName) && peers.isReachable(nodeName)) {
                nodeNames.add(nodeName);
            }
        }
        nodeNames.removeIf(peers::isSilent);
        return Futures.collectSuccesses(nodeNames, nodeName -> pollNode(nodeName, timeout))
                .thenApply(logs -> logs.stream().flatMap(Optional::stream).collect(Collectors.toSet()));
    }

    private CompletableFuture<Optional<LogReplica>> pollNode(String nodeName, Duration timeout) {
        IdleShardTable.Poll poll = table.createPoll(nodeName);
        return peers.sendRequest(
                        nodeName,
                        Lane.SEARCH,
                        MessageTypes.POLL_IDLE_SHARDS,
                        poll.cursor().writeTo(new WireWriter()),
                        timeout)
                .thenApply(reader -> Optional.ofNullable(table.applyAnswer(poll, IdleShardChanges.readFrom(reader))));
    }

    /**
     * Returns the indices that can match, and one of each combination of field types, so that the response has the same types.
     *
     * @param answeredLogs the result of a {@link #pollNodes} that was called after the search began
     * @param confirmedVersion a metadata version that the controllers confirmed after the search began
     */
    @SuppressWarnings("ReferenceEquality") // Classes are interned.
    public Selection selectIndices(
            List<IndexMetadata> indices, TimeFilter filter, Set<LogReplica> answeredLogs, long confirmedVersion) {
        Evidence evidence = table.createEvidence(answeredLogs, confirmedVersion);
        List<String> fields = IndexSchemas.internFields(filter.listTypedFields());
        ListState list = getListState(indices);
        IndexState[] states = list.indices;
        TimeBounds[] shardBounds = evidence.getBounds(list.shards);
        IdentityHashMap<TypeClass, ClassState> classes = new IdentityHashMap<>();
        BitSet searched = new BitSet(states.length);
        TypeClass previousClass = null;
        ClassState classState = null;
        for (int position = 0; position < states.length; position++) {
            IndexState state = states[position];
            Schema schema = state.schema;
            TypeClass typeClass = schema == null ? null : schema.findClass(fields);
            if (typeClass == null) {
                typeClass = findClass(state, indices.get(position).indexId(), fields);
            }
            if (typeClass != previousClass) {
                previousClass = typeClass;
                classState = typeClass == null ? null : classes.get(typeClass);
            }
            if (classState == null && typeClass != null) {
                classState = new ClassState(resolveRanges(indices.get(position), filter, typeClass), position);
                classes.put(typeClass, classState);
            }
            if (classState == null) {
                searched.set(position);
            } else if (mayMatch(
                    classState, shardBounds, list.shardOffsets[position], list.shardOffsets[position + 1])) {
                searched.set(position);
                classState.isSearched = true;
            }
        }
        classes.values().stream()
                .filter(state -> !state.isSearched)
                .forEach(state -> searched.set(state.firstPosition));
        if (fields.contains("_doc") || fields.contains(SortKey.SHARD_DOCUMENT)) {
            addOldestAndNewestIndex(indices, searched);
        }
        return new Selection(
                searched.stream().mapToObj(indices::get).toList(),
                list.shards.length
                        - searched.stream()
                                .map(position -> states[position].shards.length)
                                .sum());
    }

    private static boolean mayMatch(ClassState classState, TimeBounds[] shardBounds, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            if (classState.mayMatch(shardBounds[index])) {
                return true;
            }
        }
        return false;
    }

    /** The ranges apply to all indices of the class, so they are unbounded if this index has just left it. */
    private List<TimeBounds> resolveRanges(IndexMetadata requested, TimeFilter filter, TypeClass typeClass) {
        ClusterMetadata current = metadata;
        var catalog = MappedFieldsReader.getCatalog(
                current, Objects.requireNonNullElse(current.findIndex(requested.indexId()), requested));
        return TimeFilter.describeTypes(catalog, typeClass.fields()).equals(typeClass.types())
                ? filter.resolveRanges(catalog)
                : List.of(TimeBounds.ALL);
    }

    /** The form of a {@code _doc} sort value depends on these two. */
    private static void addOldestAndNewestIndex(List<IndexMetadata> indices, BitSet searched) {
        int oldest = 0;
        int newest = 0;
        for (int position = 1; position < indices.size(); position++) {
            long indexId = indices.get(position).indexId();
            oldest = indexId < indices.get(oldest).indexId() ? position : oldest;
            newest = indexId > indices.get(newest).indexId() ? position : newest;
        }
        searched.set(oldest);
        searched.set(newest);
    }

    /** Returns null for an index that is deleted or being restored, which is left to the search. */
    private @Nullable TypeClass findClass(IndexState state, long indexId, List<String> fields) {
        ClusterMetadata current;
        IndexMetadata index;
        Schema schema;
        synchronized (this) {
            current = metadata;
            index = current.findIndex(indexId);
            if (index == null || state.shards.length == 0 || RestoreBlock.findSource(index) != null) {
                return null;
            }
            schema = IndexSchemas.getSchema(current, index);
            state.schema = schema;
        }
        TypeClass cached = schema.findClass(fields);
        return cached != null ? cached : IndexSchemas.computeClass(current, index, fields);
    }

    private ListState getListState(List<IndexMetadata> indices) {
        ListState list = statesByList.getIfPresent(indices);
        if (list == null) {
            list = new ListState(getStates(indices));
            if (!List.of(list.indices).contains(IndexState.UNKNOWN)) {
                statesByList.put(indices, list);
            }
        }
        return list;
    }

    private synchronized IndexState[] getStates(List<IndexMetadata> indices) {
        return indices.stream().map(this::getState).toArray(IndexState[]::new);
    }

    private IndexState getState(IndexMetadata index) {
        IndexState state = statesByIndexId.get(index.indexId());
        if (state == null && metadata.findIndex(index.indexId()) != null) {
            state = new IndexState(
                    index.getShardIds().stream().map(table::getEntry).toArray(Entry[]::new));
            statesByIndexId.put(index.indexId(), state);
        }
        return state == null ? IndexState.UNKNOWN : state;
    }
}
