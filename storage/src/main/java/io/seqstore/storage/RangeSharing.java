package io.seqstore.storage;

import io.seqstore.storage.sealed.SharedRange;

/**
 * Lets one copy of a shard encode each sealed range for all. The others receive it through
 * {@link StoredCopy#offerSealedRange}, and encode it themselves if it does not arrive. The methods must not block.
 */
public interface RangeSharing {
    /** For a copy without peers. */
    RangeSharing NONE = new RangeSharing() {
        @Override
        public boolean isEncoder() {
            return true;
        }

        @Override
        public void sendRange(SharedRange range) {}
    };

    /** Returns whether this copy encodes without waiting for another. A wrong answer costs only CPU or time. */
    boolean isEncoder();

    /** Sends a range to the other copies, without any guarantee of delivery. */
    void sendRange(SharedRange range);
}
