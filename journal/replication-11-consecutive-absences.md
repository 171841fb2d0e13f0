# replication-11: Two short absences end in a file copy

**Found by** the independent test of replication. Absences of 23 and 22 s exceeded a period of 40 s.

**Cause.** Only an admission ended an absence.

**Fix.** Progress of a catch-up starts a new retention window.

**Cost and limits.** Only the primary that served the catch-up knows of it, so a failover returned to the earlier window, until core-13.

**Test.** `RetentionScenarioTest#interruptedCatchUpStartsANewWindow`.
