# known-7: The salvage of a corrupt only copy loses a block or a batch

**Found by** the tests of corruption (121, 251). **Not fixed.**

**Why.** Once a copy is flushed, each source is on that disk once. A sector that is lost or overwritten takes its information with it, so no reader can
restore it. The redundancy against that is a replica or a snapshot.

**Considered.** A CRC32C can locate one flipped bit. To locate one damaged byte in 32 KiB takes 8 million candidates, of which one matches by chance for 0.2% of
all other damage, and salvage would then export a wrong document as intact. Disks lose sectors rather than bits, so the safe variant would
repair almost nothing. Parity blocks would be a new format, and a second kind of replication.

**Test.** `CopySalvageTest#flippedByteInASegmentLosesNoOperation` is expected to fail.
`CopySalvageTest` checks that every loss is reported, with its ids where the metadata survives.
