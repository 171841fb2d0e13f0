package io.seqstore.replication.range;

import static io.seqstore.replication.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.wire.WireWriter;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class TermRangesTest {
    @Test
    void doesNotDependOnBatchBoundaries() {
        assertThat(createRanges(0, 3, 4, 9)).isEqualTo(createRanges(0, 9));
    }

    @Test
    void digestsDifferFromTheFirstDifferentSlotOn() {
        TermRanges dense = createRanges(0, 9);
        TermRanges withVoid = createRanges(0, 3, 5, 9);
        for (long seqNo = -1; seqNo < 12; seqNo++) {
            assertThat(dense.computeDigest(seqNo) == withVoid.computeDigest(seqNo))
                    .as("seqNo=%d", seqNo)
                    .isEqualTo(seqNo < 4);
        }
        assertThat(createRanges(5, 9).computeDigest(4)).isEqualTo(TermRanges.EMPTY.computeDigest(4));
    }

    @Test
    void survivesEncoding() {
        for (TermRanges ranges : new TermRanges[] {TermRanges.EMPTY, createRanges(2, 3, 5, 9)}) {
            WireWriter writer = new WireWriter();
            ranges.writeTo(writer);
            assertThat(TermRanges.readFrom(writer.toReader())).isEqualTo(ranges);
        }
    }

    /** Each pair of {@code bounds} is the inclusive range of one batch. */
    private static TermRanges createRanges(int... bounds) {
        TermRanges ranges = TermRanges.EMPTY;
        for (int index = 0; index < bounds.length; index += 2) {
            ranges = ranges.withBatch(
                    createBatch(bounds[index], Collections.nCopies(bounds[index + 1] - bounds[index] + 1, "a")));
        }
        return ranges;
    }
}
