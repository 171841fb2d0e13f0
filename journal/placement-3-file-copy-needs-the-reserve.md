# placement-3: A file copy that briefly needed the flood-stage reserve repeated without end

**Found by** the independent test of placement, as a regression from the fix of space-2. A shard with one started copy stayed red, while a file copy that
needed 8 MiB of a reserve of 200 MiB began 17 times.

**Cause.** The file copy paused exactly at the flood stage, where it had earlier finished before the controller recorded that. The stale files were then only
detached, because the shard lacked its minimum of copies, and the check of space-1 counted them as free.

**Fix.** A file copy continues if it ends within the reserve. Detached files count as free only if the flood stage would delete them.

**Failed attempt.** Allowing only half of the reserve left the same outage for larger copies, as the independent test of capacity showed (capacity-3).

**Cost.** Such a copy can briefly leave the log little space. If the controller records the flood stage before the file copy ends, and the stale files must be kept, the next attempt is refused. The copy is then built on another
node, or once there is space for both.

**Open.** A copy that loses that race ends in the refusal, with ten warnings a second. On a busy machine the shard stayed red in 5 of 6 runs, and in 4 of 6
before space-1 and space-2. Not tried: letting a copy that can finish continue after the flood stage is recorded. `FileCopyTest#fileCopyBeginsIfItNeedsTheReserveOnlyUntilTheKeptFilesAreReplaced` shows the refusal.

**Test.** `FileCopyTest#fileCopyThatEndsWithinTheReserveContinues` and `#detachedFilesThatMustBeKeptDoNotCountAsFreeSpace`.
