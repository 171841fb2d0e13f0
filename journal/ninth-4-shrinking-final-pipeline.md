# ninth-4: a final pipeline that removed fields kept their memory

**Found by** the independent test of the fix of [eighth-4](eighth-4-oversized-winston-bulk.md). At a limit of 16 MB, a held bulk stored 487 of 1,035 lines.

**Cause.** The output of a final pipeline replaces that of the first, but only growth was accounted.

**Fix.** The difference is released.

**Test.** `HeldBulkMemoryIT.releasesWhatAFinalPipelineRemoves`, which failed before.
