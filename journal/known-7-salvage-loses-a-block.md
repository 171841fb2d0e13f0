# known-7: The salvage of a corrupt only copy lost a block or a batch (narrowed)

**Found by** the tests of corruption (121, 251). One byte in a batch's metadata cost 5,000 of 20,000 lines.

**Cause.** The salvage used checksums only to reject, and found blocks only through their batch's metadata.

**Fix.** `BatchRepair` runs the CRC32C backward, which locates one damaged byte in linear time. If the metadata has more damage, `SourceScanner` finds the blocks by
their structure, and the salvage exports their documents without ids.

**Wrong guess.** The repair was first rejected because other damage of n bytes matches by chance, with a probability of n / 2^24. But a repair must also
decode, is limited to 128 KiB, and is reported with its offset.

**What remains.** Once a copy is flushed, each source is on that disk once. A lost sector takes more information than a checksum holds, so no reader can
restore it. The redundancy against that is a replica or a snapshot.

**Ids from the id index.** It holds the ids a second time, with their sequence numbers. Pairing them with the sources by order is unsound by itself, even if the counts agree:
a batch also keeps the sources of rejected items, and the index has no routing. `BatchMetadataRebuilder` therefore encodes the pairing as a batch, and accepts it only if that has the
original checksum, which the manifest's digest of the segment holds a second time. It tries 1,025 mapping versions, so a wrong batch passes with a probability of about 2^-21.

That restores any damage within the metadata of a batch of new documents. It cannot restore a batch with a routing, a delete, an overwrite, a rejected item or a damaged block,
or one whose entries the id index has dropped. It compresses the blocks again, so it also fails if zstd's output has changed since the write.

**Test.** `CopySalvageTest#flippedByteInASegmentLosesNoOperation`, for every offset, `#lostMetadataOfNewDocumentsIsRebuiltFromTheIdIndex`,
`#idsAreNotPairedWithAnotherSourceOrRouting`, `#rebuiltMetadataDoesNotAcceptADamagedSource` and `#batchWhoseMetadataIsLostKeepsItsSources`.
`#damagedSectorIsReportedAndLosesOnlyItsOwnBatches` asserts the stated limit.
