# columns-7: An erased id stays on disk

**Found by** the independent test of the column storage. After a delete and a prompt `_forcemerge`, no later `_forcemerge` removed the id from the id index.

**Cause.** The first compaction dropped the tombstone's operation, and kept its id entry for `index.gc_deletes`. Later ones found no operation to drop, and returned before the id index.

**Fix.** A forced compaction then scans the id index for expired tombstones at or below `compactedSeqNo`, and merges all runs without them. An ordinary merge still keeps them, because it need not include the oldest run.

**Cost.** `_forcemerge` reads the id index of a compacted copy once more, and needs free space for it if it finds such an entry.

**Test.** `SealingTest#forcedCompactionErasesTheIdOfATombstoneThatExpiredAfterTheLastOne`.
