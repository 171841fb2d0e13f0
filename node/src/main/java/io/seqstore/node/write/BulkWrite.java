package io.seqstore.node.write;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.ShardRouting;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.column.SplitSources;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.replication.retry.UnappliedWriteException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The items of one client request, grouped by shard as they are added. Not thread-safe. */
public final class BulkWrite {
    /** The status of the failure that stands for an item that an ingest pipeline dropped. It is no error. */
    public static final int DROPPED_STATUS = 200;

    /** The last group of each shard. The key of generated ids has the shard number {@link ItemGroup#ANY_SHARD}. */
    private final Map<ShardId, ItemGroup> openGroups = new HashMap<>();

    private final List<ItemGroup> firstGroups = new ArrayList<>();
    private final Map<Integer, StoreException> failures = new HashMap<>();
    private final FailedShards failedShards;
    private final RetryCancellation cancellation;
    private ItemGroup[] groups = new ItemGroup[2];
    private int[] indicesInGroup = new int[2];
    private @Nullable ItemGroup currentGroup;
    private int itemCount;
    private boolean hasAliasItems;
    private boolean hasReplacedItems;

    /**
     * The shards on which a client request has failed, shared by all its bulks. Its later items for them are not sent: they could
     * overtake an item with an unknown outcome, and would multiply the client's timeout. Thread-safe.
     */
    public static final class FailedShards {
        private final Map<ShardId, ShardResponse> responses = new ConcurrentHashMap<>();

        void recordResponse(ItemGroup group) {
            ShardResponse response = group.getResponse();
            StoreException failure = response.unansweredFailure();
            // Generated ids have no order, and their next group may find another shard that is not overloaded.
            if (failure != null && (group.getShardNumber() != ItemGroup.ANY_SHARD || failure.getStatus() != 429)) {
                responses.put(getKey(group), response);
            }
        }

        /** Lets the request use the shards again on which none of its items has an unknown outcome. */
        public void clearUnappliedFailures() {
            responses
                    .values()
                    .removeIf(response ->
                            UnappliedWriteException.isUnapplied(requireNonNull(response.unansweredFailure())));
        }

        @Nullable
        ShardResponse findFailure(ItemGroup group) {
            return responses.isEmpty() ? null : responses.get(getKey(group));
        }

        private static ShardId getKey(ItemGroup group) {
            return new ShardId(group.getIndex().indexId(), group.getShardNumber());
        }
    }

    public BulkWrite() {
        this(new FailedShards(), RetryCancellation.NEVER);
    }

    public BulkWrite(FailedShards failedShards, RetryCancellation cancellation) {
        this.cancellation = cancellation;
        this.failedShards = failedShards;
    }

    FailedShards getFailedShards() {
        return failedShards;
    }

    /**
     * Adds an item and returns its index. The caller must not modify {@code source} until the write completes.
     *
     * @param source a validated JSON object; the update body for an update; empty for a delete
     */
    public int addItem(IndexMetadata index, WriteItem item, byte[] source, int offset, int length) {
        String routingKey = item.routing() != null ? item.routing() : item.id();
        int shardNumber = routingKey == null
                ? ItemGroup.ANY_SHARD
                : ShardRouting.getShardNumber(routingKey, index.getShardCount());
        ItemGroup group = getOpenGroup(index, shardNumber);
        int itemIndex = reserveItem();
        groups[itemIndex] = group;
        indicesInGroup[itemIndex] = group.addItem(item, source, offset, length);
        return itemIndex;
    }

    /** Records that an item reached its index through an alias, which was resolved in {@code epoch}. */
    public void setAliasEpoch(int itemIndex, long epoch) {
        requireNonNull(groups[itemIndex]).limitAliasEpoch(epoch);
        hasAliasItems = true;
    }

    /** Has all items that were added so far indexed under {@code version} of their index's mapping. */
    public void setMappingVersion(int version) {
        forEachGroup(group -> group.setMappingVersion(version));
    }

    /**
     * Lets the items that were added so far be encoded as columns, which needs feature level 3.
     *
     * @param sources those that need no further scan
     */
    public void enableColumns(@Nullable SplitSources sources) {
        forEachGroup(group -> group.enableColumns(sources));
    }

    private void forEachGroup(Consumer<ItemGroup> action) {
        for (ItemGroup first : firstGroups) {
            for (ItemGroup group = first; group != null; group = group.getSuccessor()) {
                action.accept(group);
            }
        }
    }

    /** Needs no pass over the items. A merged shard request can make it true for the failures of another client. */
    boolean mayHaveFailures() {
        for (ItemGroup first : firstGroups) {
            for (ItemGroup group = first; group != null; group = group.getSuccessor()) {
                if (group.getResponse().results().hasFailures()) {
                    return true;
                }
            }
        }
        return !failures.isEmpty() || hasReplacedItems;
    }

    boolean hasAliasItems() {
        return hasAliasItems;
    }

    /** Gives an item the result of an item of {@code other}. */
    void replaceItem(int itemIndex, BulkWrite other, int otherIndex) {
        hasReplacedItems = true;
        hasAliasItems |= other.hasAliasItems;
        groups[itemIndex] = other.groups[otherIndex];
        indicesInGroup[itemIndex] = other.indicesInGroup[otherIndex];
        if (groups[itemIndex] == null) {
            failures.put(itemIndex, requireNonNull(other.failures.get(otherIndex)));
        } else {
            failures.remove(itemIndex);
        }
    }

    /** Adds an item that failed validation, so that results keep the request's order, and returns its index. */
    public int addFailure(StoreException failure) {
        int itemIndex = reserveItem();
        failures.put(itemIndex, failure);
        return itemIndex;
    }

    public int getItemCount() {
        return itemCount;
    }

    /** After {@link WriteService#executeBulk}, returns the size of the shard requests that are in flight together. */
    public long getShardRequestBytes() {
        long byteCount = 0;
        for (ItemGroup first : firstGroups) {
            boolean isConcurrent = first.getShardNumber() == ItemGroup.ANY_SHARD;
            for (ItemGroup group = first; group != null; group = isConcurrent ? group.getSuccessor() : null) {
                byteCount += group.getRequestBytes();
            }
        }
        return byteCount;
    }

    /** Returns the first group of each shard; {@link ItemGroup#getSuccessor} leads to the others. */
    List<ItemGroup> getFirstGroups() {
        return firstGroups;
    }

    /** Returns null for an item that failed validation. */
    @Nullable
    ItemGroup getGroup(int itemIndex) {
        return groups[itemIndex];
    }

    int getIndexInGroup(int itemIndex) {
        return indicesInGroup[itemIndex];
    }

    int countErrors() {
        return failures.isEmpty()
                ? 0
                : (int) failures.values().stream()
                        .filter(failure -> failure.getStatus() != DROPPED_STATUS)
                        .count();
    }

    Map<Integer, StoreException> getFailures() {
        return failures;
    }

    private int reserveItem() {
        if (itemCount == groups.length) {
            groups = Arrays.copyOf(groups, itemCount * (itemCount < 1024 ? 8 : 2));
            indicesInGroup = Arrays.copyOf(indicesInGroup, groups.length);
        }
        return itemCount++;
    }

    private ItemGroup getOpenGroup(IndexMetadata index, int shardNumber) {
        ItemGroup group = currentGroup;
        if (group != null
                && group.getShardNumber() == shardNumber
                && group.getIndex().indexId() == index.indexId()
                && !group.isFull()) {
            return group;
        }
        ShardId key = new ShardId(index.indexId(), shardNumber);
        group = openGroups.get(key);
        if (group == null) {
            group = new ItemGroup(index, shardNumber, cancellation);
            firstGroups.add(group);
            openGroups.put(key, group);
        } else if (group.isFull()) {
            group = group.createSuccessor();
            openGroups.put(key, group);
        }
        currentGroup = group;
        return group;
    }
}
