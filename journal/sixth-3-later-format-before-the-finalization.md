# sixth-3: an upgraded node wrote a batch format of level 4 before the finalization

**Found by** the independent test of [estimates-1](estimates-1-estimated-timestamp-changes.md), whose fix caused it. No release had it.

**Symptom.** After a node of 0.4.0 restored a snapshot of level 4, the replicas on 0.4.0 refused the batches of an upgraded primary. A rollback left sole copies corrupt.

**Cause.** The index's setting for estimates counted as proof of level 4, but 0.4.0 copies a key that it does not know.

**Fix.** An inherited write time also needs the cluster's level.

**Open.** The upgraded copies of such an index still estimate, and the others do not, so they can disagree on a time range until the upgrade ends. A mount of an archive with the new format gets 503 beside 0.4.0.

**Test.** `LaterFormatRestoreIT#restoreThroughAnEarlierNodeWritesNoLaterFormat` failed without the fix.
