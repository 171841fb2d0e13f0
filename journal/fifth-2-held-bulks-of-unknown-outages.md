# fifth-2: Held bulks still stopped healthy indices

**Found by** the independent test of the fixes, as a regression against 0.4.0. Beside eight bulks that waited for a pipeline, eight that mixed healthy and red indices, or one of 26 MiB, a Java bulk of one line hung. In the first case other clients got 429.

**Cause.** Such bulks claimed three times their length, and above three quarters the share refused every tenant. Each round of a hold also reserved the reason of every deferred item again, until the budget was full.

**Fix.** The new share of [fifth-1](fifth-1-deadlock-of-large-bulks.md) never makes a writable tenant wait for another. Items that wait for the same pipeline share one failure, which is reserved once.
An index also counts as unwritable while its pipeline is missing, or while each shard has an in-sync copy on a silent node, so that its bulks stay unread.

**Cost.** Of the eight mixed bulks, two got item errors instead of a hold, until [eighth-1](eighth-1-deadlock-after-an-outage.md) replaced that design. A bulk still counts for its first index, so pure bulks of that index wait with the mixed ones while the share is full.

**Tests.** `HeldBulkMemoryIT.bulkThatWaitsForAPipelineKeepsItsMemoryConstant` and `WaitingShareTest`.
