# membership-7: `auto_expand_replicas: 0-all` blocked a drain

**Found by** an independent test, as a drain that did not end.

**Cause.** The draining node still counted for a replica, which no other node could take.

**Fix.** Draining nodes do not count, unless all are draining.

**Test.** `ReplicaExpansionTest`.
