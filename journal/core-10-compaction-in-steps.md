# core-10: Retained history blocks its own compaction if the live data exceeds the free space

**Found by** the independent test of the core, as a variant of replication-5. Writes stayed refused with 391 MB of history and 125 MB of live data.

**Cause.** A compaction wrote all its output before it released any input.

**Fix.** If the output does not fit, it rewrites only the oldest segments that do, commits, and goes on. A version is older than whatever supersedes
it, so none outlives its tombstone, and the later segments still name everything that remains to be dropped. A step raises `unreplayableSeqNo` to the limit and
leaves `compactedSeqNo`, which marks the work as unfinished without a new format. Readers see the higher of the two.

**Rejected.** A lower limit does not help: the output is the set of documents that were live at that limit, which is just as large.

**Cost and limits.** It needs feature level 2 (storage-1). Each step reads all batch metadata. The free space must hold what remains of one segment, and the id index.

**Test.** `DiskSpaceTest#compactionProceedsInStepsIfTheLiveDataExceedsTheFreeSpace`, `#compactionInStepsKeepsTheHistoryOfTheModel`.

**Closed** in 0.4.0, which [has no feature level 1](600-dropping-feature-level-1.md).
