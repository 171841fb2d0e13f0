/**
 * Flow control and the health policy of a host's primaries. Both follow one measurement, the lag of a copy: the age of the
 * oldest batch that it has not fsynced. {@link io.seqstore.replication.flow.FlowControl} keeps queueing out of that lag,
 * so that {@link io.seqstore.replication.flow.HealthPolicy} can attribute the rest to the copy.
 *
 * <p>All classes are confined to the host's thread and receive the time as an argument. They affect only how soon
 * something happens, never whether an answer is right.
 */
package io.seqstore.replication.flow;
