# fourteenth-1: a paused upload stopped the held bulks of its index

**Found by** the independent test of the last corrections. Ten bulks of 4.8 MiB got no answer until it ended. The fix of [twelfth-1](twelfth-1-slow-uploads-of-one-index.md) caused it.

**Cause.** Beyond its half, a tenant got the turn only for its last holder, even if other bodies were complete.

**Fix.** That rule holds only among uploads. Those can still wait for a paused one until `http.transfer_timeout` ends it.

**Test.** `WaitingShareTest.aPausedUploadDoesNotStopTheReceivedRequestsOfItsTenant`, written with the fix, and the finder's script. No further independent test has tried it.
