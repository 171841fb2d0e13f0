# Index once, share the segments

Replicas import the primary's segments and merges, which takes indexing on three copies from 14-18 to 6-7 µs per document and the whole server from 25-31 to 16-20.

## Problem

With the fast engine ([050](050-index-design.md)) the profile was flat, and three copies still did identical work. Operations at or below the global
checkpoint are the same on every copy, so a segment built from them is valid on all.

## Options

| Option | Verdict |
|---|---|
| Every copy indexes | Kept as `indexing.share_segments=false`. No extra traffic. |
| Two of three copies index | Not built. At best it costs two thirds of the first row, which is more than sharing. Each restart of an indexing copy would leave one searchable copy, and a search pinned to the third would wait for a full build. |
| Share first segments, merge on every copy | Commit "Let replicas import the primary's search segments". 27.1 against 30.3 µs in one noisy closed-loop pair. Merging was then 39% of the indexing profile, which I had not expected. |
| Share merges too | Chosen. Merging fell to 20% of the indexing profile, and storing fetched files rose from 1% to 11%, mostly the kernel zeroing new page cache. |

## Measurements

Three nodes of 4 cores on one busy machine, `seqstore bench --warmup 20 --duration 36 --rate 250000`, alternately:

| | Sharing | Every copy indexes |
|---|---|---|
| Server CPU, µs per document | 19.6, 16.9, 16.2 | 30.7, 25.5, 26.8 |
| Indexing, merge, commit and transfer threads over 25 s, µs per document | 7.4, 6.6, 6.3 | 18.1, 13.9, 15.0 |
| Bulk p99, ms | 58, 43, 51 | 56, 40, 38 |
| Disk bytes per document and copy, operations included | 237 | 235 |
| Slowest search around a `kill -9`, at 100,000 documents/s, ms | 531 | 105 |

The last row is one run each, and the machine was busier during the first. No search failed or was stale in either.

## What it costs

- Each replica receives about 100 bytes per document for the first segment and as much again per merge, beside about 135 for the operations. Where a TCP byte costs 14 ns, as on the test
  machines of the design, that is 1.4 µs per transfer by calculation: still a gain for first segments, and about even for merges.
- Bulk p99 was a few milliseconds higher in all three pairs.
- One hot shard indexes on its primary's node only, while the replicas' cores are idle. Letting copies build alternate ranges is the next step.

## Keeping it safe

Nothing is acknowledged or retried: a replica that misses an offer indexes up to the start of the next one, and is aligned again. A merged segment whose
boundaries differ from the replica's is installed with its excess documents marked deleted. Such a segment must never be offered onward, because an offer does not
describe those deletions; importing a merge therefore seals the replica's range first. Segments built from compacted history are neither offered nor extended by imports.

## Cost by thread

With three copies (3 nodes of 4 cores, `seqstore bench --warmup 20 --duration 36 --rate 250000`), the indexing, merge, commit and
transfer threads of all nodes together used 6.3 to 7.4 µs per reference document, or 13.9 to 18.1 µs without sharing. That excludes
socket I/O, garbage collection and JIT compilation.
