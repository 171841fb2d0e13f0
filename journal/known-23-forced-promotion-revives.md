# known-23: A forced promotion revived a write that the lost history had rolled back

**Found by** the simulator (111, 211, 397).

**Cause.** A stale copy holds an operation above its checkpoint. Its bytes are the same whether the operation was acknowledged, or rolled back while the copy was away.
Only the lost copies knew which.

**Fix.** The controllers know too. Each compare-and-set of a primary carries the voided ranges of its history, and a forced promotion of a copy of that
history first voids them. These voids precede the new history id in the log, so no crash separates the two. It needs feature level 2.

**Wrong guess.** The fix was first called impossible, and then too costly: a commit in every failover. But the new primary already commits the removal of
the old one, and the ranges travel with it.

**What remains.** The record is dropped in a history conflict, where the voids may cover acknowledged writes, and after a loss of metadata. It holds the
last 64 ranges of one history. A rollback is also unknown if every copy is lost before that commit. The write was then never acknowledged or refused in the surviving history.

**Failed attempt.** A new primary with a stale copy waited for that commit before it served. In the expected-failure test, the shard then stopped for as long as it
reached no controller, although all its in-sync copies ran, and the simulator reported a frozen checkpoint. Serving without a quorum is promised, and a rollback
that is served then leaves no record outside the copies that are lost.

**Cost.** About 10 bytes of metadata per shard, and one more commit when a copy is out of sync after a handoff that removed none.

**Test.** `HistoryConflictScenarioTest#forcedPromotionRevivesNoRolledBackWrite`.

## Release 0.4.0: the commit comes first

The failed attempt is now the rule, because safety precedes serving without a quorum: a new primary with a stale copy stays in reconciliation until the controllers have its voids. The promotion
itself needed the quorum a round trip earlier, so only an outage that begins in between stalls the shard, as in leads-8. The simulator's liveness rules needed no change, since they apply after the controllers are repaired.
A failover can take one more commit, when the removal of the old primary was sent before the voids were durable.

**A second case,** found by reading. A record from an aborted term can cover slots that the next primary keeps or assigns, and that primary replaced it only if it had a stale copy. Once an in-sync copy
can be force-promoted (known-1), that dropped an acknowledged write above the copy's persisted checkpoint. Such a primary now also waits for its own record.

Where the record is gone, `promote-stale` lists the unstable ranges that it keeps.

**Test.** `HistoryConflictScenarioTest#rollbackIsNotStableUntilTheControllersHaveRecordedIt` and `#voidsThatAnAbortedTermRecordedDropNoAcknowledgedWrite`, each with a mutation.
