/** Incremental snapshots of operation history, and archives, in a repository. {@code docs/backup.md} is the manual. */
package io.seqstore.node.snapshot;
