# scale-1: A replacement went to the rack of a restarting copy

**Found by** the independent test of rack restarts. One of 60 shards had two copies in a rack.

**Cause.** Placement ignored absent copies.

**Fix.** They count at a tenth of the cost, so their rack is still better than that of a running copy.

**Test.** `AllocationTest.replacementAvoidsTheRackOfARestartingCopy`.
