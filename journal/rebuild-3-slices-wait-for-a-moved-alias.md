# rebuild-3: Each slice of a bulk through a moved alias waited for the metadata again

Found by an independent check of the fixes of replica-1 and replica-2. Without a quorum, 200,000 items with `timeout=1s` got their 503 after 35 s.

**Cause.** The request did not remember that it had failed to get the metadata.

**Fix.** Its later slices get that failure at once.

**Test.** `MetadataChangeIT.writeThroughAMovedAliasEndsWithItsTimeoutWithoutTheControllers`.
