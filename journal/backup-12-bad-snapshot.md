# backup-12: One failed or damaged snapshot disabled its repository

Found by the independent test of backup. Listings and new snapshots got 500.

**Cause.** A failed snapshot kept its files, so a full repository could not store the state FAILED. Every reader failed on a corrupt description.

**Fix.** A failure first deletes the unused increments. A corrupt description is listed as FAILED, is not reused, and still prevents the deletion of data files.

**Test.** `RestoreIT.damagedDescriptionDoesNotDisableTheRepository`. The full repository has no test in the project.
