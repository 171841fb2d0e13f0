# open-4: One damaged sector cost a salvage up to 32,768 documents

**Found by** the review of the documented limits, after [known-7](known-7-salvage-loses-a-block.md). With sealing, a block and a batch's metadata grew far beyond the 32 KiB of 0.3.0.

**Cause.** A checksum locates one byte, and nothing else on the disk could restore more.

**Fix.** From feature level 4, a sealed batch of at least 64 KiB ends with 4,096 bytes that make the XOR of its sectors zero (`BatchParity`). That gives the error pattern of one sector, also in the prefix, the metadata or the parity.
A salvage applies it to each candidate sector until all checksums pass, so the checksums confirm a repair that they did not propose. The trailer is inside `encodedLength`, so adoption, catch-up, file copies and snapshots carry it, and a compaction computes it again.

| Rejected | Why |
|---|---|
| Parity per block and for the metadata | 4 KiB for each of up to seven blocks of a full batch, and a sector can span two of them. |
| A file beside the segment | The manifest, file copies and the erasure of deleted sources would all have to know it. |
| Verifying the trailer only in the scrub | A catch-up would pass its damage on, and the scrub would then fail both copies. Each read of a whole batch verifies it. |

**Not covered.** Two sectors of one batch, unsealed and smaller batches, those sealed before the finalization, and a sector that holds the prefixes of two batches. These have the earlier repairs. Only a salvage repairs; the copy still fails.

**Cost.** 4,096 bytes per batch: at most 6.25%, and 0.1% of a batch of 4 MB. Adding it copies and verifies the batch once more: 2.4 to 4.8 ms for 4 MB, in four runs of 100 on a busy machine. Reading it whole makes one more pass.

**Tests.** `SalvageSweepTest.parityRestoresAnySector`, `scrubFindsDamagedParity` and `twoDamagedSectorsDespiteParityAreRebuiltOrReported`. Its other tests now seal at level 3, so that they still cover the repairs without parity.
