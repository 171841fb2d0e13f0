# One hung read blocked the deletions of a snapshot policy that had moved

**Found** by the independent test of the last fixes. After a read of a snapshot hung, `wait_for_snapshot` deleted nothing, although the policy had a new snapshot in a working repository. No release has this bug.

**Cause.** `RepositoryChecks` ran one read per policy name, and a read can last 24 h.

**Fix.** A check also names what it reads: the repository, its location and the snapshot. A check of another source starts at once, and only the latest one records its failure. The checks of archives use the location in the same way.

**Cost.** One waiting virtual thread for each source that hangs.

**Test.** `RepositoryOutageIT.deletesAfterASnapshotPolicyLeavesAHungRepository`.
