# Counting terms, matches and fetched bytes in bulk

Groups of a high-cardinality keyword take 2.9 times less CPU than in release 0.3.0. Filters, phrases and fetches do less work than before, but **remain slower than in 0.3.0, and the goal of half its CPU is missed:**
the geometric mean is 0.77 of it on the reference corpus and 0.96 on container logs.

## Measurements

`scripts/measure-searches` on 3M documents, in ms of CPU. Both builds ran once, at the same time on the same four cores, at a load average of about 55. All digests were equal.

| Kind | Reference: 0.3.0; now | Container logs: 0.3.0; now |
|---|---|---|
| High-cardinality terms | 127; 44.5 | 6.7; 8.3 |
| Filter histogram | 9.5; 10.8 | 8.5; 12.0 |
| Phrase count | 13.4; 14.6 | 13.3; 13.6 |
| Newest 500 | 10.4; 14.0 | 9.6; 10.3 |
| Newest 100 of a common token | 10.0; 12.1 | 8.3; 9.3 |
| Rare token, unchanged | 5.5; 9.1 | 5.0; 10.5 |
| Count of all, unchanged | 3.2; 4.3 | 3.5; 4.6 |
| Geometric mean of all kinds | 18.35; 14.15 | 13.15; 12.63 |

An earlier pair of runs, one after the other at load averages of 44 to 169, gave means of 24.6; 15.9 and 15.0; 15.7.

## Changes

The load varied too much to time the last three by themselves, so they have shares of the process's samples on one node, before and after, in profiles of 250 to 750 samples.

| Change | Effect |
|---|---|
| The sorted terms of whole segments are merged. A term gets no hash slot if `shard_size` lower terms have at least its count. | 112 to 41 ms on one node. Prefetching slots was not built: it still hashes and stores every term. |
| A frequent keyword is matched a block at a time, eight values per load, and straight into the bit set. Runs are matched as packed values, and then extended by a prefix sum. | Reference: from 45% to 9%, the latter beside more compilation. Container logs: the runs from 20% to 14%. |
| A phrase without scores copies the bits of the group index. | From 41% to 30% |
| The history bounds the bytes of a fetch. Each reader used to load one document to guess a chunk size, and each chunk decoded the same pages again. | Newest 500, reference: from 29% to 19% |

## Wrong guesses

- **That these loops were most of the gap.** A count of all documents reads no value, and takes 1.1 ms more than in 0.3.0 on three nodes, and 0.3 to 0.4 ms more on one. That is a third to all of the gap of the four kinds above. In its profile no step has more than about 6%.
- That a phrase could be counted from the ranks of the group index. Lucene also asks the clauses of a conjunction for counts, which would then be wasted. It was not built.

## What remains

- The cause of the higher fixed cost is unknown. Eight kinds take less than three times the count of all documents, so the goal needs it lower.
- The script's warm-up index is too small to have hashed tokens, so a rare token probably runs partly uncompiled. On a warm node without the segment cache it took 2.8 ms on container logs.
- A page of a dictionary with templates is spelled whole for one entry: a quarter of a fetch on the reference corpus.
