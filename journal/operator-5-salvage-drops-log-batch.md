# operator-5: Salvage drops a log batch for one bit

**Found by** the independent test of the operator's procedures. One flipped bit lost 5,000 documents, and no id was printed.

**Cause.** The log passed no payload with a failed checksum, although a batch has one per block.

**Fix.** `salvage` loses only the damaged block of a log record, and prints its ids.

**Cost and limits.** None. Salvage still ignores the uncommitted end of a segment.

**Test.** `CopySalvageTest#damageInALogRecordLosesAtMostItsBlock`.
