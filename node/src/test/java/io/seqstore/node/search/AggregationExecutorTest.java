package io.seqstore.node.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.StoreException;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AggregationExecutorTest {
    private final AggregationExecutor executor = new AggregationExecutor(
            () -> Thread.ofPlatform().name("job")::start,
            new SearchTask(new SearchTask.Budget(1 << 20), Duration.ofMinutes(1)));

    @Test
    void onlyLargeResponsesAndResultsLeaveTheCallingThread() throws IOException {
        List<Boolean> isJobByStep = new ArrayList<>();
        Runnable step = () -> isJobByStep.add(Thread.currentThread().getName().equals("job"));
        executor.mergeResponse(AggregationExecutor.MAX_INLINE_BYTES, step);
        executor.renderResult(step::run);
        executor.mergeResponse(1, step);
        executor.renderResult(step::run);
        executor.mergeResponse(AggregationExecutor.MAX_INLINE_BYTES + 1, step);
        assertThat(isJobByStep).containsExactly(false, false, false, true, true);
    }

    @Test
    void throwsTheErrorOfAJob() {
        StoreException error = StoreException.ofOverload("no memory");
        assertThatThrownBy(() -> executor.mergeResponse(Integer.MAX_VALUE, () -> {
                    throw error;
                }))
                .isSameAs(error);
    }
}
