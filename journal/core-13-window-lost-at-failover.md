# core-13: A failover forgets the window of an interrupted catch-up

**Found by** the independent test of the core, as the remainder of replication-11.

**Cause.** The new window existed only in the memory of the primary that had served the catch-up.

**Fix.** When a catch-up that made progress ends without an admission, the primary names the node in a compare-and-set, and the controller restarts the copy's
`outOfSyncSinceMillis`. This needs feature level 2.

That missed a primary that fails together with the copy. So each new term also restarts the window of every copy that is out of sync, at the time at which its node was last live.
A node that stayed away gains nothing, and one that crashes in a loop gains one window per failover, as it did before.

**Rejected.** Restarting the window whenever the node returns lets a node that crashes in a loop retain history for ever. Publishing the start of every catch-up
doubles the controllers' work in a rack restart.

**Cost.** One metadata change per interrupted catch-up.

**Test.** `RetentionScenarioTest#windowOfAnInterruptedCatchUpSurvivesAFailover`, `#windowOfACatchUpSurvivesTheFailureOfBothCopies`,
`#failoverDoesNotRestartTheWindowOfACopyThatStayedAway`.
