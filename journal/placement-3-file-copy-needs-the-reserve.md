# placement-3: A file copy that briefly needed the flood-stage reserve repeated without end

**Found by** the independent test of placement, as a regression from the fix of space-2. A shard with one started copy stayed red, while a file copy that
needed 8 MiB of a reserve of 200 MiB began 17 times.

**Cause.** The file copy paused exactly at the flood stage, where it had earlier finished before the controller recorded that. The stale files were then only
detached, because the shard lacked its minimum of copies, and the check of space-1 counted them as free.

**Fix.** A file copy continues if it ends within the reserve. Detached files count as free only if the flood stage would delete them.

**Failed attempt.** Allowing only half of the reserve left the same outage for larger copies, as the independent test of capacity showed ([capacity-3](capacity-3-file-copy-needs-most-of-the-reserve.md)).

**Second fix.** The copy still raced with the controller's record of the flood stage, at which the primary ended the session and the replica detached its files. On a busy machine the shard
stayed red in 5 of 6 runs. Now the primary keeps a session that is copying files. The replica gives up its files only if it may delete them, or if the file copy is aborted, has no space for a
chunk or has received none for 10 s. The last case covers a primary of 0.2.0, which ends the session without a message.

A refused file copy was offered, and logged as a warning, ten times a second, because a shard that refuses writes retried without backoff. File copies now always back off.

**Rejected.** Counting the stale search index as free space. The new copy builds one too, which the check does not count either, so the disk would return to the flood stage (space-1).

**Cost.** The node stays at the flood stage until such a copy ends, and the log can have little space. After space is freed, the next attempt can take 6.4 s.

**Open.** If the disk cannot hold both sets of files, or the file copy stalls at the flood stage, the stale files are detached and kept. A later attempt is refused if it would end at the flood stage,
where no copy is admitted. The copy is then built on another node, or once there is space. `FileCopyTest#fileCopyIsRefusedIfItNeedsTheReserveBesideTheKeptFiles` shows the refusal.

**Test.** `FileCopyTest#fileCopyThatEndsWithinTheReserveContinues` and `#detachedFilesThatMustBeKeptDoNotCountAsFreeSpace`; `RetentionScenarioTest#fileCopyContinuesAtTheFloodStageIfTheStaleFilesMustBeKept`,
`#stalledFileCopyAtTheFloodStageReleasesTheReceivedFiles` and `#refusedFileCopyIsOfferedAtGrowingIntervalsBelowTheMinimum`.
