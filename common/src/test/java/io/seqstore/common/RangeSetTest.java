package io.seqstore.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.wire.WireWriter;
import java.util.BitSet;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RangeSetTest {
    private static final int SLOT_COUNT = 200;

    @Property(seed = "1", tries = 300)
    void behavesLikeABitSet(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        RangeSet set = new RangeSet();
        BitSet expected = new BitSet();
        for (int step = 0; step < 100; step++) {
            int from = random.nextInt(SLOT_COUNT);
            int to = from - 1 + random.nextInt(random.nextBoolean() ? 4 : 40);
            BitSet overlap = toBitSet(RangeSet.of(from, to));
            BitSet gaps = toBitSet(RangeSet.of(from, to));
            overlap.and(expected);
            gaps.andNot(expected);
            assertThat(toBitSet(set.findOverlap(from, to))).isEqualTo(overlap);
            assertThat(toBitSet(set.findGaps(from, to))).isEqualTo(gaps);
            assertThat(from > to || set.containsRange(from, to)).isEqualTo(gaps.isEmpty());

            boolean adding = random.nextInt(3) > 0;
            if (adding) {
                set.addRange(from, to);
            } else {
                set.removeRange(from, to);
            }
            expected.set(from, to + 1, adding);
            assertThat(toBitSet(set)).isEqualTo(expected);
            assertThat(set.getCheckpoint()).isEqualTo(expected.nextClearBit(0) - 1);
            assertThat(set.countMembers()).isEqualTo(expected.cardinality());
            assertThat(expected.stream().filter(slot -> !expected.get(slot + 1)).count())
                    .isEqualTo(set.getRangeCount());
        }
        WireWriter writer = new WireWriter();
        set.writeTo(writer);
        assertThat(toBitSet(RangeSet.readFrom(writer.toReader()))).isEqualTo(expected);
    }

    private static BitSet toBitSet(RangeSet set) {
        BitSet bits = new BitSet();
        set.forEachRange((from, to) -> bits.set((int) from, (int) to + 1));
        return bits;
    }
}
