# retention-2: A request through a symbolic link released the lock of a restore

Found by the independent test of retention. A cluster had one directory registered under two paths. During a restore through the first, a request through the second got 500. Another cluster could then delete the snapshot.

**Cause.** `SnapshotLocks` kept one descriptor per path. Closing the second descriptor released the POSIX lock of the whole process.

**Fix.** It keeps one per device and inode. The real path would not cover a second mount.

**Test.** `RepositoryLockIT.requestThroughASymbolicLinkKeepsTheLockOfARestore`.
