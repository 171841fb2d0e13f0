# The deletion of an S3 snapshot took its files from a restore that had just started

**Found** while [suspects-6](suspects-6-deletion-between-restore-attempts.md) was fixed, and listed as a known issue.

**Cause.** In S3, a deletion only looked for the locks of restores, and marked the snapshot several requests later. A restore that began in between saw a successful snapshot.

**Fix.** The deletion marks the snapshot as failed, and then looks again. A restore takes its lock and then reads the description, so one sees the other. If there is a restore, the deletion puts the description back and gets 503.

**Rejected.** Undoing the existing mark, which has no content: a deletion that is paused before its undo could bring back a snapshot whose files another deletion had removed as unused. The first mark therefore keeps its list of files.
An exclusive lock object: it expires during a pause, and earlier releases would not read it.

**Cost.** One more write and read of the description, and a second look for locks and pins, per deletion in S3. A restore with read-only credentials has no lock, so no other cluster can learn of it.

**Test.** `StoreFaultTest.deletionLeavesTheFilesOfARestoreThatStartsDuringIt` starts a restore before and after each request of a deletion.
