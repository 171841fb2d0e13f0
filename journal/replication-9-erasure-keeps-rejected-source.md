# replication-9: Erasure keeps the source of a rejected item

**Found by** the independent test of replication. A source that had got 409 stayed in a segment on every node.

**Cause.** A batch reuses the blocks of its request, and compaction copied it unchanged.

**Fix.** Compaction drops the sources of rejected bulk items.

**Cost and limits.** Such batches are compressed again. A copy with nothing else to drop is not compacted.

**Test.** `DiskSpaceTest#compactionDropsTheSourceOfARejectedItem`.
