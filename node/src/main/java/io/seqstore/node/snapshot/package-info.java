/** Incremental snapshots of operation history to a shared directory, and restore. {@code docs/backup.md} is the manual. */
package io.seqstore.node.snapshot;
