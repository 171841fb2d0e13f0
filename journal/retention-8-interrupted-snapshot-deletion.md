# retention-8: An interrupted deletion left the data of a snapshot

Found by the independent test of retention. The node was killed during the deletion. Its repetition got 404, and an erased source stayed in the repository.

**Cause.** The description was unlinked before the data files.

**Fix.** The deletion first replaces the description with that of a `FAILED` snapshot without files, and unlinks it last. The format is unchanged.

**Rejected.** Deleting unused files on a 404 would trust a listing that can be empty because of a failing mount.

**Cost.** A listing shows the snapshot as `FAILED` during its deletion. A repository that is too full for the new description uses the old order, so the files of an interrupted deletion stay there until the next one.

**Test.** `RestoreIT.interruptedDeletionCanBeRepeated`.
