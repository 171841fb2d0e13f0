# scale-2: A drain during a restart dropped healthy copies of other nodes

**Found by** the independent test of rack restarts.

**Cause.** While one copy is absent, the source of a move is kept, so a drain moves it a second time. Nothing marked the second target as
the surplus one. The fix of controller-16 let the reproduction pass once, but not the unit test.

**Fix.** The target of an extra copy is extra too.

**Rejected.** Waiting for the absent node saves the second copy, but delays the drain by up to the retention period.

**Test.** `ControllerStateMachineTest.drainDuringARestartKeepsTheCopiesOfOtherNodes`.
