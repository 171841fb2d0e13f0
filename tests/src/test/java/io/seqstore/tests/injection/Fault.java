package io.seqstore.tests.injection;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** A fault inside one process. It lasts until the next fault or the end of the process. */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
public sealed interface Fault {
    /** The prefix of the log line that a node prints when a one-time fault takes effect. */
    String TRIGGERED_MESSAGE = "injected fault triggered: ";

    record None() implements Fault {}

    record SlowDisk(long fsyncDelayMillis) implements Fault {}

    /** Every write that would grow a file fails. */
    record FullDisk() implements Fault {}

    /** The disk reports 1 MiB of free space, and still accepts writes. */
    record NearlyFullDisk() implements Fault {}

    /** The next fsync of a matching file fails and discards the file's unsynced writes, as Linux does. */
    record FailedFsync(String pathPattern) implements Fault {}

    /** The process halts and loses each file's unsynced writes: all, a random suffix, or random blocks. */
    record PowerLoss() implements Fault {}

    /** A power loss when the named fault point is reached. */
    record PowerLossAtStage(String name) implements Fault {}

    /** The named fault point throws what the JVM throws for a class whose initialization has failed. */
    record LinkageErrorAtStage(String name) implements Fault {}

    /** A thread that reaches the named fault point blocks until the next fault. */
    record StallAtStage(String name) implements Fault {}

    /** A power loss instead of an fsync of a matching file or directory, after {@code skipCount} such calls. */
    record PowerLossAtFsync(String pathPattern, int skipCount) implements Fault {}

    /** Silently discards messages on the data lane, each with {@code probability}, up to {@code maxCount}. */
    record MessageLoss(double probability, int maxCount) implements Fault {}

    /** Silently discards the next {@code count} batches that a primary sends to a replica. */
    record BatchLoss(int count) implements Fault {}

    record ClockJump(long offsetMillis) implements Fault {}
}
