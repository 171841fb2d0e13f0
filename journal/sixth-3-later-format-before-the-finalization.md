# sixth-3: an upgraded node wrote a batch format of level 4 before the finalization

**Found by** the independent test of [estimates-1](estimates-1-estimated-timestamp-changes.md), whose fix caused it. No release had it.

**Symptom.** After a node of 0.4.0 restored a snapshot of level 4, the replicas on 0.4.0 refused the batches of an upgraded primary. A rollback left sole copies corrupt.

**Cause.** The index's setting for estimates counted as proof of level 4, but 0.4.0 copies a key that it does not know.

**Fix.** An inherited write time also needs the cluster's level.

**Second fix.** The upgraded copies still estimated, and the others did not, which their segments would keep after the upgrade. An estimate now needs the level too, and the finalization first removes the key from such indices.

A node of 0.4.0 cannot read an archive with an inherited write time, so its searches got 503. An archive of level 4 now keeps the key, and upgraded nodes choose upgraded nodes to serve it.
Restoring and archiving it again was rejected: nothing records which archives have such a batch, and a mount of any other would then need a writable repository.

**Cost.** During an upgrade, the upgraded nodes serve all of their own searches of such an archive.

**Open.** A search that a node of 0.4.0 coordinates can still get 503, because that node chooses who serves it.

**Tests.** In `LaterFormatRestoreIT`, `restoreThroughAnEarlierNodeWritesNoLaterFormat` and `searchesRestoredAndMountedIndicesWithEstimates` failed without their fixes.
