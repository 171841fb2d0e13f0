# deletion-1: A listing by 0.4.0 turned a completed archive into `FAILED`

Found by the independent test of the fixes of deletions. During a rolling upgrade, an archive's index was switched, but its description had no shards, so it could never be restored. No release has this bug.

**Cause.** The fix of archive-7 marks an archive as `IN_PROGRESS` without the repository's lock. A listing of 0.4.0 takes that for an abandoned snapshot and rewrites it, and in a directory that write could land after the `SUCCESS`.

**Fix.** The mark is stored as `FAILED` with a reserved reason, which 0.4.0 leaves alone and this release reads as `IN_PROGRESS`. Waiting for level 4 was rejected: another cluster on 0.4.0 can share the directory.

**Test.** `SnapshotFileTest`.
