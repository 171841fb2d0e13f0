# replica-5: One `_forcemerge` of several shards filled the disks

**Found by** the independent test of the core. With 120 MB free, merging four shards of 57 MB failed 10 of 12 copies, and health stayed red.

**Cause.** Concurrent compactions counted the same free space. A failed one also left its output, which only a start deletes, while the node waited for free space to restart itself.

**Fix.** A compaction reserves the size of its copy. If that does not fit beside the running ones, a forced compaction waits, and a background one is postponed. An I/O error deletes the output.

**Rejected.** One compaction at a time: on a large disk, a small `_forcemerge` would wait for a large background compaction.

**Limit.** Writes, file copies and merges of id runs reserve nothing. If they fill the disk, the compaction still fails its copy until the restart.

**Test.** `DiskSpaceTest#compactionsRunTogetherOnlyIfBothFit` and `#failedCompactionDeletesItsOutput`.
