# 396 A failed creation marked every copy of a node as corrupt

**Symptom.** Seeds 310007078, 310228238, 310388053 and 310844760 failed with "P1: the files of an in-sync or eligible copy
were deleted". In each, a write, sync or rename of the log had failed, and the next start reported "the write-ahead log ends
at position=X, but position=Y was durable" although nothing had damaged the disk. The checker was right.

**Cause.** Since 0648721, `NodeStorage.createCopy` lists the shard for the control file before it writes the manifest. It
listed the *appended* position. If the log failed, or the node crashed, before that position was synced, a trim could still
store it. Recovery takes each listed position as durable, so it found the log too short and marked every copy of the node as
corrupt. A copy that was the last in-sync one would have needed a salvage. Release 0.1.0 does not have this fault.

**Fix.** The creation lists the durable position. That is at or above the position of every earlier manifest and the first
position of the log, and the manifest's own position replaces it afterwards as before. No disk operation is added, so other
seeds keep their random streams. `FailedCreationTest` reproduces the fault without the simulator.

Seeds 310194620 and 310691943, from the same sweep, also pass with the fix. The lazy checkpoints, the other suspect, were
not involved.
