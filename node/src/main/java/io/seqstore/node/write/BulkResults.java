package io.seqstore.node.write;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.RequestTrace;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.GeneratedIds;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.replication.primary.AliasFence;
import io.seqstore.replication.primary.WriteBlock;
import io.seqstore.replication.retry.UnappliedWriteException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The results of a {@link BulkWrite} by item index, read in place from the shards' columnar results. For an item whose
 * outcome is {@code FAILED}, only {@link #getFailure} is defined.
 */
public final class BulkResults {
    private final BulkWrite bulk;

    BulkResults(BulkWrite bulk) {
        this.bulk = bulk;
    }

    public int getItemCount() {
        return bulk.getItemCount();
    }

    /** Takes no time per item unless a shard request has a failure. */
    public boolean hasFailures() {
        if (!bulk.mayHaveFailures()) {
            return false;
        }
        // A shard request may be merged with those of other clients, so its failures need not be this bulk's.
        for (int itemIndex = 0; itemIndex < getItemCount(); itemIndex++) {
            if (getOutcome(itemIndex) == WriteOutcome.FAILED) {
                return true;
            }
        }
        return false;
    }

    /** Returns the shards on which at least one item succeeded. */
    public Set<ShardId> getShardIds() {
        Set<ShardId> shardIds = new HashSet<>();
        for (int itemIndex = 0; itemIndex < getItemCount(); itemIndex++) {
            if (getOutcome(itemIndex) != WriteOutcome.FAILED) {
                shardIds.add(getResponse(itemIndex).shardId());
            }
        }
        return shardIds;
    }

    /** Adds the slowest shard request to {@code trace}. */
    public void recordSpans(RequestTrace trace) {
        ShardResponse slowest = null;
        for (ItemGroup first : bulk.getFirstGroups()) {
            for (ItemGroup group = first; group != null; group = group.getSuccessor()) {
                ShardResponse response = group.getResponse();
                if (slowest == null
                        || response.timing().totalNanos() > slowest.timing().totalNanos()) {
                    slowest = response;
                }
            }
        }
        if (slowest != null) {
            ShardTiming timing = slowest.timing();
            trace.recordSpan(
                    "shard",
                    timing.totalNanos(),
                    "number=" + slowest.shardId().shardNumber() + " attempts=" + timing.attemptCount());
            trace.recordSpan("primary", timing.lastAttemptNanos(), timing.nodeName());
        }
    }

    public WriteOutcome getOutcome(int itemIndex) {
        return bulk.getGroup(itemIndex) == null
                ? WriteOutcome.FAILED
                : getResponse(itemIndex).results().getOutcome(getResultIndex(itemIndex));
    }

    public StoreException getFailure(int itemIndex) {
        StoreException failure = bulk.getFailures().get(itemIndex);
        return failure != null ? failure : getResponse(itemIndex).results().getFailure(getResultIndex(itemIndex));
    }

    public long getSeqNo(int itemIndex) {
        return getResponse(itemIndex).results().getSeqNo(getResultIndex(itemIndex));
    }

    public long getTerm(int itemIndex) {
        return getResponse(itemIndex).results().getTerm(getResultIndex(itemIndex));
    }

    public long getVersion(int itemIndex) {
        return getResponse(itemIndex).results().getVersion(getResultIndex(itemIndex));
    }

    public WriteResults.CopyCounts getCopyCounts(int itemIndex) {
        return getResponse(itemIndex).results().getCopyCounts();
    }

    /** Returns the items that were not applied because an alias of their index had moved. */
    public int[] findAliasRefusals() {
        return IntStream.range(0, bulk.hasAliasItems() ? getItemCount() : 0)
                .filter(index -> bulk.getGroup(index) != null
                        && AliasFence.isRefusal(getResponse(index).results(), getResultIndex(index)))
                .toArray();
    }

    /** Returns the items that were not applied because their index has a write block. */
    public IntStream findBlockRefusals() {
        return IntStream.range(0, bulk.mayHaveFailures() ? getItemCount() : 0)
                .filter(index -> getOutcome(index) == WriteOutcome.FAILED && WriteBlock.isRefusal(getFailure(index)));
    }

    /** Returns the items that were certainly not applied, because of overload or unavailability. */
    public int[] findUnappliedItems() {
        return IntStream.range(0, bulk.mayHaveFailures() ? getItemCount() : 0)
                .filter(index -> getOutcome(index) == WriteOutcome.FAILED && isUnapplied(index))
                .toArray();
    }

    private boolean isUnapplied(int itemIndex) {
        StoreException failure = getFailure(itemIndex);
        boolean wasSent = bulk.getGroup(itemIndex) != null;
        return (failure.getStatus() == 429 || failure.getStatus() == 503)
                && (!wasSent || UnappliedWriteException.isUnapplied(failure));
    }

    /** Replaces the results at {@code itemIndices} with those of a bulk that repeated exactly these items. */
    public void replaceResults(int[] itemIndices, BulkResults repeated) {
        for (int index = 0; index < itemIndices.length; index++) {
            bulk.replaceItem(itemIndices[index], repeated.bulk, index);
        }
    }

    public void failItems(int[] itemIndices, StoreException failure) {
        BulkWrite failed = new BulkWrite();
        Arrays.stream(itemIndices).forEach(_ -> failed.addFailure(failure));
        replaceResults(itemIndices, new BulkResults(failed));
    }

    /** Returns the explicit or generated id. */
    public String getId(int itemIndex) {
        String id = getGroup(itemIndex).getItem(bulk.getIndexInGroup(itemIndex)).id();
        return id != null ? id : GeneratedIds.formatId(getResponse(itemIndex).requestId(), getResultIndex(itemIndex));
    }

    /** Returns the request that stored an item. With {@link #getResultIndex}, it forms a generated id. */
    public RequestId getRequestId(int itemIndex) {
        return getResponse(itemIndex).requestId();
    }

    private ItemGroup getGroup(int itemIndex) {
        return requireNonNull(bulk.getGroup(itemIndex));
    }

    private ShardResponse getResponse(int itemIndex) {
        return getGroup(itemIndex).getResponse();
    }

    /** Returns the index of an item in its shard request. */
    public int getResultIndex(int itemIndex) {
        return getGroup(itemIndex).getFirstResultIndex() + bulk.getIndexInGroup(itemIndex);
    }
}
