# replication-2: A slow replica receives the live stream until its heap is exhausted

**Found by** the independent test of replication. With fsyncs of 800 ms and 30 MiB/s of ingest, a node exited with `OutOfMemoryError`
27 s after the fault began.

**Cause.** Only waiting writes limited the live stream, and writes do not wait for a copy that is out of sync. Its tail and the
pending frames of its log grew without a limit.

**Fix.** The primary counts the live bytes between the copy's local checkpoint and the global checkpoint (`LiveBacklog`). Above twice
the copy's catch-up window, the copy returns to stored batches, which that window limits. Copies that had finished their replay each
announced the whole budget of their host as their window, and now divide it. No message changes.

**Rejected.** Counting every unacknowledged live byte would drop a fast copy whenever a few large bulks are in flight.

**Cost.** The primary reads what a slow copy missed from its files.

**Test.** `CatchUpMemoryScenarioTest#copyThatWasRemovedForASlowDiskHoldsABoundedTail`.
