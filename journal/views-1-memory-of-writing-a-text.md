# views-1: Writing texts of distinct tokens exhausted the heap

The independent test of the search fixes found this rest of [limits-4](limits-4-large-documents-in-tails.md). Bulks of 30 KB or 300 KB documents of distinct tokens, with concurrent `_count` requests, ended a node with a 256 MB heap.

**Cause.** A builder assumed that writing takes as much memory again as collecting. A distinct token takes about 14 bytes to collect and 48 more to invert, and a repeated one outside a template 4 and 20.
So builders grew too large, and tails reserved too little.

**Fix.**

- A builder stops taking documents by an estimate from the term ids and tokens of its largest text.
- A tail reserves what its writing needs without templates, up to one buffer, and frees outgrown arrays to stay within that.
- The true need depends on the templates, which only the writing finds. So an allocation that exceeds the limit or the reservation first takes the lock for large documents, and one builder at a time is above its limit.

**Cost.** Texts of distinct tokens give smaller segments. With buffers of 50 and 256 MB, 500,000 generated logs, and as many lines of HDFS, OpenStack and BGL with a unique token each, gave the same numbers of segments with and without the estimate,
except 14 instead of 13 for OpenStack with 50 MB. A tail reserves more, so it waits for a batch more often; that was not measured. The format is unchanged.

**Failed.** The reservation and the lock alone passed with 300 KB documents, but failed 4 of 4 runs with 30 KB: one inverter still took 70 MB.

**Rejected.** Stopping at the upper bound would cut the batches of typical logs, most of whose tokens are in templates. Enlarging a reservation can deadlock.
A field that a search restores does not take the lock, which would serialize those searches.

**Test.** `WritingMemoryTest`.
