# membership-2: A node without the data role gave a single node's new indices replicas

**Found by** a review of earlier fixes, and shown by the test below. Such indices refuse writes, since one data node cannot hold two copies.

**Cause.** The fix of tools-2 counted all nodes.

**Fix.** It counts data nodes.

**Test.** `SingleNodeTest.newIndicesHaveNoReplicasAfterANodeWithoutTheDataRoleHasJoined`.
