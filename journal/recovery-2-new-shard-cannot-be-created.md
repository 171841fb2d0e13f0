# recovery-2: A new shard stayed red if its only node could not create the files

**Found by** the independent check of the recovery fixes. Release 0.2.0 has it too.

**Cause.** The report of shard-1 needed a primary.

**Fix.** A copy is also reported before the first term. It stays assigned and marked, and the shard gets another copy after 5 s.

**Cost.** Every controller must run 0.3.0, because a leader of 0.2.0 would assign the same node again in a tight loop.

**Wrong guess.** The first fix waited for feature level 2, although it writes nothing that 0.2.0 cannot read.

**Test.** `ControllerStateMachineTest.newShardStartsAlthoughItsOnlyNodeFailedToCreateIt`, `UnfinalizedAllocationIT`.
