# streams-8: A restored read-only index became the write index

**Found by** the independent test of data streams, which restored an earlier backing index of a deleted stream. No new line could be stored.

**Cause.** The last restored index gets the write role, and kept the block that the action `readonly` had set.

**Fix.** The transaction that completes a write index removes that block and its record, so the policy sets it again after the next rollover. A block that a user or `index_settings` set stays.

**Rejected.** Refusing the restore, as a mount does: one old index could then be restored only under another name. Creating a new write index: its generation could be that of an index which is restored later.

**Test.** `RestorePlanTest.liftsTheBlockOfAPolicyOnlyFromTheWriteIndex`.
