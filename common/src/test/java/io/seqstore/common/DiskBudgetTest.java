package io.seqstore.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class DiskBudgetTest {
    private long usableBytes;
    private long unwrittenBytes;
    private final DiskBudget budget = new DiskBudget(() -> usableBytes, () -> unwrittenBytes, 1000, 100_000);

    @Test
    void floodStageEndsOnlyAtHalfAsMuchAgain() throws IOException {
        assertThat(sampleFloodStage(1000)).isFalse();
        assertThat(sampleFloodStage(999)).isTrue();
        assertThat(sampleFloodStage(1499)).isTrue();
        assertThat(sampleFloodStage(1500)).isFalse();
        assertThat(sampleFloodStage(1000)).isFalse();
    }

    @Test
    void floodStageOfMostOfTheDiskEndsBeforeTheDiskIsEmpty() throws IOException {
        DiskBudget small = new DiskBudget(() -> usableBytes, () -> 0, 900, 1200);
        usableBytes = 899;
        small.sampleFreeBytes();
        assertThat(small.isAtFloodStage()).isTrue();

        usableBytes = 930;
        small.sampleFreeBytes();
        assertThat(small.isAtFloodStage()).isFalse();
    }

    @Test
    void unwrittenOperationsCountAsWritten() throws IOException {
        unwrittenBytes = 5000;
        assertThat(sampleFloodStage(5999)).isTrue();

        budget.requireSegmentSpace(749);
        assertThatThrownBy(() -> budget.requireSegmentSpace(750)).hasMessageContaining("free_bytes=999");
    }

    @Test
    void mergesDoNotCountTheSameSpace() throws IOException {
        sampleFloodStage(2000);
        assertThat(budget.tryReserveMergeSpace(300, false)).isTrue();
        assertThat(budget.tryReserveMergeSpace(300, false)).isFalse();
        budget.releaseMergeSpace(300);
        assertThat(budget.tryReserveMergeSpace(500, false)).isTrue();
    }

    @Test
    void cachedFilesMayUseAllSpaceAboveTheFloodStage() throws IOException {
        sampleFloodStage(1200);
        budget.requireCacheSpace(200);
        assertThatThrownBy(() -> budget.requireCacheSpace(201))
                .isInstanceOfSatisfying(
                        StoreException.class,
                        error -> assertThat(error.getType()).isEqualTo(DiskBudget.NO_CACHE_SPACE_ERROR_TYPE));
    }

    @Test
    void shortageStartsTheHysteresisOnlyIfItOutlastsForcedMerges() throws IOException {
        budget.beginTemporaryFiles();
        assertThat(sampleFloodStage(999)).isTrue();
        budget.endTemporaryFiles();
        assertThat(sampleFloodStage(1000)).isFalse();

        assertThat(sampleFloodStage(999)).isTrue();
        budget.beginTemporaryFiles();
        assertThat(sampleFloodStage(1000)).isTrue();
        assertThat(sampleFloodStage(1499)).isTrue();
    }

    @Test
    void shortageDuringACompactionStartsNoHysteresis() throws IOException {
        AtomicBoolean isCompacting = new AtomicBoolean(true);
        budget.addTemporaryFileCheck(isCompacting::get);
        assertThat(sampleFloodStage(999)).isTrue();
        isCompacting.set(false);
        assertThat(sampleFloodStage(1000)).isFalse();

        assertThat(sampleFloodStage(999)).isTrue();
        assertThat(sampleFloodStage(1000)).isTrue();
    }

    @Test
    void evictsTheOldestCachedFilesBeforeWritesStop() throws IOException {
        List<Integer> evictedNumbers = new ArrayList<>();
        for (int number : List.of(0, 1, 2)) {
            budget.addCachedFiles(() -> {
                evictedNumbers.add(number);
                usableBytes += 400;
            });
        }

        assertThat(sampleFloodStage(900)).isFalse();
        assertThat(evictedNumbers).containsExactly(0, 1);
    }

    private boolean sampleFloodStage(long newUsableBytes) throws IOException {
        usableBytes = newUsableBytes;
        budget.sampleFreeBytes();
        return budget.isAtFloodStage();
    }
}
