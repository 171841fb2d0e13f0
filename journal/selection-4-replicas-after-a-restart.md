# selection-4: An index that was created through a joined node during a restart was red

Found by the independent test of the fix of [audit-8](audit-8-replicas-through-a-joined-node.md).

**Cause.** The restarted node committed before the metadata showed it as reachable. It was not asked, and counted as configured.

**Fix.** It is always asked, and the request gets 503 without an answer.

**Test.** `SingleNodeTest.newIndicesHaveNoReplicasAfterANodeWithoutTheDataRoleHasJoined`.
