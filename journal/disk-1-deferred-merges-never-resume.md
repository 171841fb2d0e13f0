# disk-1: Merges that waited for disk space never resumed

**Found by** the independent test of the disk budget, as a regression of [limits-3](limits-3-full-disks-prevent-deletion.md). With 2,500 streams just above the flood stage,
the mappings reached 75% and every write got 429, even after the disk was emptied.

**Cause.** Merges stopped at the level at which writes resume, but writes went on to the flood stage. And only an event plans a copy: returning space is none, nor is a refused write.

**Fix.** An eager merge may use all space above the flood stage. A copy whose merge did not fit is planned again after 5 seconds.

**Rejected.** Letting every merge run down to the flood stage: its temporary files would stop writes for the sake of an optimization.

**Cost.** One plan per waiting copy every 5 seconds. An idle replica gets its primary's late merge only with its next pull.

**Tests.** `FileBudgetsTest.eagerMergeRunsDownToTheFloodStage` and `.mergeWaitsForSpaceAboveTheFloodStage`. The timer was checked on a real node: an idle shard went from 20 segments to 1 once space was freed.
