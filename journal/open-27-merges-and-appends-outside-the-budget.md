# open-27: Merges and appends to tails were outside the indexing memory

**Found by** reading the code after a node with 256 MB ran out of heap in the stress test. The cause of that run remains unconfirmed.

**Cause.** Only their thread counts limited them. Each kind could take another half of `indexing.memory_limit`, while the builders held all of it.

**Fix.** A merge waits for its estimate in `BuildMemory`: 32 bytes per document, 256 per field of an input, and the buffer of a restoration. An append reserves its growth beyond 1 MB as it goes.
If that fails, it stops as at its memory limit, and the operations become segments.

**Rejected.** An append that waits for more memory would hold what it has meanwhile, so several could deadlock.

**Cost.** While that memory is exhausted, a search can wait for a merge or a segment, and segments are smaller. It was not measured.

**Not covered.** The batch and column block being read, and one very large document, are still [uncharged](../docs/search-index.md#limits).

**Test.** `OpenTailTest.mergesAndAppendsMuchOnlyInReservedMemory`.

## Lists of digits

An attempt to end a node through the block that an indexing thread decodes succeeded, but for another reason. It sent bulks of 2 MB, with 500 digits per document, to 16 shards on a node with 256 MB and 32 processors.

**Cause,** from the heap dump. Encoding a column takes about 40 bytes per value, here 20 times the source, and each request did that at once, outside every budget. The decoded blocks of indexing took 18 MB. Only sealing limited the values of a block.

**Fix.** Sources with under 8 bytes per value get blocks of at most as many values as sealed ones, which also bounds what an indexing thread decodes. All threads together encode them in 1/8 of the heap; beyond that they stay rows until they are sealed.
Waiting for that memory was rejected, because rows need no wait and cannot deadlock.

| Concurrent bulks | Before | After |
|---|---|---|
| 8 | `OutOfMemoryError` in one of four runs; 40 to 68 full collections in the others | None in three runs; 21 to 30 full collections |
| 12 | `OutOfMemoryError` before the first response, in one run | None in two runs, with up to 228 MB in use after a full collection |
| 40 | Not run | None in one run; most bulks got 429 |

**Cost.** Other writes count their values, with one array access per document; this was not measured. The margin at 256 MB remains small. Blocks that an earlier release or a larger node wrote keep their size.

**Test.** `DenseSourcesTest`.
