# replication-1: Catch-up under ingest exhausts the heap

**Found by** the independent test of replication. A node that had missed 1,000 MiB of 50 KB documents restarted under ingest, and exited
with `OutOfMemoryError` at a 512 MiB heap. The next start failed too.

**Cause.** A copy joined the live stream when at most 32,768 slots were unsent, whatever their size. Live batches lie above its local
checkpoint until the replay ends, so all ingest of that time stayed in its tail. The next start loaded the same tail from the log.
The simulator has no heap, and its documents are tiny.

**Fix.** A copy that is not required joins the live stream only when no stable slot is unsent. What remains then is bounded by write
admission. `VersionResolver.recoverResults` also counted slots: it now reads one batch at a time, and stops at the next request.

**Rejected.** A replica that discards live batches above a budget would receive every batch twice, and its primary would admit it
with a backlog. An early join with a byte limit keeps one whole bulk per copy in the heap for the length of the replay.

**Cost.** A copy is admitted only if its replay is faster than the shard's ingest. That already held for backlogs above 32,768 slots.

**Test.** `CatchUpMemoryScenarioTest#copyThatReplaysUnderIngestHoldsABoundedTail`.
