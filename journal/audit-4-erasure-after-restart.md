# audit-4: Just after a restart, an erasure was confirmed beside an undeletable former copy

**Found by** the independent audit of recent fixes. For about 0.3 s after each of four restarts, `_forcemerge` reported no failure while the source was still in a segment.

**Cause.** The fix of quorum-1 knew only releases that had failed in the running process, not those that had yet to begin or end.

**Fix.** A force merge waits until the release of each unassigned copy has succeeded or failed. After 10 s the node counts as failed.

**Cost.** A force merge can wait for the deletion of another index.

**Test.** `StalledThreadIT#forceMergeFailsWhileTheDeletionOfAFormerCopyIsUnfinished`.
