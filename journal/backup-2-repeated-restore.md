# backup-2: An interrupted restore of several indices could not be repeated

Found by the independent test of backup. The repeated request got "already exists" for the index that was complete.

**Cause.** Completion removed the only record of where an index came from.

**Fix.** A metadata entry lists the complete indices until the last one of that snapshot completes. Opening all indices together would need no entry, but one corrupt shard would then block the others.

**Before the finalization (maintenance-2).** The first fix wrote the entry only at feature level 2, and the independent test of maintenance got the same 400 on an
upgraded node at level 1. The condition was unnecessary, because 0.2.0 stores entries of any kind. A restore that a node of 0.2.0 runs still has the defect: it neither reads nor writes the entries.
If it finishes a restore, they stay until the next restore of that snapshot completes.

**Tests.** `RestoreIT.repeatedRestoreSkipsWhatIsComplete`, and `SnapshotUpgradeIT.repeatsAnInterruptedRestoreBeforeTheFinalization`, which also rolls back while the entry exists.
