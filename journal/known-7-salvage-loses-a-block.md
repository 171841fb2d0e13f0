# known-7: The salvage of a corrupt only copy lost a block or a batch (narrowed)

**Found by** the tests of corruption (121, 251). One byte in a batch's metadata cost 5,000 of 20,000 lines.

**Cause.** The salvage used checksums only to reject, and found blocks only through their batch's metadata.

**Fix.** `BatchRepair` runs the CRC32C backward, which locates one damaged byte in linear time. If the metadata has more damage, `SourceScanner` finds the blocks by
their structure, and the salvage exports their documents without ids.

**Wrong guess.** The repair was first rejected because other damage of n bytes matches by chance, with a probability of n / 2^24. But a repair must also
decode, is limited to 128 KiB, and is reported with its offset.

**What remains.** Once a copy is flushed, each source is on that disk once. A lost sector takes more information than a checksum holds, so no reader can
restore it. The redundancy against that is a replica or a snapshot.

The id index holds the ids a second time, with their sequence numbers. But only the batch's metadata names the source and the routing of each: a batch also keeps the sources
of rejected items, and the index lacks superseded ones. Pairing them by order when the counts agree was considered and not built. It would silently export documents under wrong ids
if a lost block held as many sources as the batch had rejected.

**Test.** `CopySalvageTest#flippedByteInASegmentLosesNoOperation`, for every offset, and `#batchWhoseMetadataIsLostKeepsItsSources`.
`#damagedSectorLosesNoOperation` is expected to fail.
