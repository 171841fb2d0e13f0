# replication-5: Retained history blocks its own compaction

**Found by** the independent test of replication. Writes stayed refused after the retention period was lowered.

**Cause.** Compaction required free space for its whole input.

**Fix.** Compaction needs free space only for what it keeps of the segments that it rewrites.

**Cost and limits.** Each compaction reads the metadata of all segments. It committed all output at once, until core-10.

**Test.** `DiskSpaceTest#compactionNeedsFreeSpaceOnlyForItsOutput`.
