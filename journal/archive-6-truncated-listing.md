# archive-6: One truncated listing deleted an archive that had to stay

Found by the independent test of the archive. A connection closed within the headers of a listing while a policy deleted a mount.

**Cause.** The S3 client takes such a response for an empty result, and an empty directory counted as an expired archive whose deletion had been interrupted.

**Fix.** An expiry is concluded only from the `expired` blob, or from a description that records a deletion. A listing page must say whether it is the last, and a read must have a body or the length 0. A well-formed listing can be short too, so each listing that protects data is made twice and merged: other snapshots, pins, locks and markers. The check for pins must also show the marker that the deletion has just written. A store that omits the same name twice in a row is not detected.

**Cost.** A few more listings per deletion.

**Test.** `StoreFaultTest.archiveStaysWhenAPolicyDeletesItsMount` and `deletionKeepsOtherSnapshotsAndALaterOneOfItsName`; `S3BlobStoreTest.truncatedResponseIsAnError`.
