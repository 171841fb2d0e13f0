# storage-7: A force merge reported success on a copy that could lack the delete

**Found by** an independent test, by reading.

**Cause.** A failed read barrier was ignored. The search index could then be merged before the delete became stable, and keep the document's terms after an erasure.

**Fix.** The copy is still merged, which frees space, but counts as failed.

**Cost.** A force merge waits up to 5 s for the barrier instead of 2 s.

**Test.** `ErasureIT#forceMergeFailsOnACopyThatMayLackADelete`.
