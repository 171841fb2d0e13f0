# disk-4: A flood stage of most of the disk never ended

**Found by** the script of [clients-2](clients-2-request-level-429.md), as a regression of [limits-3](limits-3-full-disks-prevent-deletion.md). With a flood stage of 900 MB on a disk of 1,200 MB, writes never resumed.

**Cause.** The hysteresis demanded half as much again, 1,350 MB, which is more than the disk has.

**Fix.** The margin is at most a tenth of the disk beyond the flood stage.

**Test.** `DiskBudgetTest.floodStageOfMostOfTheDiskEndsBeforeTheDiskIsEmpty`, written with the fix. The failure was seen only with the script.
