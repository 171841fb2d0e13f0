package io.seqstore.node.indexing;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Passes tasks to another executor in order, with a bounded number of them unfinished at a time. */
final class LimitedExecutor implements Executor {
    private final Executor delegate;
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
    private final Queue<Runnable> urgentTasks = new ArrayDeque<>();
    private int freeSlotCount;
    private boolean paused;

    LimitedExecutor(Executor delegate, int maxConcurrency) {
        this.delegate = delegate;
        freeSlotCount = maxConcurrency;
    }

    @Override
    public synchronized void execute(Runnable task) {
        waitingTasks.add(task);
        submitWaitingTasks();
    }

    /** Runs {@code task} before the ordinary tasks, and also during a pause. */
    synchronized void executeUrgently(Runnable task) {
        urgentTasks.add(task);
        submitWaitingTasks();
    }

    synchronized void setPaused(boolean newPaused) {
        paused = newPaused;
        submitWaitingTasks();
    }

    private synchronized void releaseSlot() {
        freeSlotCount++;
        submitWaitingTasks();
    }

    private void submitWaitingTasks() {
        while (freeSlotCount > 0 && (!urgentTasks.isEmpty() || (!paused && !waitingTasks.isEmpty()))) {
            freeSlotCount--;
            Runnable task = (urgentTasks.isEmpty() ? waitingTasks : urgentTasks).remove();
            delegate.execute(() -> {
                try {
                    task.run();
                } finally {
                    releaseSlot();
                }
            });
        }
    }
}
