# archive-7: An archive had state SUCCESS and no blobs

Found by the independent test of the archive. The coordinator was paused before it wrote the description. Another node deleted the blobs of its attempt, and it then resumed.

**Cause.** The release of an attempt left nothing that refused the description.

**Fix.** An attempt writes an `IN_PROGRESS` mark after its uploads, confirms that the metadata still has it, and succeeds only by replacing that mark. A release replaces the mark before it deletes a blob: by a conditional write in S3, and under the file lock in a directory. A mount also checks the size of each blob.

Deleting the mark was the first design. MinIO accepts `If-Match` for an absent object, so in S3 a replaced mark stays, as a [tombstone](archive-5-paused-deletion.md) or below level 4 as a failed snapshot. A mark at the start of the attempt was rejected: it would leave one after every crash, and a listing by release 0.4.0 would fail it.

**Cost.** One more write and one more confirmation of the metadata per archive. A coordinator of release 0.4.0 is not fenced.

**Test.** `StoreFaultTest.abandonedAttemptCompletesOnlyWithItsBlobs`, at levels 3 and 4.
