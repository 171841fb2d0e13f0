# ninth-1: a held bulk with a redirecting pipeline stopped at its conflicts

**Found by** the independent test of the fix of [eighth-4](eighth-4-oversized-winston-bulk.md), which caused it. After one lost response, the Java ingester resent a bulk without end, and stored 2,000 of 5,000 lines.

**Cause.** A round released only the outputs of stored items. Those with status 409 filled the eighth at which a pass stops, so the bulk ended for lack of progress.

**Fix.** A round releases the output of every item that is not resent, and any final result is progress.

**Test.** `HeldBulkMemoryIT.resentBulkContinuesAfterItsConflicts`, which failed before.
