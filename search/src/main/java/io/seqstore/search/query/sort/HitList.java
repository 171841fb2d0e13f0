package io.seqstore.search.query.sort;

import io.seqstore.search.value.TypedValue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Merges sorted lists of hits. */
public final class HitList {
    private HitList() {}

    /** Returns the first {@code limit} of both sorted inputs, and advances {@code addedHits} no further than that needs. */
    public static List<Hit> mergeHits(List<Hit> hits, Iterator<Hit> addedHits, HitOrder order, int limit) {
        Hit added = addedHits.hasNext() ? addedHits.next() : null;
        if (added == null || (hits.size() == limit && order.compare(added, hits.getLast()) > 0)) {
            return hits;
        }
        List<Hit> merged = new ArrayList<>();
        Set<@Nullable TypedValue> groups = new HashSet<>();
        int index = 0;
        while (merged.size() < limit && (added != null || index < hits.size())) {
            Hit next;
            if (added != null && (index == hits.size() || order.compare(added, hits.get(index)) < 0)) {
                next = added;
                added = addedHits.hasNext() ? addedHits.next() : null;
            } else {
                next = hits.get(index++);
            }
            if (!order.collapses() || groups.add(next.getGroup())) {
                merged.add(next);
            }
        }
        return merged;
    }
}
