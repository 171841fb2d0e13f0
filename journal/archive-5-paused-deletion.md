# archive-5: A paused deletion removed a later snapshot of the same name

Found by the independent test of the archive. A node was paused after the last confirmation of its S3 lock. The deletion was repeated elsewhere, a new snapshot took the name, and the node then deleted its description.

**Cause.** The last step deleted a reusable key without a condition. So did the fallback for a full repository.

**Fix.** At feature level 4, the last step replaces the description by a tombstone with a conditional write, and listings omit tombstones by their size. Only a directory, whose lock cannot expire, keeps the fallback. A policy's successful snapshot has a random name and needs no tombstone, so schedules do not grow the listing.

| Rejected | Why |
|---|---|
| `If-Match` on the deletion | The first guess. MinIO of January 2025 answered 204 to a wrong tag, and deleted the object. |
| A valid `FAILED` description as the tombstone | Release 0.4.0 could read it, but every listing would have to read each one. |
| Another key for a reused name | Every reader would need a listing. |

The same probe showed that this MinIO accepts a write with `If-Match` for an absent object. A paused coordinator could therefore write `SUCCESS` after its snapshot had been failed and deleted. The tombstone refuses that too.

**Cost.** 53 bytes stay for each deleted name. Release 0.4.0 lists a tombstone as a corrupt snapshot, so below level 4 the bug remains.

**Test.** `StoreFaultTest.deletionKeepsOtherSnapshotsAndALaterOneOfItsName` and `snapshotSucceedsOnlyWithItsFiles`.
