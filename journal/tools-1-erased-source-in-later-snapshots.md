# tools-1: Snapshots after an erasure still held the source

Found by the independent test of the operator's tools. A snapshot between the delete and the force merge held the source, and
every later snapshot reused its files.

**Cause.** Reuse required only that the copy still had the last operation of the earlier snapshot.

**Fix.** Files are not reused if they hold a delete that the copy's compaction has dropped.

**Cost.** One full copy of a shard after each compaction that drops a delete. A shard that has compacted is read even with
`verify_reused_files: false`.

**Test.** `RestoreIT.snapshotAfterAnErasureSharesNoFileThatHoldsTheSource`.
