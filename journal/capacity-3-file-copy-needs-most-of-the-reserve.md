# capacity-3: A file copy that needed more than half of the reserve left its shard red

**Found by** the independent test of capacity. With one of three nodes down, a returning node had to replace 78 MiB, with 90 MiB free and a flood-stage reserve of 60 MiB.
Writes were refused for the whole 60 s, and the node logged ten warnings a second.

**Cause.** The first fix of [placement-3](placement-3-file-copy-needs-the-reserve.md) let a file copy use only half of the reserve. A larger one paused at the flood stage, its stale files were detached
and had to be kept, and the check of space then refused every attempt.

**Fix.** A file copy pauses only if it cannot end within the free space, and a refused one backs off.

**Wrong guess.** That seemed complete, but on a busy machine the shard stayed red in 5 of 6 runs, through a race with the record of the flood stage. The file of placement-3 has that second fix, its cost and the open remainder.

**Tests.** `FileCopyTest#fileCopyThatEndsWithinTheReserveContinues` and `RetentionScenarioTest#refusedFileCopyIsOfferedAtGrowingIntervalsBelowTheMinimum`.
