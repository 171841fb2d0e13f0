# eleventh-2, eleventh-3: nodes were marked absent for a delay of the controller

**Found by** the independent test of the fix of [history-3](history-3-node-without-metadata.md), which caused both. The last nodes to catch up after a common delay lost their primaries; and with three dedicated controllers, all three data nodes became absent.

**Cause.** A stale majority hid the verdict without restarting the timeouts, and it counted nodes without the data role.

**Fix.** A stale majority of the data nodes restarts every timeout.

**Test.** `FailureDetectorTest.lastNodeToCatchUpAfterMostGetsItsWholeTimeout` and `dedicatedControllersDoNotOutvoteTheDataNodesThatAreBehind`, which failed before.
