# core-14: An absent replacement copy was dropped within its retention period

**Found by** the independent test of the core, as a variant of leads-16. The node that it replaced was dead, but not removed.

**Cause.** No extra copy was awaited, although this one stood in for the dead node's for up to 12 hours.

**Fix.** An extra copy is awaited like any other while the shard has too few started copies without it.
The reproduction still failed then, because either of the two extra copies could be the surplus one after its return. Now the later one is.

**Test.** `ControllerStateMachineTest.absentExtraCopyKeepsItsAssignmentUntilTheCopyThatItReplacesReturns`.
