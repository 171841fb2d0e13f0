/**
 * Replicates the metadata log. {@link io.seqstore.controller.raft.Raft} is the interface, and only the classes behind it
 * use MicroRaft. {@link io.seqstore.controller.raft.RaftDirectory} stores the log.
 */
package io.seqstore.controller.raft;
