# known-9: Nothing checked that a repository shares its file locks

Found by reading. On a mount with local locks, a deletion through one node could remove the files of a running snapshot of
another.

**Cause.** Exclusion rests on a file lock, which each node took for granted.

**Fix.** The node that gives a repository its identity holds the lock, and every running data node must fail to take it.

**After a remount.** The check is repeated before each deletion of files. Repeating it unchanged was a wrong guess: while a snapshot runs, its coordinator holds the real lock, so every
peer fails to take it and the check passes. A peer now also refuses if it holds the lock itself. Only that refusal stops a deletion, so a node without the mount does not.

**Limits.** The nodes of another cluster are not asked.

**Test.** `RepositoryLockIT.refusesAMountWhoseLocksAreLocal` and `deletionThroughARemountWithLocalLocksKeepsTheFilesOfARunningSnapshot`, with strace in place of such a mount. No real NFS mount was tested.
