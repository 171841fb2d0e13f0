# partition-2: `drain` gave up on an index with `auto_expand_replicas: 0-all`

**Found by** the independent test of partitions and disks, which also reproduced drain-1. The command reported that no node could take the copies, but the drain then completed.

**Cause.** `copies_without_target` used the stored replica count, which only the next lifecycle check lowers.

**Fix.** It uses the count that this check will set.

**Test.** `ExpandedDrainIT`.
