# simulator-2: A Raft follower never catches up

**Found by** a sweep of the simulator: seeds 520036328, 520132432 and 520138750, the only failures among 150,000. A controller stayed at entry 37 of 61.

**Cause.** A new leader doubles its steps back after each refusal. One step passed both the follower's last entry and the leader's snapshot, so the leader
offered that snapshot. MicroRaft does not answer the offer of a snapshot below its commit index, and the leader repeated it until its next snapshot.

**Fix.** No step passes the snapshot before the follower has refused the entry after it.

**Cost.** At most one more round trip.

**Test.** `RaftGroupTest#newLeaderCatchesUpAFollowerThatHasPassedTheSnapshot`. All three seeds pass with the fix on the build that showed them.
