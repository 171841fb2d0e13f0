# leads-6: A stale restore task revived erased documents with default settings

Found by the independent test of earlier leads. An isolated, drained node wrote its queued restore tasks when the network healed.

**Cause.** Only the task checked that the restore was open, against its own metadata.

**Fix.** Restore writes carry the alias epoch of the index, and completion raises it, so the primary refuses them. The alias fence already existed, so no message changes and primaries of 0.2.0 enforce it too.

**Test.** `SnapshotFaultIT.pausedRestoreTaskRevivesNoDeletedDocument`.
