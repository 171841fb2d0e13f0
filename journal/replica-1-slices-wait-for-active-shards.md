# replica-1: Each slice of a bulk waited again for `wait_for_active_shards`

**Found by** a developer's test of the timeouts of sliced bulks. A bulk of 100,000 items with `timeout=3s` was answered after 51 s.

**Cause.** Later slices skipped only the targets whose resolution had timed out (tenant-1).

**Fix.** They also skip a target that has timed out waiting for its copies, and report the same error.

**Rejected.** One deadline for all slices: a large bulk to healthy shards could fail where it succeeds now. A slice can therefore still wait for an index or shard that no earlier one has named.

**Test.** `RequestMemoryIT.slicesOfABulkWaitForAnUnavailableIndexOnlyOnce`, which also covers a red shard. `AutoCreationTimeoutIT` covers a missing index.
