# partition-1: A relocation whose target reached the flood stage never ended

**Found by** the independent test of partitions and disks. A drain moved a shard to a disk that was too small. The drain never ended, and the partial copy kept that node from taking writes.

**Cause.** A relocation ended if its target failed, was impaired or was absent, but not if it was full. A full target gets no catch-up either.

**Fix.** It ends then too, and the partial copy is dropped. That frees the disk, so the leader also excludes the node for that shard for 10 minutes.

**Limit.** Placement does not know a shard's size. If no node has room, the move is repeated at that interval, and after a change of the leader.

**Test.** `ControllerStateMachineTest.drainLeavesATargetThatItsCopyHasFilled`.
