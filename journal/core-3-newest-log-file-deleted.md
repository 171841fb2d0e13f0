# core-3: A deleted newest log file goes undetected

**Found by** the independent test of the core. After the newest `*.wal` file was deleted and the machine rebooted, the copies passed
as complete without their last acknowledged writes.

**Cause.** Only a later file, a manifest or the controllers' last position proved that a log file had existed. The newest file has no
later one, and the other two lag.

**Fix.** An empty file, `wal/durable-<salt>-<position>`, is renamed after the first fsync of each log file and before its acknowledgment, and
again after each recovery. A log that ends before that position is corrupt. This also detects a newest file that was emptied, and
`salvage` reports both.

**Rejected.** Naming the newest file in `control` needs free space at each new file, and a lock that a trim holds during I/O. A marker for
the file's existence, written at its creation, makes the harmless loss of an empty file after a shutdown count as corruption.

**Cost.** One rename and one directory fsync per log file. Release 0.2.0 ignores the marker, and an outdated marker of the same log (storage-3) is still a true lower
bound, so it needs no feature level.

**Test.** `FailedCopyTest#lossOfNewestLogFileMarksCopyAsCorrupt`, `#detectsLossOfLogFileWhoseOnlyFrameWasRecovered`,
`CopySalvageTest#missingNewestLogFileIsReported`.
