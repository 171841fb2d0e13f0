# replication-10: Large superseded versions are not compacted

**Found by** the independent test of replication. 375 MiB stayed for 1 MiB of live data.

**Cause.** The threshold counted operations only.

**Fix.** Compaction also starts when a third of the bytes of a copy can be dropped.

**Cost and limits.** A scan of batch metadata, at most once per 15 s and segment. While the retention floor stands still, that scan measures what it retains, and the metric of retained history is the higher of this and the estimate by count.

**Test.** `DiskSpaceTest#fewLargeSupersededVersionsStartACompaction`, `#statisticsShowFewLargeVersionsThatALeaseRetains`.
