# stale-1: A node without a quorum deleted a snapshot of an unregistered repository

**Found by** a review of the readers of unconfirmed metadata (known-22), and shown by a test with all data nodes cut off.

**Cause.** A deletion took the repository's location, and the unfinished restores, from the metadata that is meant for listings.

**Fix.** Both come from metadata that the leader has confirmed.

**Cost.** Deleting a snapshot needs a controller quorum, as starting one does.

**Test.** `StaleMetadataIT.deletesNoSnapshotOfAnUnregisteredRepository`.
