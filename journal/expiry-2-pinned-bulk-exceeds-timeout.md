# expiry-2: A pinned bulk waited 3 s per slice for a quorum

Found by an independent check of the fix of stale-2, which caused it.

**Cause.** The quorum check ignored `timeout`, and each slice repeated it.

**Fix.** It takes at most half of `timeout`, and a request does not repeat a failed check.

**Test.** `StaleMetadataIT.acceptsAPinnedBulkForAShardThatOnlyOldMetadataCallsRed`, for one slice.
