/**
 * Lets a search omit idle shards without a read barrier.
 *
 * <p>A primary that holds only stable operations <em>declares</em> their time bounds in its node's {@link
 * io.seqstore.replication.idle.IdleShardLog}, and revokes the declaration before it stores another batch. A coordinator
 * replicates these logs into its {@link io.seqstore.replication.idle.IdleShardTable}. It uses a declaration only if, after the
 * search began, the node has answered a poll and the controllers have confirmed metadata with no later {@code inSyncVersion}.
 *
 * <p>The declaring copy was then in sync from its declaration until the search began. Every write that was acknowledged by
 * then had been stored by that copy, so the bounds cover it, or the answer has the revocation. No clock is involved.
 */
package io.seqstore.replication.idle;
