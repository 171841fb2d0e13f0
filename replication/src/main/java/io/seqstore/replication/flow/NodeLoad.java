package io.seqstore.replication.flow;

/**
 * What a node says about its own load in each acknowledgment.
 *
 * @param backlogPercent its overdue background work, as a percentage of the limit, which paces writes
 * @param schedulingDelayMillis how late its shard thread has recently run, for lack of a processor or in collector pauses.
 *     A slow disk or link causes no such delay.
 */
public record NodeLoad(int backlogPercent, int schedulingDelayMillis) {}
