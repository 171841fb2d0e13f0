# suspects-21: `wait_for_snapshot` stalled if a dedicated controller lacked the mount

Found by the test of earlier leads. The snapshot succeeded, but the index stayed, and `_ilm/explain` gave no reason.

**Cause.** The node with the lowest name read the repository, whatever its role, and only logged the failure. Registration checks only data nodes.

**Fix.** The lowest data node runs the deletions that need a snapshot, and [records a failure](archive-9-hung-store-stalls-rollovers.md). A data node of 0.4.0 does not know that rule, so it is passed over.

**Rejected.** Storing the positions of each snapshot in the metadata: they grow with the cluster, and do not show that the repository still has the snapshot.

**Cost.** A second node scans the indices at each check if the lowest is a dedicated controller.

**Test.** `RepositoryOutageIT.deletesAfterASnapshotThatOnlyDataNodesCanRead`.
