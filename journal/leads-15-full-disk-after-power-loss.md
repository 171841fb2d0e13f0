# leads-15: After a power loss, one full disk keeps shards with two intact copies red

**Found by** the independent test of the leads.

**Cause.** Without evidence, a promotion compares all candidates. A copy whose disk had failed reported no content, so the comparison waited.

**Fix.** A failed copy reports what it holds in memory, which includes everything that it acknowledged, and serves its tail to a merge. The
controller promotes a copy that covers it. A failed copy without content, as on 0.2.0 or with unreadable files, is still awaited.

**Rejected.** Counting the failed copy as lost promotes an old image although the only current disk is merely full.

**Cost.** None. The message is unchanged.

**Test.** `EvidenceScenarioTest#rebootedCopiesDoNotWaitForTheRepairOfAFailedDisk`, `#recentImageWaitsForACopyWhoseDiskFailed`,
`PromotionTest#copyThatFailedWithUnknownContentIsAwaited`.
