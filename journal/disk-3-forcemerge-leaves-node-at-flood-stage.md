# disk-3: A forced merge left a node at the flood stage

**Found by** the independent test of the disk budget, as a regression of [limits-3](limits-3-full-disks-prevent-deletion.md). After `_forcemerge`, more space was free than before, but every write got 429.

**Cause.** The merge's temporary files crossed the flood stage in one sample, and the hysteresis then demanded half as much again.

**Fix.** A shortage starts the hysteresis only once no forced merge is running, counted up to the commit that deletes its inputs. Writes still stop while the shortage lasts.

**Cost.** During a forced merge, a node can enter and leave the flood stage repeatedly.

**Not covered.** The temporary files of a compaction, or of an eager merge just above the flood stage, could still start the hysteresis; see [open-53](open-53-temporary-files-start-the-hysteresis.md).

**Test.** `DiskBudgetTest.shortageStartsTheHysteresisOnlyIfItOutlastsForcedMerges`.
