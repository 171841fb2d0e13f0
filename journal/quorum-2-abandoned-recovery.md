# quorum-2: An abandoned `recover-metadata` ran at a later change of the leader

**Found by** the independent check of the last fixes, as a regression of recovery-3. The controllers were killed after the command, and restarted on their original disks.
Later a shard turned red and took file copies.

**Cause.** The survivor kept `metadata-loss.pending` until it led.

**Fix.** A controller discards the accepted loss of an earlier process once any leader confirms a read. A leader that holds an uncommitted one confirms none.

**Limit.** If the survivor is the first leader, it still completes the recovery that the operator accepted.

**Test.** `ControllerClusterTest.acceptedLossIsDiscardedOnceALeaderServesWithoutIt`.
