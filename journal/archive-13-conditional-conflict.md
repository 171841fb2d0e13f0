# archive-13: A retryable 409 failed a snapshot

Found by the independent test of the archive. One `ConditionalRequestConflict` on a renewal gave "another node has taken over the lock".

**Cause.** Status 409 counted as a failed condition, like 412.

**Fix.** The S3 client retries that error. If it persists while the object has the expected tag, it is an I/O error, and the holder keeps its lock.

**Cost.** None.

**Test.** `S3BlobStoreTest.conflictOfConditionalWritesIsNoFailedCondition`.
