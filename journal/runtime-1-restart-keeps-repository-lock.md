# runtime-1: A restart within the process kept the repository locked

Found by the independent test of the runtime. After a disk error, the coordinator restarted itself, and every later snapshot got
503.

**Cause.** The thread that held the lock waited for a future of the closed node, which never completes.

**Fix.** `SnapshotService.close` ends the wait of each thread that holds a lock. Only that thread writes the outcome, so abandoned
work cannot record a success.

**Test.** `RepositoryLockIT.restartWithinTheProcessReleasesTheLock`.
