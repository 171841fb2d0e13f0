# flow-6: A restart within the process did not wait for an index that was being opened

The independent test of the runtime found it by reading; it was not reproduced on a running node. An opening of the closed node
could delete files of the restarted node's search index.

**Cause.** The locks of index directories belonged to one `IndexingPool`, whose `close` does not wait for running tasks.

**Fix.** The locks belong to the process.

**Test.** `IndexingPoolTest.directoryLockOutlivesARestartWithinTheProcess`.
