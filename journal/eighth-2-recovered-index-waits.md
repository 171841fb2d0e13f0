# eighth-2: a recovered index waits for the outage of another

**Found by** the independent test of the second design of the held bulks' memory ([fifth-1](fifth-1-deadlock-of-large-bulks.md)).

**Symptom.** Bulks for a red index fill the share. Two other indices recover, each with a waiting bulk, and the first of those has one line for the red index. All held clients of the second index then wait until the red one recovers.

**Cause.** The node has one `recoveringClaim`, which a bulk keeps while it is stalled. A test asserted that wait as correct.

**Fix.** In the design of [eighth-1](eighth-1-deadlock-after-an-outage.md), a stalled bulk passes the turn on.

**Test.** `WaitingShareTest.aRecoveredTenantDoesNotWaitForAnotherOutage`, and the simulation there.
