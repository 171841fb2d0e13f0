# shard-2: On a node with many processors, a catch-up fell behind the ingest

**Found by** the independent test of one shard. With `node.processors=64` and fsyncs 150 ms apart, the lag of a restarted replica grew without limit.

**Cause.** The node's catch-up budget of 16 MiB was divided by the number of shard threads, also among those with nothing to catch up. The replay advanced by
1 MiB per fsync, and the ingest by up to 4 MiB.

**Fix.** Only the threads with copies out of sync divide the budget.

**Cost and limits.** None. The copies of one node still catch up only while their ingest per fsync is, in total, below the budget, which protects the heap.

**Test.** `CatchUpSharesTest`, `HostContextTest`.
