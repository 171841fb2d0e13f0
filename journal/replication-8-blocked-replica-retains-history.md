# replication-8: A blocked replica retains history without a limit

**Found by** the independent test of replication. The retention floor had not moved after 96 s, with a period of 2 s.

**Cause.** Every session that had reported held the floor. A first fix measured the stall per session, and failed because sessions restart.

**Fix.** A replay without progress counts as an absence, so its history is released.

**Cost and limits.** None. A blocked installation of a file copy still holds the floor.

**Test.** `RetentionScenarioTest#copyWithABlockedDiskRetainsHistoryOnlyForTheWindow`.
