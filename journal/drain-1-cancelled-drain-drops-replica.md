# drain-1: A cancelled drain left an index with fewer replicas

**Found by** the independent check of the last fixes, as a suspected regression of membership-7. With three replicas and `auto_expand_replicas: 0-1`,
a test drained one of four nodes and cancelled that. Two replicas remained.

**Cause.** The drain lowered the count, and the setting raises it only within its range.

**Fix.** Draining nodes still count for an index above its range. Its copies then show in `copies_without_target`, like those of any index with a fixed count.

**Test.** `ReplicaExpansionTest.cancelledDrainLeavesTheReplicaCountUnchanged`.
