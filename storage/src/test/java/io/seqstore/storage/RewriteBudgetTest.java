package io.seqstore.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Release;
import io.seqstore.storage.history.RewriteBudget;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class RewriteBudgetTest {
    /** Fits the adoption of a tiny group, but no encoder. */
    private static final long FREE_BYTES = 1 << 20;

    enum Rewrite {
        BACKGROUND_SEALING,
        FORCED_SEALING,
        BACKGROUND_COMPACTION,
        FORCED_COMPACTION,
        FORCED_COMPACTION_OF_ROWS
    }

    @ParameterizedTest
    @EnumSource
    void rewriteWaitsForTheBudgetOfTheNode(Rewrite rewrite) throws Exception {
        TestStorage test = new TestStorage(1);
        if (rewrite == Rewrite.FORCED_COMPACTION_OF_ROWS) {
            test.storage.setFeatureLevel(() -> Release.FEATURE_LEVEL_0_3_0);
        }
        boolean isSealing = rewrite == Rewrite.BACKGROUND_SEALING || rewrite == Rewrite.FORCED_SEALING;
        for (int index = 0; index < 30; index++) {
            test.writeDocuments(20, isSealing ? "id-" + index : "overwritten");
        }
        test.copy.flush();
        StorageContext context = test.storage.context;
        RewriteBudget budget = context.rewriteBudget;

        long capacityBytes;
        try (var _ = budget.reserveBytes(Long.MAX_VALUE, RewriteBudgetTest::cancelWait)) {
            capacityBytes = budget.getReservedBytes();
        }

        Future<?> task;
        try (var _ = budget.reserveBytes(capacityBytes - FREE_BYTES, () -> {})) {
            task = startBlockedTask(budget, () -> runRewrite(test, rewrite));
            assertThat(context.encodedOperationCount.sum() + context.compactionCount.sum())
                    .isZero();
        }
        task.get();

        assertThat((isSealing ? context.encodedOperationCount : context.compactionCount).sum())
                .isPositive();
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void shutdownEndsTheWaitWithoutFailingTheCopy() throws Exception {
        TestStorage test = new TestStorage(1);
        test.writeDocuments(20, "first");
        RewriteBudget budget = test.storage.context.rewriteBudget;
        try (var _ = budget.reserveBytes(Long.MAX_VALUE, () -> {})) {
            Future<?> task = startBlockedTask(budget, () -> runRewrite(test, Rewrite.FORCED_SEALING));
            test.storage.context.stopping = true;

            assertThatThrownBy(task::get).hasCauseInstanceOf(CancellationException.class);
        }
        assertThat(test.copy.guard.isUsable()).isTrue();
        assertThat(budget.getWaitingCount()).isZero();
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void smallTasksShareTheCapacityButDoNotPassAWaitingOne() throws Exception {
        RewriteBudget budget = new RewriteBudget(100);
        Future<RewriteBudget.Reservation> largeTask;
        try (var _ = budget.reserveBytes(40, RewriteBudgetTest::cancelWait);
                var _ = budget.reserveBytes(40, RewriteBudgetTest::cancelWait)) {
            assertThatThrownBy(() -> budget.reserveBytes(21, RewriteBudgetTest::cancelWait))
                    .isInstanceOf(CancellationException.class);
            largeTask = startBlockedTask(budget, () -> budget.reserveBytes(1000, () -> {}));

            assertThatThrownBy(() -> budget.reserveBytes(1, RewriteBudgetTest::cancelWait))
                    .isInstanceOf(CancellationException.class);
        }
        try (var _ = largeTask.get()) {
            assertThat(budget.getReservedBytes()).isEqualTo(100);
        }
    }

    private static void cancelWait() {
        throw new CancellationException();
    }

    private static boolean runRewrite(TestStorage test, Rewrite rewrite) throws IOException {
        switch (rewrite) {
            case BACKGROUND_SEALING -> test.storage.runSealing(() -> 0);
            case BACKGROUND_COMPACTION -> test.storage.runCompactions(0);
            case FORCED_SEALING, FORCED_COMPACTION, FORCED_COMPACTION_OF_ROWS -> test.copy.compact();
        }
        return true;
    }

    /** Returns once {@code action} waits for {@code budget}, and fails if it ends without that. */
    private static <T> Future<T> startBlockedTask(RewriteBudget budget, Callable<T> action) {
        FutureTask<T> task = new FutureTask<>(action);
        Thread.ofPlatform().daemon().start(task);
        while (budget.getWaitingCount() == 0) {
            assertThat(task).isNotDone();
            LockSupport.parkNanos(1_000_000);
        }
        return task;
    }
}
