/**
 * Replicates the state machine with Apache Ratis.
 *
 * <p>{@code path.data/controller} holds Ratis's checksummed log segments, snapshots in the {@link
 * io.seqstore.controller.protocol.StateFile} format, and the two files of {@link
 * io.seqstore.controller.raft.DirectoryFingerprint}.
 */
package io.seqstore.controller.raft;
