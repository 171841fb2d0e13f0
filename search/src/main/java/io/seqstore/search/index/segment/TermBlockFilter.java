package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.search.index.format.TermCursor;
import io.seqstore.search.index.format.TermTrigrams;
import java.io.IOException;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/** Excludes term blocks by their {@link TermTrigrams}, which the second pattern on a field loads and all later ones share. */
final class TermBlockFilter {
    /** A smaller dictionary is read in the time that analyzing a pattern takes. */
    private static final int MIN_TERM_COUNT = 2048;

    /** Every restored field has the same name, and data of its own. */
    private record Key(SegmentData data, String field) implements SegmentCache.Key<TermTrigrams> {
        @Override
        public Class<TermTrigrams> getValueClass() {
            return TermTrigrams.class;
        }

        @Override
        public long ramBytesUsed() {
            return 64 + RamUsageEstimator.sizeOf(field);
        }
    }

    private TermBlockFilter() {}

    /**
     * Returns the argument of {@link TermCursor#requireBlocks}.
     *
     * @param data that of {@code leaf} or of its restored {@code field}
     */
    static @Nullable FixedBitSet findBlocks(SegmentLeaf leaf, SegmentData data, FieldEntry field, ValuePattern pattern)
            throws IOException {
        if (field.terms().termCount() < MIN_TERM_COUNT
                || !pattern.hasLeadingWildcard()
                || TermTrigrams.computeHeapBytes(field) > SegmentCache.MAX_VALUE_BYTES) {
            return null;
        }
        RequiredText required = pattern.findRequiredText();
        if (required == null || required.getFoldedBytes().length < TermTrigrams.LENGTH) {
            return null;
        }
        Key key = new Key(data, field.name());
        TermTrigrams trigrams = SegmentCache.findValue(leaf, key);
        if (trigrams == null) {
            trigrams = SegmentCache.loadIfRepeated(leaf, key, () -> new TermTrigrams(data, field));
        }
        return trigrams == null ? null : trigrams.findBlocks(required.getFoldedBytes());
    }
}
