# leads-16: An absent copy was dropped within its retention period

**Found by** the independent follow-up of leads. After `delayed_timeout` a spare node took its place.

**Cause.** One timeout started the rebuild and ended the assignment.

**Fix.** The rebuilt copy is an extra one, and the absent copy keeps its assignment for the retention period.

**Cost.** History is kept, and no copy moves for balance, until then or until the node is removed.

**Clocks.** A clock that was ahead by the whole period, or a cluster that was off for that long, still ended it. While a timeout runs, the
leader now commits an entry every 3 minutes, and a gap between entries counts for at most 6. A node that opens a copy bounds its own clock by
the controller's time of its registration. Restarting every absence at each election was rejected, because retention would be unbounded.

**Test.** `ControllerStateMachineTest.absentCopyKeepsItsAssignmentForTheRetentionPeriod` and `jumpOfTheClockDoesNotShortenTheRetentionPeriod`,
`RetentionScenarioTest.clockThatIsAheadWhenACopyOpensDoesNotEndTheWindow`.
