# flow-5: Salvage exported the operations of a replaced copy

A lead of the independent tests, shown by a unit test only. If a copy's manifest was unreadable, salvage also wrote the logged
operations of an earlier copy of the shard, which can belong to a discarded history.

**Cause.** Only the manifest's log position excluded them.

**Fix.** A creation or file copy logs one base record to allocate its position, and a second that names it. At the second, salvage
discards the records that it has collected.

**Rejected.** Discarding at any base record: each restart logs one, and without the manifest the earlier records are the only
source of its tail. Discarding at the first of the pair: the file copy may still fail.

**Test.** `CopySalvageTest.lostManifestDoesNotReviveTheLogRecordsOfAnEarlierCopy`.
