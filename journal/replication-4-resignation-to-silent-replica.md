# replication-4: A primary resigned to a silent replica and stopped being a candidate

**Found by** the independent test of replication. Both replicas lost power, and the controller needed over 1.8 s to declare them
absent. The shard stayed red beside the intact former primary.

**Cause.** The primary took the silence for its own isolation, and left the in-sync set as it resigned.

**Fix.** It becomes eligible instead; see [leads-2](leads-2-handoff-to-dead-replica.md).

**Test.** `EligibleCopyScenarioTest.primaryThatResignsToASilentReplicaTakesOverAgain`.
