# archive-4: An index was released to an archive that the moved repository lacked

Found by the independent test of the archive. The repository was copied and registered anew during an upload. The upload ended in the former location, the local copies were deleted, and searches got 503.

**Cause.** The coordinator kept the repository that it had opened, and the switch did not compare locations. A registration compared only `repository.id`, which a copy has before it has the archives.

**Fix.** The switch commits only if the entry of the location still has the version under which the blobs were verified; otherwise a new attempt starts. A complete snapshot is adopted only if its blobs have their full size. `RepositoryMove` checks the description and blob sizes of every archive in use, and again, within the transaction, those that completed meanwhile. Refusing a move during any upload was rejected: with the former store gone, the upload never ends.

**Cost.** A move makes two requests per archive, eight at a time, and repeats running uploads.

**Test.** `ArchiveProcedureTest.switchesOnlyToAnArchiveInTheRegisteredLocationAfterAMoveAtEachStep`, `adoptsNoSnapshotWhoseBlobsAMoveHasOmitted` and `refusesAMoveToACopyThatLacksPartOfAnArchive`.
