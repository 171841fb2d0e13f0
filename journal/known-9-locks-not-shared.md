# known-9: Nothing checked that a repository shares its file locks

Found by reading. On a mount with local locks, a deletion through one node could remove the files of a running snapshot of
another.

**Cause.** Exclusion rests on a file lock, which each node took for granted.

**Fix.** The node that gives a repository its identity holds the lock, and every running data node must fail to take it.

**Limits.** A later remount, and the nodes of another cluster, are not checked.

**Test.** `RepositoryLockIT.refusesAMountWhoseLocksAreLocal`, with strace in place of such a mount. No real NFS mount was tested.
