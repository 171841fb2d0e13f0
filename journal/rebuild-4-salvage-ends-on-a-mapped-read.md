# rebuild-4: A read error in the id index ended a salvage

**Found by** the independent check of the narrowing of known-7, which had caused it. With damaged batch metadata and an unreadable id index, none of 4,500 intact documents was exported.

**Cause.** The id index and the segment index are mapped, so a read error is an `InternalError`, which `BatchMetadataRebuilder` did not catch.

**Fix.** It counts as damage of that index, so only the batch's ids are lost.

**Test.** `CopySalvageTest#readErrorInAMappedIndexLosesNoIntactBatch`.
