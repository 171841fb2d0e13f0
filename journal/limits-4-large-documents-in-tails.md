# limits-4: Searching an index of large documents exhausted the heap

The independent test of limits found it. With 4 MB documents on 8 shards and a 1 GB heap, concurrent `_count` requests ended the node with `OutOfMemoryError`.

**Cause.** A document that may exceed a thread's buffer is indexed under a lock of the process. A search put such documents into tails, which release the lock after each append.
The tails were then inverted and written on several threads at once.

**Fix.** A tail stops before a row that would need the lock. The existing path for a full tail then writes it, and builds the rest as a segment, parsing and writing under the lock.
A source in a column block has at most 256 KB, which fits the smallest default buffer.

**Cost.** A search that needs a document above 1/32 of a thread's buffer, which is at least 512 KB, waits for up to two segments to be written.

**Rejected.** Taking the lock again for the write leaves every waiting thread with a parsed document, and every tail with one that a wildcard would invert. Holding the lock from the append
to the write can deadlock with the writer of a frozen tail.

**Test.** `OpenTailTest.leavesALargeDocumentToASegment`.
