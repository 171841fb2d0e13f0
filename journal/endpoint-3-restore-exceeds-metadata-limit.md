# endpoint-3: A cluster could not restore its own snapshot

Found by a heap test of the snapshot routes. With a heap of 512 MB, the restore of 600 indices with about 800 dynamic fields each got 400 for the size of the metadata.

**Cause.** A restored index kept the names of its dynamic fields uncompressed in its first mapping version.

**Fix.** From feature level 2 on they are always stored in compressed form, as they were for very large mappings. Before that, a node of 0.2.0 must be able to resume the restore.

**Cost.** One more transaction per restored index.

**Test.** `RestoreIT.restoresDynamicFieldsThatFitTheMetadataOnlyCompressed`.
