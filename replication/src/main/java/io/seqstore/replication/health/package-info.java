/**
 * The health policy: which nodes, links and copies are slow, and when load explains that. It has no clock, thread or I/O. {@link
 * io.seqstore.replication.health.HealthPolicy} turns samples of a node into a verdict, and {@link
 * io.seqstore.replication.health.PeerHealth} judges the progress of one copy under that verdict.
 */
package io.seqstore.replication.health;
