# columns-1: `_forcemerge` ends the node with `OutOfMemoryError`

**Found by** the independent test of the column storage. A node with 1 GB of heap and 16 processors exited while it force-merged eight shards.

**Cause.** Only the number of sealing threads followed the heap. `_forcemerge` encoded on up to eight other threads, and the compaction thread on one more.

**Fix.** `RewriteBudget` holds 2/5 of the heap for all sealing and compaction of a node. A task reserves `SealingPolicy`'s estimate before it reads a group, and releases it after it has
written that group, so a long compaction lets sealing proceed between its groups. `CompactionSealer` therefore collects locations, and no longer the batches themselves.
Tasks are admitted in order of arrival, and hold one reservation at a time, so none starves or deadlocks. A shutdown ends the wait.

**Rejected.** A smaller pool for `_forcemerge` would leave three limits that do not know of each other. A fair `Semaphore` loses a waiter's position at each check for cancellation.

**Cost.** The estimate is 1.5 to 9 times the [measured peak](columns-2-sealing-lists-of-numbers.md). By the estimate, one full group is encoded at a time with 1 GB of heap, two with 2 GB and four with 4 GB.
A node with 1 GB and eight processors had two sealing threads at work. The throughput was not measured. A compaction reads the metadata of each batch once more.
A replica holds 1/16 of the heap from the budget while it waits for its primary's answer.

**Limits.** The budget is separate from those of requests, searches and indexing. A group whose estimate exceeds it, as with a very large document, runs alone.

**Test.** `RewriteBudgetTest`, for background and forced sealing and compaction.
