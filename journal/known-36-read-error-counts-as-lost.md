# known-36: A corruption report and one old image stop a shard until an operator acts

**Found by** the simulator (398).

**Cause.** A copy with a read error reported its files as lost, although a restart can find them intact. That is the one real way in which files become usable
again after such a report. An old image then became the only candidate, and was promoted or declared to be in conflict.

**Fix.** Such a copy reports itself as failed, with its content, as in leads-15. An image that lacks any of it waits, and the node's own restart ends the wait.

**What remains.** If the only complete copy fails its checksums, or two stable histories contradict each other, every way to continue gives up acknowledged writes.
That choice stays with the operator.

**Cost.** None.

**Test.** `EvidenceScenarioTest#recentImageWaitsForACopyWithAReadError`. `#shardWhoseOnlyCompleteCopyIsCorruptWaitsForAnOperator` asserts the stated limit.
