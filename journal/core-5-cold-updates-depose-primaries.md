# core-5: One bulk of updates on a cold disk deposes healthy primaries

**Found by** the independent test of the core. With 10 ms per segment read, 250 updates kept a shard thread from its ticks for over 3 s. The fix of
replication-3 took that for a blocked disk, and the retry did the same to the successor.

**Cause.** A primary resolved whole requests, and all queued ones, in one task.

**Fix.** Once a tick is 100 ms late, a primary leaves its queue for the next flush, and a request that has run for 20 ms defers its remaining items with ids.
The coordinator resends those in order, as it does for large documents. Each request resolves at least one item.

**Rejected.** Counting a read as a tick keeps the node present, but its other copies on that thread still stall and are removed. A prefetch in the
background does not cover the id index, or documents that exceed the cache.

**Cost.** One more round trip per 100 ms of reads. A coordinator of 0.2.0 returns the deferred items with status 429.

**Test.** `WriteScenarioTest#slowUpdatesDoNotDelayTheTicksOfTheirHost`.
