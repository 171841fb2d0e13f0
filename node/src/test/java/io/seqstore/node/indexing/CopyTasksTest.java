package io.seqstore.node.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.node.indexing.CopyTasks.Kind;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class CopyTasksTest {
    private final Queue<Runnable> pausedQueue = new ArrayDeque<>();
    private final List<String> events = new ArrayList<>();
    private final CopyTasks tasks = new CopyTasks(failure -> events.add(failure.toString()), () -> {});

    @Test
    void refreshReplacesPausedRecoveryTask() {
        tasks.submitReplaceableTask(pausedQueue::add, () -> events.add("first recovery"));
        tasks.submitTask(Kind.INDEX, Runnable::run, () -> events.add("refresh"));
        assertThat(events).containsExactly("refresh");
        assertThat(tasks.isIdle()).isTrue();

        tasks.submitReplaceableTask(pausedQueue::add, () -> events.add("second recovery"));
        pausedQueue.forEach(Runnable::run);
        assertThat(events).containsExactly("refresh", "second recovery");
    }

    @Test
    void queuesOneRecoveryTaskThatOtherKindsDoNotReplace() {
        tasks.submitReplaceableTask(pausedQueue::add, () -> events.add("first recovery"));
        tasks.submitReplaceableTask(pausedQueue::add, () -> events.add("second recovery"));
        tasks.submitTask(Kind.COMMIT, Runnable::run, () -> events.add("commit"));
        assertThat(tasks.isIdle()).isFalse();
        assertThat(pausedQueue).hasSize(1);

        pausedQueue.remove().run();
        assertThat(events).containsExactly("commit", "first recovery");
    }

    @Test
    void runningRecoveryTaskExcludesRefreshUntilItFails() {
        tasks.submitReplaceableTask(Runnable::run, () -> {
            tasks.submitTask(Kind.INDEX, Runnable::run, () -> events.add("concurrent refresh"));
            throw new IOException("disk full");
        });
        tasks.submitTask(Kind.INDEX, Runnable::run, () -> events.add("later refresh"));
        assertThat(events).containsExactly("java.io.IOException: disk full", "later refresh");
    }
}
