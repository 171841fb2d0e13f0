/** Restores and mounts snapshots. The plans decide without I/O, and {@link io.seqstore.node.snapshot.restore.IndexRestore} executes them. */
package io.seqstore.node.snapshot.restore;
