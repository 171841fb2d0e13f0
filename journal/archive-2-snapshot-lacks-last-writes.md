# archive-2: `wait_for_snapshot` deleted an index whose latest writes were in no snapshot

The independent test of the archive found it. After a snapshot, more writes, and then a rollover or the attachment of a policy, the index was deleted and its snapshot restored 500 of 1,000 documents.

**Cause.** The start time of the snapshot was compared with an age that the current settings gave. Times say nothing about writes.

**Fix.** The history id and last sequence number of each shard must equal those in the snapshot. If they do, the policy blocks writes, reads them again from settled primaries, and deletes.
That read is inside the catalog transaction, which conflicts with any later change of a setting or a primary, so a block that is lifted and set again cannot hide a write. At feature level 4 the block is the internal
setting `index.archive.expiry_fence`, which is lifted if the check fails. Level 3 has only `index.blocks.write`, which stays until a later snapshot permits the deletion.

Rejected: recording when the index entered the phase still misses later writes. Blocking from the start of the phase would give 403, which shippers discard, until the next nightly snapshot.

**Cost.** One more transaction and two requests to the primaries per deletion. An index that is written after every snapshot is never deleted, and a failover after the snapshot waits for the next one.

**Test.** `ExpiryPlannerTest.writeAfterTheSnapshotWaitsForTheNext` and the three tests after it; `SnapshotPolicyIT.deletesAnIndexOnlyOnceASnapshotHasItsLastWrite`.
