package io.seqstore.controller.port;

import java.util.concurrent.Executor;

/** Runs tasks one at a time, in the order in which they become due, and never within the call. Thread-safe. */
public interface EventLoop extends Executor {
    void schedule(long delayMillis, Runnable task);

    @Override
    default void execute(Runnable task) {
        schedule(0, task);
    }

    /** Runs {@code task} at once and then {@code intervalMillis} after each run, also after one that throws. */
    default void scheduleRepeated(long intervalMillis, Runnable task) {
        execute(new Runnable() {
            @Override
            public void run() {
                try {
                    task.run();
                } finally {
                    schedule(intervalMillis, this);
                }
            }
        });
    }
}
