package io.seqstore.replication.health;

/**
 * What a node tells its peers about its load.
 *
 * @param backlogPercent the indexing backlog as a percentage of its bound
 * @param congested the node sends more than its links to several peers carry
 * @param cpuBound the node, or one of its shard threads, is short of processor time
 * @param paused the whole process has just been stopped for longer than a copy may lag, or is stopped for much of its time
 */
public record NodeLoad(int backlogPercent, boolean congested, boolean cpuBound, boolean paused) {
    public static final NodeLoad NONE = new NodeLoad(0, false, false, false);
}
