package io.seqstore.node.write;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceAppender;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.column.SplitSources;
import io.seqstore.common.metadata.IndexMetadata;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Items of one client request that go to one shard together. The sources stay in the caller's arrays until they are
 * compressed. One thread fills the group, and one later completes it.
 */
final class ItemGroup {
    /** The shard number of items with generated ids and no routing, which any shard can store. */
    static final int ANY_SHARD = -1;

    static final int MAX_ITEM_COUNT = 8192;
    static final int TARGET_SOURCE_BYTES = 1 << 20;

    /**
     * For {@link #ANY_SHARD}, whose items cost the primary no work. Each shard request has its own fsyncs and dictionaries, so this
     * holds the usual bulk of 1,000 to 2,000 container logs.
     */
    private static final int TARGET_GENERATED_BYTES = 2 << 20;

    /** What an update counts besides its body, because the primary reads and merges a document on the shard's thread. */
    static final int UPDATE_WEIGHT_BYTES = 4096;

    private static final byte[][] NO_SOURCES = new byte[0][];

    private final IndexMetadata index;
    private final int shardNumber;
    private final RetryCancellation cancellation;
    private WriteItem[] items = new WriteItem[2];
    private byte[][] sourceArrays = new byte[2][];
    private int[] sourceOffsets = new int[2];
    private int[] sourceLengths = new int[2];
    private int itemCount;
    private long sourceBytes;
    private int compressedBytes;
    private int updateCount;
    private long aliasEpoch = WriteRequest.NO_ALIAS;
    private int mappingVersion = WriteRequest.LATEST_MAPPING;
    private boolean mayUseColumns;
    private @Nullable SplitSources splitSources;
    private @Nullable ItemGroup successor;
    private volatile @Nullable ShardResponse response;
    private int firstResultIndex;

    ItemGroup(IndexMetadata index, int shardNumber, RetryCancellation cancellation) {
        this.cancellation = cancellation;
        this.index = index;
        this.shardNumber = shardNumber;
    }

    /** Returns the index of the item in this group. */
    int addItem(WriteItem item, byte[] source, int offset, int length) {
        if (itemCount == items.length) {
            items = Arrays.copyOf(items, itemCount * 8);
            sourceArrays = Arrays.copyOf(sourceArrays, items.length);
            sourceOffsets = Arrays.copyOf(sourceOffsets, items.length);
            sourceLengths = Arrays.copyOf(sourceLengths, items.length);
        }
        items[itemCount] = item;
        sourceArrays[itemCount] = source;
        sourceOffsets[itemCount] = offset;
        sourceLengths[itemCount] = length;
        sourceBytes += length;
        updateCount += item.action() == WriteAction.UPDATE ? 1 : 0;
        return itemCount++;
    }

    boolean isFull() {
        return itemCount == MAX_ITEM_COUNT
                || getWeightBytes() >= (shardNumber == ANY_SHARD ? TARGET_GENERATED_BYTES : TARGET_SOURCE_BYTES);
    }

    /** Makes the primary refuse the group if an alias of the index has moved since {@code epoch}. */
    void limitAliasEpoch(long epoch) {
        aliasEpoch = Math.min(aliasEpoch, epoch);
    }

    long getAliasEpoch() {
        return aliasEpoch;
    }

    void setMappingVersion(int version) {
        mappingVersion = version;
    }

    int getMappingVersion() {
        return mappingVersion;
    }

    /** See {@link BulkWrite#enableColumns}. */
    void enableColumns(@Nullable SplitSources sources) {
        mayUseColumns = true;
        splitSources = sources;
    }

    /** Creates the group for the items that follow this group's. It is refused whenever this one is, which keeps their order. */
    ItemGroup createSuccessor() {
        successor = new ItemGroup(index, shardNumber, cancellation);
        successor.aliasEpoch = aliasEpoch;
        return successor;
    }

    /** Encodes a request of only this group's items. Returns null for a complete group, whose sources may be released. */
    synchronized @Nullable WriteRequest tryBuildRequest(RequestId requestId) {
        WriteRequest.Builder builder = new WriteRequest.Builder(
                mayUseColumns
                        ? SourceAppender.ofColumns(sourceBytes, splitSources)
                        : new SourceBlocks.Builder(sourceBytes));
        if (!tryCopyTo(builder)) {
            return null;
        }
        WriteRequest request = builder.build(requestId);
        compressedBytes = request.getSources().getStoredBytes();
        return request.withAliasEpoch(aliasEpoch).withMappingVersion(mappingVersion);
    }

    /** Appends the items to a request that may also hold other groups. Returns false for a complete group, whose sources may be released. */
    synchronized boolean tryCopyTo(WriteRequest.Builder builder) {
        if (response != null) {
            return false;
        }
        splitSources = null;
        firstResultIndex = builder.getItemCount();
        for (int itemIndex = 0; itemIndex < itemCount; itemIndex++) {
            builder.addItem(
                    items[itemIndex], sourceArrays[itemIndex], sourceOffsets[itemIndex], sourceLengths[itemIndex]);
        }
        return true;
    }

    /** Returns false if the group has already expired. */
    synchronized boolean trySetResponse(ShardResponse newResponse) {
        if (response != null) {
            return false;
        }
        response = newResponse;
        sourceArrays = NO_SOURCES;
        return true;
    }

    /** Fails all items, and returns true, unless the group has a response. */
    synchronized boolean tryExpire(ShardId shardId, StoreException failure) {
        if (response != null) {
            return false;
        }
        firstResultIndex = 0;
        return trySetResponse(ShardResponse.ofFailure(shardId, new RequestId(0, 0), itemCount, failure));
    }

    boolean isComplete() {
        return response != null;
    }

    ShardResponse getResponse() {
        return requireNonNull(response);
    }

    /** Returns the index of this group's first item in the results of {@link #getResponse}. */
    int getFirstResultIndex() {
        return firstResultIndex;
    }

    @Nullable
    ItemGroup getSuccessor() {
        return successor;
    }

    IndexMetadata getIndex() {
        return index;
    }

    int getShardNumber() {
        return shardNumber;
    }

    WriteItem getItem(int itemIndex) {
        return items[itemIndex];
    }

    int getItemCount() {
        return itemCount;
    }

    long getWeightBytes() {
        return sourceBytes + (long) updateCount * UPDATE_WEIGHT_BYTES;
    }

    long getSourceBytes() {
        return sourceBytes;
    }

    /** Returns the size of the sources in the shard request. A small group is not compressed on its own. */
    long getRequestBytes() {
        return compressedBytes > 0 ? compressedBytes : sourceBytes;
    }

    boolean isCancelled(boolean mayHaveExecuted) {
        return isComplete() || cancellation.isCancelled(mayHaveExecuted);
    }
}
