# limits-4: Searching an index of large documents exhausted the heap

The independent test of limits found it. With 4 MB documents on 8 shards and a 1 GB heap, concurrent `_count` requests ended the node with `OutOfMemoryError`.

**Cause.** A document that may exceed a thread's buffer is indexed under a lock of the process. A search put such documents into tails, which release the lock after each append.
The tails were then inverted and written on several threads at once.

**Fix.** A tail stops before a row that would need the lock. The existing path for a full tail then writes it, and builds the rest as a segment, parsing and writing under the lock.
A source in a column block has at most 256 KB, which fits the smallest default buffer.

That passed the original test, but documents just below the threshold still exhausted a 256 MB heap, and 2.1 MB ones a 1 GB heap. So did 210 KB documents. The heap dumps showed three further causes:

- The threads that append to tails also write them, and build segments, so twice as many builders ran as `indexing.memory_limit` provides for. Every builder now reserves its heap from the node's `BuildMemory` first.
- A nearly full builder took a further document, and so up to twice its buffer. It now takes a row only if 32 times its length fits the remainder.
- A written tail that a queued search retained also kept the arrays of its writing, 73 MB on a 256 MB heap. It now passes them on.

**Cost.** A tail that must be written for a search can wait for another shard's batch, if those being written exceed a quarter of the limit. Large documents give smaller segments. A search that needs a document above 1/32 of a thread's buffer, which is at least 512 KB, waits for up to two segments to be written.

**Rejected.** Taking the lock again for the write leaves every waiting thread with a parsed document, and every tail with one that a wildcard would invert. Holding the lock from the append
to the write can deadlock with the writer of a frozen tail.

**Tests.** `BuildBuffersTest.aWrittenTailKeepsOnlyItsCapturedArrays`; `OpenTailTest.leavesALargeDocumentToASegment`, `leavesADocumentThatMayNotFitToTheNextSegment` and `writesASegmentOnlyInReservedMemory`.
