package io.seqstore.search.query.sort;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.DocumentBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** The best hits of one shard so far, and the range of first-key ranks that can still join them. Not thread-safe. */
public final class TopHits {
    /** Pending hits are merged once they are this fraction of the capacity, which bounds the comparisons per hit. */
    private static final int MERGE_DIVISOR = 8;

    private static final int POSITION_BITS = Integer.numberOfTrailingZeros(DocumentBatch.CAPACITY);

    final BatchHits batchHits;
    final SortColumn[] columns;
    private final HitOrder order;
    private final int capacity;
    private final boolean readsIds;

    private final IntArrayList candidatePositions = new IntArrayList();
    private final List<Hit> pendingHits = new ArrayList<>();
    private List<Hit> sortedHits = List.of();
    private int reservedHitCount;
    private final SearchTask task;
    private long reservedBytes;
    private final @Nullable HitBound after;
    private @Nullable HitBound bottom;

    private long minimumRank;
    private long maximumRank;

    /**
     * @param after only later hits are collected
     * @param bottom only earlier hits are collected, because other shards already have enough
     */
    public TopHits(
            HitOrder order,
            int capacity,
            BatchHits batchHits,
            SearchTask task,
            @Nullable Hit after,
            @Nullable Hit bottom) {
        this.batchHits = batchHits;
        this.columns = batchHits.columns;
        this.order = order;
        this.capacity = capacity;
        this.readsIds = Arrays.stream(columns).anyMatch(SortColumn::readsIds);
        this.task = task;
        this.after = after == null ? null : new HitBound(after, batchHits);
        this.bottom = bottom == null ? null : new HitBound(bottom, batchHits);
    }

    void openSegment(LeafReaderContext segment) throws IOException {
        batchHits.openSegment(segment);
        updateRankLimits();
    }

    /** Call after the first key has opened a segment. */
    void updateRankLimits() throws IOException {
        limitRanks(after, columns[0].key.descending());
        limitRanks(bottom, !columns[0].key.descending());
    }

    private void limitRanks(@Nullable HitBound bound, boolean isUpperLimit) throws IOException {
        long unlimitedRank = isUpperLimit ? Long.MAX_VALUE : Long.MIN_VALUE;
        long rank = bound == null ? unlimitedRank : columns[0].getRank(bound.hit.sortValues()[0], unlimitedRank);
        if (isUpperLimit) {
            maximumRank = rank;
        } else {
            minimumRank = rank;
        }
    }

    /** Returns whether a document of the open segment with a first-key rank in the inclusive range can be collected. */
    boolean isCompetitive(long lowestRank, long highestRank) {
        return lowestRank <= maximumRank && highestRank >= minimumRank;
    }

    /** Returns whether a document of the open segment without a first-key value can be collected, from {@code start} on. */
    boolean isMissingValueCompetitive(int start) {
        boolean losesTie = columns.length == 1
                && bottom != null
                && bottom.hit.sortValues()[0] == null
                && bottom.compareTiedDocument(start) > 0;
        return !losesTie && isCompetitive(columns[0].getMissingRank(), columns[0].getMissingRank());
    }

    /** Returns the score that later documents need, if the first key is the descending score, or else 0. */
    float getMinimumScore() {
        if (bottom == null || !columns[0].key.isScore() || !columns[0].key.descending()) {
            return 0;
        }
        return columns.length == 1 && bottom.hit.shardIndex() <= batchHits.shardIndex
                ? Math.nextUp(bottom.hit.score())
                : bottom.hit.score();
    }

    /** @param scores one per document, or null if scores are not computed */
    void collectBatch(DocumentBatch batch, float @Nullable [] scores) throws IOException {
        SortColumn first = columns[0];
        if (first.key.isScore()) {
            for (int position = 0; position < batch.count; position++) {
                first.ranks[position] = NumericUtils.doubleToSortableLong(requireNonNull(scores)[position]);
            }
        } else {
            first.readRanks(batch);
        }
        int step = batchHits.isVisitedInReverse() ? -1 : 1;
        int end = step < 0 ? -1 : batch.count;
        int position = findCompetitivePosition(step < 0 ? batch.count - 1 : 0, end, step);
        if (position != end) {
            batchHits.readRanks(batch, 1);
        }
        candidatePositions.clear();
        for (; position != end; position = findCompetitivePosition(position + step, end, step)) {
            if (!isWithinBounds(batch, position)) {
                continue;
            }
            if (sortedHits.size() < capacity && !readsIds) {
                candidatePositions.add(position);
            } else {
                offerDocument(batch, position, scores);
            }
        }
        if (!candidatePositions.isEmpty()) {
            offerCandidates(batch, scores);
        }
    }

    /** Ranks sort far faster than hits. The best documents then exclude the others, and their hits are nearly in order. */
    private void offerCandidates(DocumentBatch batch, float @Nullable [] scores) throws IOException {
        long[] ranks = columns[0].ranks;
        for (long candidate : sortCandidates(ranks)) {
            int position = (int) candidate & (DocumentBatch.CAPACITY - 1);
            if (isCompetitive(ranks[position], ranks[position]) && isWithinBounds(batch, position)) {
                offerDocument(batch, position, scores);
            }
        }
    }

    /** Returns the positions in the low bits, best first. Ranks that span over 53 bits lose their lowest ones, which costs only time. */
    private long[] sortCandidates(long[] ranks) {
        long[] keys = new long[candidatePositions.size()];
        long inversionMask = columns[0].key.descending() ? -1 : 0;
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < keys.length; index++) {
            keys[index] = ranks[candidatePositions.buffer[index]] ^ inversionMask;
            minimum = Math.min(minimum, keys[index]);
            maximum = Math.max(maximum, keys[index]);
        }
        int shift = Math.max(0, POSITION_BITS + 1 - Long.numberOfLeadingZeros(maximum - minimum));
        for (int index = 0; index < keys.length; index++) {
            keys[index] = (((keys[index] - minimum) >>> shift) << POSITION_BITS) | candidatePositions.buffer[index];
        }
        Arrays.sort(keys);
        return keys;
    }

    private boolean isWithinBounds(DocumentBatch batch, int position) throws IOException {
        return (bottom == null || bottom.compareDocument(batch, position) <= 0)
                && (after == null || after.compareDocument(batch, position) >= 0);
    }

    /** With {@code search_after}, ranks lie on both sides of the range, so two signed comparisons would be mispredicted. */
    private int findCompetitivePosition(int start, int end, int step) {
        long[] ranks = columns[0].ranks;
        int position = minimumRank <= maximumRank ? start : end;
        while (position != end && Long.compareUnsigned(ranks[position] - minimumRank, maximumRank - minimumRank) > 0) {
            position += step;
        }
        return position;
    }

    private void offerDocument(DocumentBatch batch, int position, float @Nullable [] scores) throws IOException {
        Hit hit = batchHits.createHit(batch, position, scores == null ? Float.NaN : scores[position]);
        if ((after != null && order.compare(hit, after.hit) <= 0)
                || (bottom != null && order.compare(hit, bottom.hit) >= 0)) {
            return;
        }
        pendingHits.add(hit);
        if (sortedHits.size() + pendingHits.size() >= reservedHitCount + 64) {
            task.reserveBytes(64 * hit.estimateHeapBytes());
            reservedBytes += 64 * hit.estimateHeapBytes();
            reservedHitCount += 64;
        }
        if (pendingHits.size() >= Math.max(capacity - sortedHits.size(), capacity / MERGE_DIVISOR)) {
            mergePendingHits();
            if (sortedHits.size() == capacity) {
                bottom = new HitBound(sortedHits.getLast(), batchHits);
                limitRanks(bottom, !columns[0].key.descending());
            }
        }
    }

    private void mergePendingHits() {
        pendingHits.sort(order);
        sortedHits = HitList.mergeHits(sortedHits, pendingHits.iterator(), order, capacity);
        pendingHits.clear();
    }

    /** Returns the hits in order, and releases their heap reservation. */
    public List<Hit> drainHits() {
        task.releaseBytes(reservedBytes);
        mergePendingHits();
        return sortedHits;
    }
}
