package io.seqstore.rest.document;

import io.seqstore.common.StoreException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the response to a bulk with a {@link PinnedIndex} from naming the write index while one of its items may be stored in the pinned
 * one. A client has one pin per bulk, so it would store that item twice. One thread uses it at a time.
 */
final class PinRedirects {
    private final PinnedIndex pinnedIndex;
    private boolean hasPendingItem;
    private boolean hasReportedRedirect;

    PinRedirects(PinnedIndex pinnedIndex) {
        this.pinnedIndex = pinnedIndex;
    }

    /**
     * Returns the items of the next slice whose status 412 must become {@link #createDeferral}. Throws a status 503 error, for the whole
     * bulk, if that is too late because an earlier slice is rendered with one.
     *
     * @param failures gives null for a successful item
     */
    int[] selectDeferredItems(int itemCount, IntFunction<@Nullable StoreException> failures) {
        int[] statuses = IntStream.range(0, itemCount)
                .mapToObj(failures)
                .mapToInt(failure -> failure == null ? 200 : failure.getStatus())
                .toArray();
        // An item with status 429 may have been stored by an earlier attempt.
        hasPendingItem |=
                IntStream.of(statuses).anyMatch(status -> status >= 500 || (status == 429 && pinnedIndex.isResend()));
        if (hasPendingItem && hasReportedRedirect) {
            throw StoreException.ofUnavailableShard("items may be stored in index [" + pinnedIndex.indexName()
                    + "], which no longer accepts the others; repeat the bulk with [resend_index]");
        }
        int[] redirectedItems = IntStream.range(0, itemCount)
                .filter(index -> statuses[index] == PinnedIndex.MISMATCH_STATUS)
                .toArray();
        hasReportedRedirect |= !hasPendingItem && redirectedItems.length > 0;
        return hasPendingItem ? redirectedItems : new int[0];
    }

    StoreException createDeferral() {
        return StoreException.ofOverload("index [" + pinnedIndex.indexName()
                + "] does not accept this item, and other items must be resent to it first");
    }
}
