# CPU of 64 kinds of search

Sparse and multi-valued columns, numeric disjunctions, `top_hits`, `composite`, `filters` and infix wildcards take 1.6 to 15 times less CPU, but searches that OpenSearch answers from a numeric tree remain slower.

## Method

2,000,000 log documents of a new seed had five further fields that no earlier measurement had: an address, a double, one to three tags, and a number and a keyword
that 30% of the documents have. Each system had one node on four cores and one shard; the two seqstore builds read copies of the same two segments. OpenSearch 3.5
had its query cache, request cache and concurrent segment search off. A first run with the query cache on made its wildcards look 3 to 8 times faster than ours.

The values are CPU milliseconds of the search threads (for OpenSearch, of all its pools) per request, in three passes. Each search was repeated for 0.45 s after an equal
warm-up, on all systems at once. The machine had a load average of 60 to 75, and two processes with the same search code differed by up to 50%, so smaller differences mean nothing.
Both builds gave the same responses, and so did OpenSearch except for approximate cardinalities and percentiles. By the median, 29 searches were no slower than in
OpenSearch before, and 35 after.

## Changes

The changes were timed together. Each row names the one that lies in its path.

| Search | OpenSearch | Before | After | Change |
|---|---|---|---|---|
| Sort by tags | 2.5, 2.4, 1.0 | 130, 112, 97 | 34, 40, 24 | A batch decodes its whole range of a sparse column, instead of one search per document. |
| Sort by a sparse keyword | 3.7, 3.2, 3.0 | 78, 49, 65 | 14, 14, 14 | The same. |
| `search_after` on a sparse number | 4.4, 3.3, 3.0 | 91, 74, 83 | 41, 8.1, 7.0 | The same. |
| `stats` of a sparse number | 33, 35, 30 | 65, 92, 81 | 7.5, 6.1, 5.8 | The same. |
| `terms` on tags | 78, 66, 49 | 150, 131, 155 | 90, 62, 74 | The same. |
| Range of a sparse number | 2.0, 1.9, 0.8 | 46, 48, 42 | 3.1, 2.8, 3.0 | Packed values are compared first, and only matches are mapped to documents. |
| `exists` with a term | 3.3, 2.8, 1.8 | 16, 13, 10 | 6.3, 5.3, 3.9 | Documents are copied to a bit set in bulk. |
| Sort by a unique keyword | 4.0, 3.3, 2.1 | 12, 9.7, 9.5 | 2.6, 1.9, 1.8 | Blocks are skipped by their ordinal bounds. |
| `search_after` among ties | 111, 98, 107 | 222, 62, 64 | 87, 46, 45 | Ranks also decide against the `search_after` values. |
| `top_hits` in 200 buckets | 184, 243, 118 | 2,120, 1,946, 2,467 | 412, 432, 450 | Ranks reject a document before it becomes a hit. |
| Two numbers joined by `OR` | 4.8, 4.0, 2.2 | 51, 32, 35 | 7.7, 5.2, 3.8 | Ranges are matched 1,024 documents at a time. |
| `terms` query of three numbers | 4.6, 3.5, 3.8 | 16, 20, 22 | 6.2, 6.4, 8.4 | The same. |
| `filters` | 64, 57, 42 | 53, 68, 93 | 8.2, 8.5, 6.0 | Counts are intersections of bit sets. |
| `missing` | 44, 36, 30 | 63, 74, 78 | 12, 11, 6.5 | The same, with the change to `exists`. |
| `range` aggregation | 2.1, 2.2, 1.2 | 30, 36, 37 | 12, 17, 14 | Counting without branches. |
| `composite` of two keywords | 31, 32, 21 | 263, 209, 329 | 87, 110, 69 | Rejected keys narrow the range of the first source. |
| `composite` of time and level | 118, 127, 69 | 314, 362, 410 | 116, 182, 137 | The same, and a run of times shares its key. |
| `terms` on a unique field, 7% matching | 64, 68, 49 | 356, 300, 312 | 149, 91, 76 | Terms are read in order, and losers do not enter the heap. |
| `*abc12*` on identifiers | 223, 258, 247 | 342, 327, 377 | 125, 113, 118 | The automaton's first nine states take one shift per byte. |
| `*ab12*` on text | 157, 229, 219 | 297, 324, 302 | 214, 185, 132 | The same. |

## Remaining gaps

| Search | OpenSearch | Before | After | Likely cause |
|---|---|---|---|---|
| `search_after` on an unsorted number | 3.6, 2.9, 2.5 | 14, 8.2, 6.0 | 12, 7.4, 6.3 | Every value is decoded: two thirds of the profile. OpenSearch has a tree of values, which costs ingest CPU. |
| Count of one number | 2.0, 1.3, 1.2 | 4.9, 3.7, 4.3 | 4.7, 5.9, 5.4 | The same scan. |
| Count of a range of doubles | 1.8, 1.8, 1.3 | 9.8, 8.2, 9.1 | 12, 12, 9.4 | The same scan. |
| `search_after` on a keyword | 9.2, 9.8, 8.0 | 19, 20, 10 | 20, 18, 10 | OpenSearch reads only the postings of competitive terms, also for the first two rows above. |
| `*abc1` on identifiers | 83, 80, 72 | 130, 123, 148 | 134, 119, 110 | Every term is decoded, including its entry. |
| `*exception` on text | 130, 101, 113 | 137, 182, 203 | 186, 180, 174 | The same. |
| Percentiles within `terms` on 100,000 values | 34, 35, 30 | 61, 61, 58 | 60, 57, 65 | Every bucket is collected; OpenSearch selects the buckets first. |

`top_hits` still creates a hit, with a term lookup for a keyword key, each time a batch brings a newer document. `composite` still compares typed values in later sources.

## What failed

- **A `terms` query as a disjunction of ranges** took 67 ms instead of 16, because Lucene tests each document of such a disjunction by itself. That exposed the same
  cost in `status:(500 OR 502)`, and led to `ColumnRangesQuery`.
- **Its first version** made the newest hits of a rare number slower: 11 to 13 ms against 6 to 10. A sort creates a scorer per range, and each scanned to the next
  match. With a shared set of empty windows it takes 8.3 to 9.3 ms against 7.9 to 10. The tables predate that fix. Conjunctions and negations of unselective
  ranges still take 10 to 40% more than before (8.2 to 9.4 ms against 6.6 to 7.7 for two ranges), which was accepted for the gain on disjunctions.
- **Decoding four packed values per load** gave 0.8 to 1.0 times the CPU, as did searches that it cannot affect. It was removed.
