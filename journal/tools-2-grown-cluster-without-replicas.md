# tools-2: Indices got no replicas after nodes had joined a single node

Found by the independent test of the operator's tools. A documented disk replacement then lost such an index.

**Cause.** The default came from the receiving node's empty `cluster.controllers` alone.

**Fix.** It also requires that the metadata of the plan has no other node.

**Test.** `CatalogTest.givesReplicasOnceNodesHaveJoinedAnUnconfiguredNode`.
