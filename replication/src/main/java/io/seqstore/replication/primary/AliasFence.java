package io.seqstore.replication.primary;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.settings.Setting;
import java.util.List;
import java.util.Map;

/**
 * Keeps an index from accepting writes through an alias that it has lost. The transaction that takes the alias raises the
 * index's alias epoch, each write through an alias carries the epoch in which it was resolved, and a primary refuses an
 * older one. See journal/350-alias-fence.md.
 */
public final class AliasFence {
    public static final Setting<Long> EPOCH = new Setting<>("index.write.alias_epoch", "0", Long::parseLong);

    /** The epoch that a rollover began. The index is still in its data stream or aliases, so no write of the epoch before is hidden. */
    public static final String ROLLOVER_EPOCH_KEY = "index.write.rollover_epoch";

    private static final String REFUSAL_TYPE = "alias_moved_exception";

    private AliasFence() {}

    public static long getEpoch(IndexMetadata index) {
        return index.settings().get(EPOCH);
    }

    /** The caller must keep another transaction from raising the epoch between {@code index} and its own. */
    public static MetadataChange createEpochChange(IndexMetadata index) {
        return new MetadataChange.UpdateSettings(
                index.indexId(), Map.of(EPOCH.key(), Long.toString(getEpoch(index) + 1)), List.of(ROLLOVER_EPOCH_KEY));
    }

    /** As {@link #createEpochChange}, for an index that stops being a write index and loses no name. */
    public static MetadataChange createRolloverChange(IndexMetadata index) {
        String epoch = Long.toString(getEpoch(index) + 1);
        return new MetadataChange.UpdateSettings(
                index.indexId(), Map.of(EPOCH.key(), epoch, ROLLOVER_EPOCH_KEY, epoch), List.of());
    }

    public static boolean isRefusal(WriteResults results, int itemIndex) {
        return results.getOutcome(itemIndex) == WriteOutcome.FAILED
                && results.getFailure(itemIndex).getType().equals(REFUSAL_TYPE);
    }

    /** Returns the result of an item that was not applied, and whose coordinator must resolve its name again. */
    public static StoreException createRefusal() {
        return new StoreException(429, REFUSAL_TYPE, "an alias of the index has moved; retry");
    }

    public static boolean isStale(WriteRequest request, IndexMetadata index) {
        return request.getAliasEpoch() != WriteRequest.NO_ALIAS && request.getAliasEpoch() < getEpoch(index);
    }

    /** Returns whether the name through which {@code request} was resolved may no longer show {@code index}. */
    public static boolean mayHaveLostName(WriteRequest request, IndexMetadata index) {
        long epoch = getEpoch(index);
        boolean followsOnlyRollover = request.getAliasEpoch() == epoch - 1
                && Long.toString(epoch).equals(index.settings().getValues().get(ROLLOVER_EPOCH_KEY));
        return isStale(request, index) && !followsOnlyRollover;
    }
}
