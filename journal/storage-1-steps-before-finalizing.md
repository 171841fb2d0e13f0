# storage-1: A node of 0.2.0 keeps deleted documents after a file copy from a compaction in steps

**Found by** the independent test of the storage fixes, in a mixed cluster. `_count` on that node included 100 deleted documents.

**Cause.** The fix of core-10 changed no layout, so I took it for compatible. But it changed a meaning: a step drops tombstones without raising
`compactedSeqNo`, by which 0.2.0 decides whether its search index must be rebuilt.

**Fix.** A compaction proceeds in steps only from feature level 2.

**Cost.** Until the upgrade is finalized, core-10 can still occur.

**Test.** `DiskSpaceTest#compactionInStepsKeepsTheHistoryOfTheModel`.
