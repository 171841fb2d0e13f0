# open-53: Temporary files left a node at the flood stage

**Found by** the review of [disk-3](disk-3-forcemerge-leaves-node-at-flood-stage.md), whose fix covered only `_forcemerge`.

**Cause.** A compaction, a merge or the archive cache could take the disk below the flood stage for one sample. Writes then needed half as much space again. The archive cache also kept its files while writes were refused.

**Fix.** A shortage starts the hysteresis only if no owner of temporary files is active: a search merge up to the commit that deletes its inputs, a storage task with a disk reservation, or a search that pins archive ranges.
The disk budget evicts the unpinned ranges before writes stop.

**Cost.** While such work continues at the flood stage, writes can stop and resume more often. A node near that stage fetches archive ranges again for each search.

**Not changed.** Ranges that running searches have pinned can exceed `archive.cache.size`, and restored keywords count only towards the disk budget.

**Tests.** `FileBudgetsTest.inputsOfAMergeStartNoHysteresisBeforeTheirCommit` and `DiskBudgetTest.shortageDuringACompactionStartsNoHysteresis`. The eviction of archive ranges has no test.
