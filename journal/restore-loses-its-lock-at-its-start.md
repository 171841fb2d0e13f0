# A restore from S3 stayed incomplete, and its snapshot was gone

**Found** while [an earlier race](deletion-during-start-of-restore.md) was fixed, and listed as a known issue.

**Cause.** Until its indices and its pin existed, only its lock protected a restore, and that expires during a pause of 20 s.

**Fix.** In S3, the restore commits its entry, writes its pin, reads the description again, and only then creates indices. A deletion marks the description and then looks for pins and such entries, so one sees the other.
Another node that adopts an entry without indices deletes its pin, so the first index is created only if that has not happened. The restore therefore completes, or fails without an index.

**Not fixable.** With read-only credentials, a restore changes nothing that another cluster can read. To the deleting cluster, the bucket is the same with and without it, so the deletion cannot wait for it.
Below feature level 4 there are no pins, so only deletions of the same cluster are excluded during such a pause.

**Cost.** One more transaction and read of the description per restore from S3.

**Test.** `S3RepositoryIT.restoreThatLosesItsLockAtItsStartCompletesOrCreatesNoIndex`, and `RestoreEntryTest` for the adoption.
