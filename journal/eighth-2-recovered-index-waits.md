# eighth-2: a recovered index waits for the outage of another

**Found by** the independent test of the second design of the held bulks' memory ([fifth-1](fifth-1-deadlock-of-large-bulks.md)). It is open, and no fix was attempted. The cause is from reading.

**Symptom.** Bulks for a red index fill the share. Two other indices recover, each with a waiting bulk, and the first of those has one line for the red index. All held clients of the second index then wait until the red one recovers.

**Cause.** The node has one `recoveringClaim`, which a bulk keeps while it is stalled. `requestsThatWaitedForAnOutageKeepTheirHoldAtItsEnd` asserts that wait as correct.
