# known-37: Without a quorum, some shards stop serving

**Found by** earlier checks of the promises (321, 331). **Not fixed.** C1 covers only shards whose in-sync copies can all take part.

| Case | Why it must wait |
|---|---|
| One full disk | Its copy can be promoted as soon as a quorum returns, so no write may be acknowledged without it until its removal is committed. |
| Reads beside an eligible copy | The primary cannot tell a lost quorum from a partition behind which that copy has succeeded it. 321 has the stale read. |
| A search on a new field | Its type is decided once per index, by the controllers. A local guess would make results depend on the shard. |
| Readiness | A node cannot tell whether it alone is cut off, which is the case that a load balancer must avoid. |

leads-8, which stopped a shard whose in-sync copies were all reachable, was avoidable and is fixed.

**Test.** `KnownLimitScenarioTest#shardWithAnEligibleCopyRefusesReadsWithoutAQuorum` asserts the stated limit.
`EligibleCopyScenarioTest#cutOffPrimaryAnswersNoReadAfterAnEligibleCopyHasSucceededIt`, whose mutation serves the stale read.
