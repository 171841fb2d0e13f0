# quorum-1: An erasure was confirmed although a former copy kept the source

**Found by** the independent check of the fix of shard-1.

**How it showed.** A node could not delete a copy with a damaged inode, and the copy was rebuilt elsewhere. Each step of the erase procedure then passed,
while the source stayed in that directory.

**Cause.** `_forcemerge` checked the node's assigned copies and its log, but not files whose release kept failing.

**Fix.** Such a node counts in `_shards.failed` until the files are gone.

**Rejected.** Counting a release that is still running would fail a force merge beside any deletion of another index.

**Cost.** None.

**Test.** `FailedCopyTest#erasureFailsUntilAReleasedCopyIsGone`.
