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

## A delayed `Reconcile` made a corrupt merge target give up its files

**Symptom.** Seed 320468395, of a later sweep of 1,000,000, failed with the same message. The checker was right again.

**Cause.** A corrupt copy gives up its files when a primary opens a *new* session that calls it no candidate. A copy joined
session 2, was admitted, became the merge target and then failed as corrupt. `OpenCopy.getSessionId` returned 0 for the merge
role, so a `Reconcile` of session 2 that had been delayed for 1.1 s counted as new. The copy was in sync, and the only other
in-sync copy was corrupt too. It detached its files, which a salvage might have needed.

**Fix.** `OpenCopy` keeps the highest session id of a term across role changes. No message, disk operation or random draw
is added. `DelayedReconcileScenarioTest` is the directed test.
