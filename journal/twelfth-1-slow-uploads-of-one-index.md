# twelfth-1, twelfth-4: slow uploads to one index took all memory of held bulks

**Found by** the independent test of the corrections of [eighth-1](eighth-1-deadlock-after-an-outage.md). Thirty of them reached 1.5 times the limit, and an outage of that index then stopped the large held bulks of all others. The fix of [ninth-3](ninth-3-slow-upload-keeps-the-turn.md) caused it.

**Cause.** Each expiry of the turn let another upload of the same tenant past its half.

**Fix.** Beyond its half, a tenant gets the turn only for its last holder, until that one ends or stops. Slow uploads to many indices can still reach the bound.

**Test.** `WaitingShareTest.slowUploadsOfOneTenantDoNotAllPassItsHalf`, which failed before.
