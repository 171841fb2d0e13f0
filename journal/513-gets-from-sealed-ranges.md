# Gets from sealed ranges

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

A get from a range takes 0.14 to 0.6 ms at the median, ten times one from rows. A cache of row blocks recovers most of that for skewed
reads, and none for uniform reads over more data than it holds.

`SealingBenchmark` on a busy machine: the median is 0.4–0.6 ms on the reference corpus and 0.14 ms on container logs, with 0.8–1.2 and 0.5–0.6 ms at the
99.5th percentile. Nearly all of it is decoding the columns of one block. Recent documents are in the heap and often overwritten ones in row segments,
so their gets run the same code as before.

`scripts/compare` on three nodes of two cores, 15 s of warm-up, one run each, in gets per second. All documents were sealed.

| Build | `get`, 300,000 skewed keys | `get-uniform`, 2M keys |
|---|---|---|
| 0.1.0 | 30,600 | 23,400 |
| Sealed, caching single documents | 13,500 | 6,400 |
| Also caching groups of 64 as a row block, on the second get; a faster decoder | 25,100 | 6,900 |

The cache warmed too slowly one document at a time. Caching a whole block of 512 was not built: the get that does it would exceed 1 ms.
Blocks of 256 documents halve a get, but slow the verification on every copy by 14%, and ingest is the main job.
