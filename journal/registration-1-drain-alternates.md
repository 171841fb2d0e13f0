# registration-1: A drain alternates between two targets that the primary cannot reach

The independent test of the fix of detector-3 found it. With broken links to the two emptiest nodes, the target changed every 10 s and the drain did not end. Release 0.2.0 stays on the first target.

**Cause,** by the code: `ImpairedLinks.findBlockingNodes` marks a peer only while it holds the relocation's copy, and the mark ends that relocation.

**Open.** No fix was tried. The likely one excludes the impaired peers of the shard's primary in `RebalanceScheduler.planRound`.

**Test,** expected to fail: `ControllerStateMachineTest.drainLeavesTwoTargetsThatThePrimaryCannotReach`.
