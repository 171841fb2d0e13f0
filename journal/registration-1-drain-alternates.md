# registration-1: A drain alternated between two targets that the primary could not reach

The independent test of the fix of detector-3 found it. With broken links to the two emptiest nodes, the target changed every 10 s and the drain did not end. Release 0.2.0 stays on the first target.

**Cause.** `ImpairedLinks.findBlockingNodes` marks a peer only while it holds the relocation's copy, and the mark ends that relocation.

**Fix.** `RebalanceScheduler.planRound` moves no copy to a node that the shard's primary reports as impaired. Without an exception, that would stop every drain on a
network that is slow as a whole. So the exclusion ends with the marks, when half of the data nodes would need one.

**Tests.** `ControllerStateMachineTest.drainLeavesTwoTargetsThatThePrimaryCannotReach` and `drainContinuesOnAUniformlySlowNetwork`.
