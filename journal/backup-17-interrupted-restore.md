# backup-17: An interrupted restore stayed blocked under green health

After a kill of its coordinator, nothing showed that a restore had stopped. Default snapshots and searches of the whole data stream got 503 until a user repeated it.

**Fix.** The transactions that create the indices also store the request. Its coordinator resumes it after a restart or a 503, and the lowest live data node does while that is absent.
Health is yellow meanwhile. A snapshot of a pattern omits the index and names it, and a search that allows partial results counts its shards as failed.

**Rejected.** Storing the target names can exceed a transaction, so the entry has positions in the snapshot and the rename pattern. Replaying the whole request would recreate an index that
a user deleted to abandon the restore, so indices are created only until the entry says that all exist. Waiting for feature level 3 is needless: release 0.3.0 stores the entry and ignores it.

**Wrong guess.** Status 503 was taken to mean that a repetition can help. `ReadRouter` also gives it for a corrupt snapshot file, so that restore was repeated without end. It now gets 500.
`wait_for_active_shards=all` waited for green, and now counts the copies.

**Cost.** A request that is repeated after the restore has completed by itself gets 400, "already exists".

**Tests.** `SnapshotFaultIT.anotherNodeResumesAnInterruptedRestore` and `RestoreIT.patternsOmitAndNameAnIncompleteIndex`.

**Conflict.** Two reproductions of earlier bugs, `repeated-restore-refused` and `repeated-restore-reapplies-aliases`, wait for green and then require the 503 of an incomplete index.
That state was this bug, so their setup now ends with an error. They have to accept yellow.
