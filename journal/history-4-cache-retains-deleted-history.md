# history-4: One get kept the history of a deleted index in the heap

**Found by** the independent test of histories. After 40 indices were written, read once and deleted, 5 to 8.5 MB stayed alive.

**Cause.** The key of `OperationCache` referred to the `StableHistory`, with its unwritten batches and id tables, but an entry weighed only its operation.
With few gets, nothing was evicted.

**Fix.** The key has a number that identifies the history. An entry that outlives its copy takes only its weight. Removing the entries when a copy
closes was rejected: it scans the cache, and races with a running get. `MetadataCache` refers to a segment's files, not to the history.

**What remains.** The first script, which allows 3 MB of growth, still fails. No `StableHistory` is left, but a get of a sealed batch fills the caches of metadata and
templates, whose entries count toward their budgets and stay until they are evicted. With a heap of 512 MB, 40, 120 and 400 deleted indices left 9, 17 and 23 MB, and 31, 57 and 65 batches.

**Cost.** A `long` instead of a reference in each key. Not measured.

**Test.** `OperationCacheTest#entryDoesNotRetainTheHistoryOfADeletedCopy` failed without the fix.
