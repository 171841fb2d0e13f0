# open-26: Nothing bounded what a node held above gaps

**Found by** reading the code after a replica of 6,000 shards [ran out of heap](712-bounding-the-heap-of-an-overloaded-replica.md). That run was not repeated.

**Cause.** A durable batch left `ReceiveBudget`, but stayed in the heap until the gap before it was filled. Each discarded batch made such a gap, and each primary could send a whole window after it.

**Fix.** `GapBacklog` counts those bytes for all in-sync replicas of a shard thread. At that thread's share of 1/16 of the heap, a range above a gap is discarded like a lost message. The range that fills the first gap is always accepted.
The writes of the discarded batches wait, which slows their primaries. No message changes.

**Cost.** More resends after a loss under heavy load; not measured. Without a gap, one comparison per message.

**Not covered.** A replica without a gap holds batches while another copy delays the global checkpoint. Discarding those would remove healthy copies, so only the primaries limit them.
Nine attempts to end a replica with 256 MB that way failed. They paused one copy under bulks of incompressible documents, on 4 to 14 nodes, some with primaries of up to 4 GB or without a controller quorum. The primaries answered 429 first.
With 9 and 14 nodes that each held every shard, some needed up to five full collections, so more primaries could still succeed.

**Tests.** `GapBacklogScenarioTest`. The fixed seeds of `SimulationTest` also passed once with a limit of one byte.
