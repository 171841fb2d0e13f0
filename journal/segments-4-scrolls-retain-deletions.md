# segments-4: Open scrolls exhausted the heap of an index that got overwrites

**Found by** the independent test of search segments: 256 MB of heap ended at about 360 scrolls over 5 million documents.

**Cause.** Each deletion clones the live bits of its segment, and a view keeps its version. A scroll was charged 1 KiB per shard.

**Fix.** `RetainedViewMemory` charges scrolls and points in time for every object that a later version can replace: live bits, the list of segments, and the fields of a tail's version.
An owner pays once for each object, so slices and scrolls of an unchanged index share the charge. These charges may take half of `search.memory_limit`, which leaves room for the pages.

**Cost.** The original case gets 429 at the 43rd scroll. The first scroll also pays for bits that the index still shares, since it cannot be refused later.

**Not built.** Live bits in copy-on-write chunks would allow about ten times as many scrolls in that case, but add a lookup for each document of a search.

**Tests.** `RetainedViewHeapIT.boundsTheHeapOfScrollsOverOverwrittenDocuments` and `RetainedViewMemoryTest`.
