# twelfth-2: bulks that started with a line for a read-only index deadlocked

**Found by** the independent test of the corrections of [eighth-1](eighth-1-deadlock-after-an-outage.md). Without any fault, 16 bulks stored none of their 39,152 lines for a healthy index. Release 0.4.0 answers them.

**Cause.** Bulks whose first index seems unwritable stop at half of the memory. That is only a hint: these would have ended with a 403 at once, so they waited for nothing but each other.

**Fix.** A named index with a write block no longer counts as an outage. For the other wrong hints, one blocked bulk proceeds while none is stalled, up to the limit.
Without that bound, the simulation found a foreseen outage that stopped healthy tenants. A bulk that needs more than the other half therefore still waits for the hint to end.

**Cost.** A foreseen outage can take the half and one more request, within the limit, so the simulation's bound grew by that. A second reader had asked that it also require progress above 1.5 times the limit if all outages are visible.
That had held for 2,000 seeds only by chance: seed 330 now reaches the open part of fifth-2 through interrupted uploads, and the requirement again covers only outages that precede the requests.

**Test.** `WaitingShareTest.blockedRequestsDoNotWaitOnlyForEachOther`, which failed before.
