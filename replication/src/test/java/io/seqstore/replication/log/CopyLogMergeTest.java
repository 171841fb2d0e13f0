package io.seqstore.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.RangeSet;
import io.seqstore.replication.TestBatches;
import io.seqstore.replication.port.CopyState;
import io.seqstore.replication.port.CopyStore;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CopyLogMergeTest {
    private final CopyLog log = new CopyLog(createEmptyStore(), _ -> {}, () -> {});

    @Test
    void replacedDurableVoidWaitsForTheFsyncOfTheOperation() {
        log.voidSlots(0, 4);
        log.onLogDurable(log.getAppendedPosition());
        log.mergeBatch(TestBatches.createBatch(2, List.of("a")));
        assertOnlySlotTwoWaitsForFsync();
    }

    @Test
    void fsyncOfAReplacedVoidDoesNotCoverTheOperation() {
        log.voidSlots(0, 4);
        long voidPosition = log.getAppendedPosition();
        log.mergeBatch(TestBatches.createBatch(2, List.of("a")));
        log.onLogDurable(voidPosition);
        assertOnlySlotTwoWaitsForFsync();
    }

    private void assertOnlySlotTwoWaitsForFsync() {
        assertThat(log.getDurableSlots().findGaps(0, 4)).isEqualTo(RangeSet.of(2, 2));
        assertThat(log.getLocalCheckpoint()).isEqualTo(1);
        log.onLogDurable(log.getAppendedPosition());
        assertThat(log.getLocalCheckpoint()).isEqualTo(4);
    }

    /** Returns a store that only assigns increasing log positions. */
    private static CopyStore createEmptyStore() {
        AtomicLong position = new AtomicLong();
        return (CopyStore) Proxy.newProxyInstance(
                CopyStore.class.getClassLoader(),
                new Class<?>[] {CopyStore.class},
                (_, method, _) -> switch (method.getName()) {
                    case "getState" -> CopyState.ofEmpty(1, 1, 1, 1);
                    case "getTailBatches" -> List.of();
                    case "appendBatch", "appendVoid" -> position.incrementAndGet();
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }
}
