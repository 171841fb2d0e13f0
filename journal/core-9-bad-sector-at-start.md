# core-9: One unreadable sector prevents every start

**Found by** the independent test of the core, in a log file, `wal/control`, `raft/log` and three small files. A flipped byte at the same offset did no harm.

**Cause.** Only a failed checksum counted as damage.

**Fix.** `BadSectors` reads these files. After an error it reads sector by sector, and replaces each unreadable one with bytes that fail any checksum, so
every reader handles it as it handles a flipped byte. It does so only while the disk syncs and reads a new file. A detached volume therefore marks
nothing as corrupt, and ends the start with the name of the file.

**Cost.** A sector of the log that is unreadable only for one start still marks its unflushed copies as corrupt.

**Test.** `FailedCopyTest#badSectorInTheLogCountsAsCorruption`, `#diskThatFailsEveryReadMarksNoCopyAsCorrupt`.
