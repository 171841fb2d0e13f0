# resign-3: A disk that passes the low watermark without a quorum can lose a shard's last files

**Found by** the independent check of the fix of rebuild-1. **Not fixed.** Release 0.2.0 has it too. All controllers and the shard's assigned copies failed, and the disk with its detached copy grew past the
low watermark. That copy was deleted 4 s after the quorum returned, 2 s before the shard became red.

**Cause.** The disk state comes from the metadata, so the copy is not due during the outage, and the delay of rebuild-1 does not apply. The new leader publishes the disk state before it detects the dead nodes.

**Untried.** Delaying every deletion for space would also hold up a file copy at the flood stage. The leader could instead publish no disk state until it has heard from each node or declared it absent.

**Test.** `DetachedCopyScenarioTest#diskThatFilledDuringAnOutageKeepsItsFilesUntilFailuresAreDetected` is expected to fail. Its nodes fail after the quorum returns, so a fix in the leader needs a test on Raft instead.
