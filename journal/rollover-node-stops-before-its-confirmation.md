# Late lines expired early if the node of a rollover stopped

**Found** while [suspects-1](suspects-1-stale-node-writes-to-expiring-index.md) was fixed, and listed as a known issue.

**Cause.** The switch recorded a confirmed date, and only a thread of that node took it back if a primary turned out to be cut off.

**Fix.** The switch records the date as unconfirmed. A second transaction starts the age once every primary has the switch. Any lifecycle check repeats that step, which now also asks the primaries, because the controllers notice an absence only after seconds.

**Rejected.** Suspending the age whenever a shard is isolated: every later outage would restart it.

**Cost.** A third transaction per rollover, which those of different streams share. The response waits up to 1 s for it. Not measured at scale.

With 2,000 streams, rollovers ran at 278 a second against 385 in 0.4.0, in three alternating runs of all changes together. That is close to the ratio of two transactions to three.
The third cannot join the switch, because it records that the primaries have applied the switch.

**Test.** `ExpiryPlannerTest.ageStartsOnceIsolatedPrimariesKnowOfTheRollover` and `ExpirySimulationTest`, in whose model the node now stops after the switch; `CatalogTest.startsTheAgeOfAnIndexWithItsRollover`.
