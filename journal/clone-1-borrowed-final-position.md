# clone-1: A clone reported a running node's log position as final

**Found by** the independent check of the recovery fixes, as a suspicion. Unit tests showed that a second process read the record of a running one, and
a copy of it. With a final position, an old copy of the directory is promoted without the other candidates.

**Cause.** A record in `path.runtime` counted as final because its reader held the lock of the data directory. A clone has its own lock. It finds the
record if `path.runtime` was copied within one boot, or if two containers mount the same one.

**Fix.** The writer holds a lock in `path.runtime`, without which the record is not read. The boot marker also names the inode of a file in the
directory, so a start deletes the records of a copy, including the Raft position and the witness.

**Rejected.** The controllers could revoke the final position at a later heartbeat. But the last heartbeat of a process can exceed its record, and a
node that is cut off sends none.

**Limit.** Files that are overwritten in place keep their inodes, as do those of a machine that is restored with its memory (known-2). A process of 0.2.0 holds no lock.

**Cost.** Two empty files. A `path.runtime` that is moved to another file system counts as a reboot.

**Test.** `LogPositionRecordTest.positionOfARunningProcessIsNotFinal`, `RuntimeFileTest.recordInACopyOfTheDirectoryIsDeleted`.
