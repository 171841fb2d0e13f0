# archive-8: A mount never resumed after an outage of the store

Found by the independent test of the archive. After 3 s of throttling, the index stayed at "is being restored".

**Cause.** The failed write of the pin had status 500, which ends a restore.

**Fix.** It has status 503, which keeps the entry of the restore.

**Cost.** None.

**Test.** `RepositoryLockIT.mountIsPinnedUntilItIsDeleted`.
