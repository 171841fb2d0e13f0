# stale-2: A pinned bulk got 429 for a shard that accepted writes

**Found by** an independent check of the fixes, as a suspected regression of route-2. In a test, a node last saw the shard as red and then lost the controllers.
Plain writes through it succeeded, but those with `write_index`, which `ingest` sends, did not.

**Cause.** The refusal relied on the local metadata.

**Fix.** It needs the confirmation of a quorum. Without one, the bulk is attempted like any other.

**Cost.** Such a bulk waits up to 3 s for the quorum.

**Test.** `StaleMetadataIT.acceptsAPinnedBulkForAShardThatOnlyOldMetadataCallsRed`.
