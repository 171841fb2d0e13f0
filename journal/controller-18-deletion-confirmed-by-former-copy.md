# controller-18: A copy that had left the in-sync set confirmed a deletion

Found by the independent test of the controllers and the catalog. The primary removed its replica during the 5 s check of a
deletion, and was then cut off. The deletion succeeded, and the primary went on acknowledging writes.

**Cause.** The in-sync sets were recorded before the check, and were no condition of the commit.

**Fix.** `DeleteIndex` carries the sum of the shards' `inSyncVersion`, and conflicts if that has changed. The field is
appended, so a leader of release 0.2.0 ignores it and behaves as before.

**Test.** `CatalogTest.refusesDeletionThatOnlyAFormerCopyConfirms`.
