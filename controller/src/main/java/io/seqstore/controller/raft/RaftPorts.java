package io.seqstore.controller.raft;

import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.port.Messenger;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The environment of a Raft member, which has no thread, clock, random source or socket of its own.
 *
 * @param eventLoop blocks on the disk. In production it runs nothing else.
 * @param random used only on {@code eventLoop}
 */
public record RaftPorts(
        EventLoop eventLoop,
        Messenger messenger,
        RaftDirectory directory,
        RandomGenerator random,
        LongSupplier monotonicMillis) {}
