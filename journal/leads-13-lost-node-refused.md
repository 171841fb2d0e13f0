# leads-13: One last copy kept every shard of a lost node waiting

**Found by** the independent follow-up of leads. After a power loss, `DELETE /_cluster/nodes/NAME` got 400 for an index without
replicas, so shards with two intact copies stayed red.

**Cause.** `ShardController.unassignLostNode` was all or nothing.

**Fix.** It releases each shard that can do without the node, and keeps the other copies and the registration, so that the node
can still bring them back. The answer says so. Without a quorum the call gets 503 instead of 404.

**Not changed.** After a power loss, shards and controllers still wait for an absent member until an operator acts. Two rebooted
disks cannot show that they are not old images, and a timer is no evidence.

**Test.** `PromotionTest.lostNodeReleasesAWaitingShardAlthoughItHoldsTheLastCopyOfAnother`.
