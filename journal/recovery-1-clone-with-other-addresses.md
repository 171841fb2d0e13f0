# recovery-1: A clone that spelled the controllers' addresses differently was not detected

**Found by** the independent check of the recovery fixes. It registered during a pause of the original, and a write without replicas was lost.

**Cause.** The fix of leads-3 compared the leader's address, which depends on each process's settings. A detected clone also did not exit again after a restart.

**Fix.** It compares the leader's name and term, also for a directory that is already marked.

**Cost.** A copy of a whole running cluster is refused if both have since elected the same leader in the same term.

**Test.** `ControllerClusterTest.processOnACopyOfARunningNodeStopsAndItsDirectoryIsNotTrustedLater`.
