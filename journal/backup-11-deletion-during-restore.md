# backup-11: A snapshot was deleted during its restore

Found by the independent test of backup. Both requests returned 200, and the index stayed at 503.

**Cause.** A deletion looked only at its own cluster's metadata, and read that before it took the lock.

**Fix.** A restore holds a shared lock on `snapshots/NAME.lock`, and a deletion takes it exclusively before it reads the metadata.

**Rejected.** A lock on the description ends whenever a listing in the same process closes that file. A marker file would block
deletions for good once the restoring cluster is gone, and cannot be written to a read-only mount. So an interrupted restore
protects its snapshot only from its own cluster, and a snapshot of an earlier release on a read-only mount has no lock file.

**Test.** `RepositoryLockIT.snapshotIsNotDeletedDuringItsRestoreInAnotherCluster`.
