# replication-6: File copies fill a disk permanently

**Found by** the independent test of replication. A node whose disk was 57% full never rejoined.

**Cause.** The stale and the received files both stayed at the flood stage.

**Fix.** A file copy that reaches the flood stage gives up the stale copy, and starts again.

**Cost and limits.** The node is at the flood stage briefly, and receives files twice.

**Test.** `RetentionScenarioTest#fileCopyThatReachesTheFloodStageReleasesTheStaleFiles`.
