# columns-3: A salvage exports damaged sources as intact

**Found by** the independent test of the column storage. After one zeroed sector, the command printed `repaired one byte` and exported 18 sources that were never written.

**Cause.** `BatchRepair` located a byte from a page's CRC32C, and confirmed it with the block's CRC32C. The damage and the wrong correction together are a multiple of the
polynomial, so every enclosing range has its original checksum too. A directory and a row block had only to decode.

**Fix.** The checksum proposes candidates, and `RepairVerifier` decides. A correction is applied only if it is the one candidate that passes:

| Block | Evidence |
|---|---|
| Columns | All sources assemble, have the block's `sourceDigest`, and are JSON objects |
| Compressed rows | The sources are JSON objects, and compressing the payload gives the stored frame |
| Uncompressed rows | The sources are JSON objects, and their lengths fill the payload |

**Wrong guess.** The digest alone looked sufficient. It folds a CRC32C per source, so it misses a wrong repair within one source that is stored uncompressed.

**Cost and limits.** A salvage decodes a block once per candidate. A block with a damaged byte in its directory and damage in a page is now lost whole, and so is a row block
that another version of zstd would compress differently. An uncompressed row block, which is under 8 KiB, has no digest: several damaged bytes that leave valid JSON pass with a
probability below 2^-11. Closing that needs a new format.

**Test.** `SalvageSweepTest#everyDamagedSectorIsRepairedOrReported` fills each sector of three sealed batches with zeros, random bytes and text. It repeats each case with four bytes
chosen so that the checksum locates one byte, which chance does for 2 sectors in 10,000. `CopySalvageTest#damageInALogRecordLosesAtMostItsBlock` now writes JSON in place of random bytes.
