# storage-3: The marker of a lost log condemned its successor after a second upgrade

**Found by** a review of the fixes of core-3 and known-5, as a lead. Two unit tests confirmed it.

**Cause.** After a rollback, release 0.2.0 rebuilds a lost log from position 0, and leaves the marker, which it does not know. At the next upgrade the new log
ended before the old marker. Every copy of the node was then marked as corrupt, and an intact Raft log counted as replaced.

**Fix.** The marker of the write-ahead log names the log's salt, which a new log does not share. That of the Raft log begins with `marker-`, so 0.2.0 deletes it
whenever it writes the log.

**Cost.** An empty file can remain in `wal/`.

**Test.** `FailedCopyTest#markerOfAnEarlierLogIsIgnored`, `RaftDirectoryTest#logThatThePreviousReleaseRebuiltIsNotComparedWithTheLostOne`.
