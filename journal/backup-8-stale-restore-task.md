# backup-8: A stale restore task revived deleted documents

Found by the independent test of backup. A paused node resent its restore bulks after the documents were deleted and compacted.

**Cause.** Only the task checked that the restore was open, against its own metadata.

**Fix.** Restore writes carry the alias epoch of the index, and completion raises it, so the primary refuses them. The alias fence already existed, so no message changes and primaries of 0.2.0 enforce it too.

**Test.** `SnapshotFaultIT.pausedRestoreTaskRevivesNoDeletedDocument`.
