# operator-4: With one failed disk, a drain never ended

**Found by** the independent test of the operator tools. A new index stayed red too.

**Cause.** That of history-7. The rebalancer also moved no copy of a shard with one that seemed to be catching up.

**Fix.** That of history-7. A copy that cannot catch up, because of a failed or full disk or impaired links, no longer blocks the moves of
its shard.

**Test.** `ControllerStateMachineTest.drainEndsAndNewIndexStartsBesideAFailedDisk`.
