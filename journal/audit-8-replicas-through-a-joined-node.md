# audit-8: An index that was created through a node without the data role got replicas on a single data node

Found by the independent test of earlier fixes. A controller-only node had joined an unconfigured node. A first write through it got 503 and left a red index.

**Cause.** After [membership-2](membership-2-node-without-data.md), the default still depended on the receiving node's `cluster.controllers`, which a joining node always has.

**Fix.** With one data node and one listed controller, a node asks that controller whether it is unconfigured. The answer is a trailing field of the version query.
Without it, as from release 0.2.0, the index gets replicas. Counting only the listed controllers would drop the replicas of a configured cluster whose data nodes are still starting.

**Cost.** One more round trip for each change of the catalog in such a cluster.

**Test.** `SingleNodeTest.newIndicesHaveNoReplicasAfterANodeWithoutTheDataRoleHasJoined`.
