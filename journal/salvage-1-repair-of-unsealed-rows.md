# salvage-1: a salvage rejected the right repair of unsealed rows

**Found by** a review of the speed work ([903](903-checks-of-the-speed-work.md)), by reading. It was a regression against 0.4.0 that no release had.

**Symptom.** One damaged byte in the gathered small batches of a last copy lost their whole block: 232 of 400 documents in the test.

**Cause.** A row block has no digest, so a repair is confirmed by compressing its payload again. [916](916-flushes-of-small-copies.md) added a faster compression for rows that await sealing, and the check knew only the old one.
The sweeps covered sealed batches alone. The same check of lengths did not know the parity trailer, so it rejected every repair of such a batch's metadata.

**Fix.** `RowCompression` lists the compressions. The writer can only choose from it, and the check tries each. The check of lengths accepts a trailer.

**Tests.** In `SalvageSweepTest`, `oneDamagedByteOfUnsealedRowsLosesNothing` and `damagedByteOfTheMetadataIsRepairedBesideDamagedParity` failed without the fix. A sweep of two sectors now runs at feature level 4 too.
