# replication-3: A node with a blocked disk keeps its primaries

**Found by** the independent test of replication. A disk stopped responding, and an index creation or an `_update` followed. Every write
got 503 for the 76 s observed, under green health.

**Cause.** Only a primary resigns, which takes its shard thread and the `controller-client` thread. The first was blocked in a segment
read, or the second in the fsync of `cluster.witness`. Heartbeats have their own thread, so the node stayed live. File operations take
no time in the simulator.

**Fix.** A node sends no heartbeat while either thread is stalled. The existing handling of an absent node then covers failover,
allocation and health, for any cause of the stall and with controllers of 0.2.0 too.

**Rejected.** A timeout on the witness would let a node act on an index that its disk has no record of. Moving source reads off the
shard thread leaves the page faults of id lookups there.

**Cost.** A stall of over about 3.3 s now costs the node all its primaries, also those of its other threads.

**Tests.** `UnresponsivePrimaryIT#failsOverIfABlockedDiskStopsTheMetadataUpdatesOfItsNode`, `LoopStallDetectorTest`.
