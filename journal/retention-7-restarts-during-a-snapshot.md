# retention-7: Two orderly restarts failed a snapshot

Found by the independent test of retention. The task of a shard took 20 s, and its node was restarted twice, 11 s apart. Restores had the same fault.

**Cause.** A task got two retry periods of the read router, each counted from its start, so a long task had two attempts.

**Fix.** A task gets a further period for each node that becomes unavailable under it, which covers a rolling restart. Unlimited retries were rejected, because a task that crashes its node would never end.

**Test.** `SnapshotFaultIT.longTaskSurvivesARestartOfEachCopy`.
