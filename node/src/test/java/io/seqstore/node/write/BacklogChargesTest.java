package io.seqstore.node.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BacklogChargesTest {
    @Test
    void chargesTheFloodsAndNotTheSmallWriters() {
        assertThat(BacklogCharges.selectChargedIndices(Map.of(1L, 900_000L, 2L, 600_000L, 3L, 5_000L, 4L, 10L)))
                .containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void chargesASoleWriter() {
        assertThat(BacklogCharges.selectChargedIndices(Map.of(1L, 1L))).containsExactly(1L);
    }

    @Test
    void exemptsAtMostAQuarterOfTheBacklogAmongEqualWriters() {
        Map<Long, Long> backlogs = LongStream.range(0, 1_000).boxed().collect(Collectors.toMap(id -> id, _ -> 100L));

        assertThat(BacklogCharges.selectChargedIndices(backlogs)).hasSize(750);
    }
}
