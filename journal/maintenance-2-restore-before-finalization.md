# maintenance-2: Before the finalization, an interrupted restore could not be repeated

**Found by** the independent test of maintenance procedures. On a node that was upgraded from 0.2.0, the repeated request got 400 for the index that was complete.

**Cause.** The fix of backup-2 recorded complete indices only at feature level 2.

**Fix.** The entry is written at any level, because 0.2.0 stores entries of any kind.

**Limit.** A restore that a node of 0.2.0 runs still has the defect: it neither reads nor writes the entries.
If it finishes a restore, they stay until the next restore of that snapshot completes.

**Test.** `SnapshotUpgradeIT.repeatsAnInterruptedRestoreBeforeTheFinalization`, which also rolls back while the entry exists.
