# limits-3: Ingest filled the disks past the flood stage, and then no index could be deleted

**Found by** the independent test of the limits. Three disks of 900 MB reached 0 bytes, the controllers could not append, and `DELETE` got 503.

**Cause.** The flood stage looked only at the bytes that were already on the disk, and only stopped writes. Unflushed batches, search segments and merges
then took more than the 3% that remained. The same gap failed copies with `ENOSPC` on disks of 8 GiB. With one threshold, each temporary file also moved a node into and out of the flood stage.

**Fix.** `DiskBudget` divides the free space.

- Unflushed operations count as written. On a small disk the default flood stage is `storage.wal.size`, at most 10%.
- Writes resume only at half as much again, at most 1 GiB more.
- A merge reserves its output above that level, or waits. Other segments may use three quarters of the flood stage, because searches there need them.
- `raft/reserve` holds space for the Raft log, since other programs can fill the disk too.
- A write creates no index while all data nodes are full, and new shards avoid full nodes.

**Rejected.** Deleting the whole reserve at the first error: any other writer could take it all, so it is truncated in doubling steps. Refusing every
index creation in the controller: a data stream must roll over before its last index can be deleted. Stopping all indexing at the flood stage: searches would hang there.

**Cost.** 4 MiB plus twice the Raft log on each controller, written without an fsync, and one `statvfs` per 256 KiB of a search file. Writes stop earlier on disks below 8.3 GiB.

**Not covered.** Compaction, which frees space, and the archive cache keep their own limits, so they can still put a node at the flood stage for a while.

**Tests.** `DiskBudgetTest`, `FileBudgetsTest`, `RaftDirectoryTest.fullDiskTakesAppendsAndReplacementsFromTheReserve`, `FloodStageIT.writeCreatesNoIndexWhileEveryDiskIsFull` and
`AllocationTest.newShardsAvoidTheFloodStageBeforeRackConflicts`. In the original case the disks now keep 67 to 74 MiB. With all three filled to 0 bytes by another program, the deletion got 200.
