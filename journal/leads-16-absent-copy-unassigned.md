# leads-16: An absent copy was dropped within its retention period

**Found by** the independent follow-up of leads. After `delayed_timeout` a spare node took its place.

**Cause.** One timeout started the rebuild and ended the assignment.

**Fix.** The rebuilt copy is an extra one, and the absent copy keeps its assignment for the retention period.

**Cost.** History is kept, and no copy moves for balance, until then or until the node is removed.

**Open.** A clock that is ahead by the whole period, or a cluster that is off for that long, still ends it.

**Test.** `ControllerStateMachineTest.absentCopyKeepsItsAssignmentForTheRetentionPeriod`.
