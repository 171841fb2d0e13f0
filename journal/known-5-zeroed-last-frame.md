# known-5: A last frame that the disk has zeroed counts as torn

**Found by** the design of the Raft log (311) and of the write-ahead log (120).

**Cause.** Nothing outside the last Raft frame said that its fsync had returned, however long ago that was. After a reboot it was dropped silently.

**Fix.** After each fsync the controller renames an empty file, `raft/marker-durable-<sequenceNumber>`, without syncing the directory. A log that ends before that number
counts as replaced, so the controller catches up before it votes. The write-ahead log already had its end marker.

**What remains.** Both markers become durable only with the file system's next commit or writeback. If the power fails before that, and the disk also undoes the
synced frame, the bytes equal those of a power loss just before the fsync, after which the node must start. Only a second fsync before each acknowledgment
closes that, and a disk that undoes one can undo both.

**Rejected.** An empty frame as an end marker can reach the disk after the next frame, which would make a torn write look like corruption.

**Cost.** One rename per Raft fsync. Release 0.2.0 deletes the file.

**Test.** `RaftDirectoryTest#zeroedLastFrameIsCorruptionOnceItsSyncIsRecorded`. `#zeroedLastFrameCountsAsTornIfAPowerLossUndidTheRename` asserts the limit.
