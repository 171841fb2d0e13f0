# history-4: One broken link stops a shard at its minimum, under green or yellow health

**Found by** the independent check of recorded histories. The last two copies exchanged the primary role every 2 s, and no extra copy was built.

**Cause.** A silent or stalled copy was never removed below `index.min_in_sync_copies`, so the metadata never showed the outage. Each
resignation also restarted every timer.

**Fix.** A copy without progress for 10 s, the timeout of a write, is removed even below the minimum, and becomes eligible. Health turns red,
reads continue, and the allocator builds an extra copy. A primary does not resign to a single replica that has never answered in its term. One that
has reached none of several leaves the in-sync set when it resigns, so every chain of resignations ends.

**Rejected.** Leaving the set at the first resignation turns each 2 s stall under overload into a red shard. A limit of one resignation per
node ends with the first primary, which is the wrong one if it is cut off from every node.

**Cost.** Health is wrong for the first 12 s of such a fault. While the removed copy is eligible, reads need a quorum.

**Test.** `LastingFaultScenarioTest#brokenLinkBetweenTheLastTwoCopiesBecomesVisibleInTheMetadata`, `#blockedDisk*`, `#primariesThatReachNoOtherCopyStopResigning`.
