# open-27: Merges and appends to tails were outside the indexing memory

**Found by** reading the code after a node with 256 MB ran out of heap in the stress test. The cause of that run remains unconfirmed.

**Cause.** Only their thread counts limited them. Each kind could take another half of `indexing.memory_limit`, while the builders held all of it.

**Fix.** A merge waits for its estimate in `BuildMemory`: 32 bytes per document, 256 per field of an input, and the buffer of a restoration. An append reserves its growth beyond 1 MB as it goes.
If that fails, it stops as at its memory limit, and the operations become segments.

**Rejected.** An append that waits for more memory would hold what it has meanwhile, so several could deadlock.

**Cost.** While that memory is exhausted, a search can wait for a merge or a segment, and segments are smaller. It was not measured.

**Not covered.** The batch and column block being read, and one very large document, are still [uncharged](../docs/search-index.md#limits).

**Test.** `OpenTailTest.mergesAndAppendsMuchOnlyInReservedMemory`.
