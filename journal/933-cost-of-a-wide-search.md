# The cost of a wide search

A phrase of frequent words takes half the CPU, and slow renewals of a view overlap. **The target, a p99 of 1 s through a rack's loss on 20 machines, was missed at 0b07ed7e,** with 1.6 s and no failed search. That build lacks the overlap.

## Where the time goes

**Wrong guess:** that barriers, views, threads and packets dominate a search of 250 shards. In 25,000 samples of two of the 20 nodes under the mixed traffic:

| Work | Share of the nodes |
|---|---|
| Search threads | 8.7% |
| Of those, checking phrase candidates one by one | 2.5% |
| Scanning tails for terms | 0.9% |
| Opening views, parsing, merging and fetching | 0.7% |
| Renewing views, with the primary's side of their barriers and without their indexing | 1.3% |

The generators cycle through the kinds of search in step, so 24 phrases arrive within a second, and their CPU decides the queue of the slowest node.

## Phrases

A document has each term either in its template or in the term's own postings. Only one with terms of both kinds needs a check of its own, and the others are now matched by blocks.
A million documents in 12 shards, with the segment cache disabled; ms of CPU per search. The hits and scores were equal, except in the last row.

| | Mixed documents: frequent; rare words | Reference documents |
|---|---|---|
| Before | 87, 89; 9.0, 9.5 | 11.8, 11.9; 4.1, 3.2 |
| Decoding positions by blocks, with the same checks. Dropped. | 74; 10.9 | 11.7; 3.6 |
| **Checking only mixed documents** | 41, 46; 8.2, 8.9 | 10.5, 11.9; 3.0, 3.8 |
| Only the match by blocks, which misses documents | 24; 8.3 | 4.5; 2.3 |

`LuceneEquivalenceTest` fails if the mixed documents are not checked.

## Overlapping renewals

After [931](931-offloading-a-slow-node.md) and [932](932-yielding-search-threads.md), most searches over a second waited for a barrier or for indexing. A renewal began only when the previous one had ended.
It now begins after half a second, while the node's renewals take longer than that. In `ViewRenewerTest`, the longest wait falls from 600 to 300 ms for renewals of 0.8 s, and from 1,200 to 700 for 1.2 s.
A slow shard then renews twice a second, as the quick shards of such a node already did. It was not measured by itself on real processes.

## What stands in the way

- A search waits for the slowest barrier of its shards, and each passes three shard loops that wait for a core. At twice the capacity that was 1.6 of 2.3 s.
- A barrier needs every in-sync copy, so all searches stall until a lost rack is detected. One second more than a barrier's life is already 0.8% of a run of 130 s.
