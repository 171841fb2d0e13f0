# Sharing with large documents and on a hot shard

Replicas no longer repeat the primary's work, which takes 10 KB documents from 720-800 to 480-610 µs, and idle replicas build parts of a hot shard, which raises it from 186,000-257,000 to 302,000-344,000 documents/s.

## Method

`scripts/compare --systems seqstore --heap 4g`, with 2 cores per node, on reserved cores of a busy 32-core AMD EPYC machine. The steps
are single runs with warm-ups of 8 to 22 s, most under a profiler, so they show direction only. JIT compilation was 10 to 30% of the CPU.

## Large documents

A profile of `large` (1,080 µs per document) had almost no imports, and a drain of 22 s in which the replicas indexed everything.

| Cause | Change | µs per document afterwards |
|---|---|---|
| The batch size adapted only to large segments. With a search every second it stayed at 65,536 documents, or 650 MB, so no range was sealed. A replica that had indexed any operation of a range could not import it. | The batch is also limited by source bytes. A replica imports from the next file boundary. | 649 |
| `_refresh` made each replica index its unfinished range, and then merge for itself. | The replica asks the primary for that range. | 506 |

## One hot shard

| Option | Verdict |
|---|---|
| Copies build alternate ranges by a fixed rule | Not built. Searches end ranges at arbitrary points, and every copy would depend on both others. |
| The primary requests parts, fetches them, and offers them as its own | Chosen. Failure handling is one local fallback. The builder receives its own file again, which costs one more transfer. |

| Step | Documents/s |
|---|---|
| Before | 164,000 |
| Equal parts for all copies | 245,000 |
| The primary takes one part, and replicas one per thread; a lower backlog limit ([152](152-backlog-pacing.md)) | 246,000 |
| A full batch on a searched copy is divided too. A trace showed it running on one thread for 0.4 to 1.2 s while writes stopped. | 291,000 |

## Together with pacing

The old and new indexing packages, in otherwise equal builds, ran at the same time on swapped cores, for 20 s after 20 s of warm-up.
There are two pairs, not three.

| | Old | New |
|---|---|---|
| `large`: µs per document | 803, 718 | 609, 478 |
| `large`: documents/s | 9,000, 11,000 | 9,300, 11,500 |
| `large`: slowest search, s | 11.4, 9.5 | 3.3, 2.2 |
| `large`: bulk p99, ms | 362, 344 | 428, 379 |
| `one-shard`: documents/s | 257,000, 186,000 | 344,000, 302,000 |
| `one-shard`: µs per document | 15.1, 21.7 | 14.5, 16.1 |
| `one-shard`: slowest search, s | 2.9, 5.8 | 1.5, 1.5 |
| `one-shard`: bulk p99, ms | 1,241, 1,218 | 491, 454 |
