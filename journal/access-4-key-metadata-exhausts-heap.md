# access-4: A tenant's API keys exhausted the heap, even after their deletion

Found by the independent test of access. About 150 keys of 64 KiB, whose `metadata` was nested empty arrays, ended a node of 512 MB.

**Cause.** The limit on the metadata counts text, but each node kept the parsed key, 50 times as large. The cache of resolved indices and each background task
also held the caller, without counting it.

**Fix.** `metadata` stays text (`OpaqueJson`). A list of short index patterns still takes 13 times its text, so a parsed key is held softly, and whatever visits
all keys reads only their names and owners. The cache and the background tasks charge the estimated heap of the caller.

**Rejected.** Keying the cache by the versions of the credential's entries: it retains less, but is correct only while no version is ever reused.

**Cost.** One pass over the caller's roles for each new cache entry and background task.

**Test.** `TenantKeysIT.boundsTheHeapOfStoredAndDeletedKeys`.
