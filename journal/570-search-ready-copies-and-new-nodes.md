# Search-ready copies, returning nodes and added nodes

The metadata says which copies have a current search index, and moves, handoffs and `safe_to_stop` wait for it; a new index is spread as if an added node were as full as the others.

## Where readiness is kept

A copy counted as complete once it was in sync. Its index could be minutes behind, and the next search waited for it.

| Option | Outcome |
|---|---|
| Delay the admission until the index is current | Rejected: durability would wait for derived data. |
| Report it with the usage, and keep it in the leader's memory | Rejected: the planner, `safe_to_stop` and every coordinator need it, and a new leader would forget it. |
| A flag of the assignment (`indexBehind`) | Chosen. The planner sets it in entries that change the shard anyway, so the entry of a failover does not grow. A node polls only its flagged copies, and clears them in batches. |

The return of 40 of 1,000 nodes now takes four entries instead of three.

The only copy of a shard with 2.4M documents was drained while one search ran every 50 ms. These are single runs on a busy machine, and the
second build has other changes too.

| | Median before the drain | Slowest search | Drain |
|---|---|---|---|
| 870bb61b | 10 ms | 10,807 ms | 2 s |
| With the flag | 11 ms | 100 ms | 21 s |

## A returning node

In commit 99338038, `/_health/ready` waited until no local copy is behind a search-ready copy elsewhere. Waiting for all local copies was the first idea. After
a restart of the whole cluster no node would then be ready, and after an upgrade that rebuilds the indices a load balancer would refuse writes for
hours. A node with a new disk coordinates well while it is refilled, so the wait also ended after 30 s.

**That wait is reverted.** Neither green nor `safe_to_stop` knew of it, so a rolling restart of three nodes by the manual stopped the last ready node, and a load balancer had none.
Bulk p99 during the restart was also worse than in 0.3.0 in three single runs (6.2 to 9.9 s against 2.1 s), perhaps because all writers went to the one ready node.
A second design must make `safe_to_stop` count ready nodes, and must not withhold a node from writers because of its search index.

I suspected that the 1,150 handoffs after a rack's return went back and forth. In `ModelCluster`, with 400 nodes and 6,000 shards, they do not: 600
primaries have to return, and 9 moved during the absence. What hurt was their rate.

| | First second | In all |
|---|---|---|
| Four per target and round | 208 | 710 |
| One, or a quarter of the target's primaries, at most four | 40 | 684 |

The effect on latency was not measured at that scale.

## An added node

The cost of a node counted all its copies, so an empty node was cheaper by about five copies of the index.

| | Before | After |
|---|---|---|
| Of a new index's 12 copies, on a sixth node | 6 | At most 3 |
| Of 41 new indices with one shard each, on a 41st node | 41 | 2 to 4, as on every node |

| Option | Outcome |
|---|---|
| At most one copy more than the fair share of each index | Rejected: it does not help with many small indices. |
| Count a node as at least as full as the mean | Rejected: three empty nodes beside three full ones halve the mean. |
| At least as full as the node of an average copy; among equals, the node whose newest index is oldest | Chosen, for new shards only. |

Copies per node, at 1,000 nodes and 40,000 shards, went from 119–123 to 117–123. The first version read the newest index from a tree for
each candidate, and placing those shards took 31 s instead of 13 s. With a field, and the peer cost before the costlier checks, it takes 10 s.

## The port to release 0.4.0

The figures above are from commit 3c681986, which had another indexer. The port changed this:

- The planner sets the flag only from feature level 3, since a node of 0.3.0 would drop it and stop on the checksum. Only the flag causes `MarkSearchReady`, so that needs no gate of its own.
  A copy that is catching up at the finalization is flagged at its shard's next change, or never.
- The placement of new indices and the gradual handoffs are policies of the leader, so they apply at once. Each is its own commit.
- `CopyIndexer.advanceCatchUp` replaces the pipeline's test. Waiting for an empty backlog would take `indexing.max_delay` (60 s), because less than a batch is not indexed
  without a search. Requesting the whole backlog at once would end the pause that gives the CPU to catch-ups (entry 240). So the missed operations keep their
  priority, the rest is then requested, and the copy is ready when a request is fulfilled with at most two batches left.
- That commit bounded the wait only for an indexer that fails. `CatchUpTracker` now bounds every cause with one rule:

| Option | Assessment |
|---|---|
| A timeout in the planner | Rejected: it cannot tell a large shard from a blocked indexer. |
| Count failures | Rejected: a blocked thread, or one that is slower than the writes, never fails. |
| Report the copy once its backlog has reached no new minimum for 2 minutes | Chosen. It also covers an index that is rebuilt again and again. Searches then behave as in 0.3.0. |

The only copy of a shard with 1.2M documents was drained under 2,000 writes a second and a search every 50 ms, with three nodes on four busy cores. These are single runs of one build.

| | Slowest search | Drain |
|---|---|---|
| The node reports at once, as if there were no flag | 10,474 ms | 2.9 s |
| The node reports when its index has caught up | 620 ms | 10.4 s |

A failover never waits: the flag only orders the candidates. `_refresh` still waits for every in-sync copy, and a copy whose index is rebuilt after corruption is not flagged.

**Tests.** `SearchReadyIT`, `CatchUpTrackerTest`, `AllocationTest`, and the simulator's liveness check.
