# twelfth-3: lines that a write block refused ended the rest of their bulk

**Found by** the independent test of the corrections of [eighth-1](eighth-1-deadlock-after-an-outage.md). At a limit of 16 MB, 75 of 309 lines for a healthy index were dropped. Release 0.4.0 drops more.

**Cause.** The fix of [ninth-1](ninth-1-held-bulk-stops-at-its-conflicts.md) kept their outputs, because a later round could defer them again.

**Fix.** Their outputs are released too, and a result is final once its output is gone.

**Test.** `HeldBulkMemoryIT.bulkContinuesAfterLinesThatABlockRefuses`, which failed before.
