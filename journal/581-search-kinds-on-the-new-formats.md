# 64 kinds of search on the new formats

The target of being behind OpenSearch on fewer than 10 kinds is missed: seqstore is behind on 43 of these 64, and 0.1.0 on 42, one of which it refuses. Against 0.1.0, the geometric mean is 7% slower: 15 kinds are more than 1.5 times
faster, mostly aggregations, and 19 are more than 1.5 times slower, mostly because of sealed sources and of the smaller index.

## Method

The requests of [261](261-search-cpu.md) were not kept. This set has the 27 kinds that it names and 37 others, so its count cannot be compared with the 29 there.
It differs in three more ways: most aggregations have a time range that covers 90% of the documents, sorts return 100 hits with their sources, and the CPU is that of all threads but the compilers and the collector.

The data is 2,000,000 documents of the reference corpus with the five further fields of 261, in one shard after a forced merge. OpenSearch 3.5 had its query cache, request cache and concurrent
segment search off. Patterns, prefixes and fuzzy terms changed in every request, so that the segment cache could not answer them; `phrase` is answered from it.
Values are CPU milliseconds per request in three passes of 0.2 s, each after an equal warm-up, on all systems at once. The load average was 30 to 40 on 32 cores, and the new build's process was the youngest.
Differences under 30% mean nothing. Totals, sort values, scores and buckets equalled those of 0.1.0, except for percentiles, whose sketch changed; the varying patterns were not compared.

## Changes

| Change | Evidence | Gain, in single passes of builds that also differ in other commits |
|---|---|---|
| Bit sets become batches a word at a time | `FixedBitSet.intoArray` had 72% of the samples of `avg` in a time range | `terms number` 80 to 29, `cardinality` 82 to 19, `log volume` 84 to 30 |
| Small integers are summed per batch | A further 11% of those samples | With the first change, `avg` 80 to 12 |
| Composite keys are found by hash | The tree had 58% of the aggregator's samples | `composite time` 278 to 170, `multi_terms` 557 to 305 |
| Four column values per load, decoded in separate loops | Linear blocks had made sparse columns slower than in 0.1.0 | `sort tags` with 10 hits 48 to 26, `terms tags` 45 to 26, `exists and term` 12 to 7.5 |

The JVM's lower inlining limits were suspected of the other regressions. Without them only the two kinds on tags got faster, which the last change also achieved.

## What remains

| Kinds | Cause |
|---|---|
| Sorts other than by time, newest hits of a rare value, `common term` | A scattered hit costs 0.3 to 0.5 ms, because every column of its sealed block is decoded up to it. With 10 hits, `sort number` takes 7.7 ms against 3.7. |
| `match OR`, `match AND`, `sloppy phrase`, `filtered histogram`, `regexp`, `terms query keywords` | Terms of templates and keywords have no postings, so groups of a column are scanned. They take twice the CPU of 0.1.0 or more. |
| Counts of numbers, ranges and addresses, `range agg` | OpenSearch has a tree of values. No such index was built, because it costs disk and ingest CPU. |
| `nested terms`, `percentiles in terms` | A hash lookup per document and level, in two passes. |
| Suffixes | Every term is decoded with its entry. |

## Results

| Search | OpenSearch | 0.1.0 | Now |
|---|---|---|---|
| sort tags | 5.4, 5.3, 5.2 | 25, 27, 23 | 24, 31, 26 |
| sort sparse keyword | 9.5, 9.3, 9.4 | 12, 12, 12 | 46, 48, 47 |
| after sparse number | 6.0, 6.2, 6.4 | 17, 18, 17 | 53, 52, 52 |
| stats sparse | 30, 33, 33 | 77, 72, 74 | 8.0, 8.0, 8.5 |
| terms tags | 18, 18, 21 | 77, 83, 102 | 20, 21, 20 |
| range sparse | 1.4, 1.6, 1.3 | 5.0, 4.3, 4.3 | 6.2, 5.7, 5.3 |
| exists and term | 2.6, 2.7, 2.4 | 7.5, 7.4, 6.8 | 7.7, 7.5, 6.9 |
| sort unique keyword | 15, 15, 16 | 10, 11, 12 | 37, 40, 43 |
| after ties | 149, 159, 139 | 51, 63, 71 | 72, 62, 46 |
| top_hits 200 | 158, 166, 165 | 162, 139, 187 | 137, 106, 89 |
| two numbers OR | 2.6, 2.8, 2.9 | 6.3, 6.5, 6.4 | 6.2, 5.9, 5.7 |
| terms query numbers | 3.0, 3.4, 3.6 | 7.9, 7.4, 8.9 | 7.5, 7.0, 7.4 |
| filters | 56, 51, 50 | 12, 12, 12 | 14, 15, 14 |
| missing | 36, 39, 41 | 16, 17, 16 | 14, 14, 12 |
| range agg | 2.1, 2.5, 2.4 | 14, 14, 14 | 14, 15, 14 |
| composite keywords | 105, 85, 105 | 167, 151, 146 | 55, 76, 64 |
| composite time | 120, 117, 131 | 297, 319, 339 | 180, 192, 236 |
| terms unique 7% | 92, 107, 95 | 124, 122, 135 | 138, 118, 128 |
| infix id | 266, 237, 255 | 128, 115, 127 | 93, 139, 118 |
| infix text | 213, 169, 192 | 176, 165, 138 | 207, 221, 188 |
| after number | 7.7, 7.7, 7.6 | 14, 15, 13 | 50, 46, 48 |
| count number | 1.8, 1.7, 1.9 | 3.7, 3.7, 3.8 | 3.7, 3.5, 3.5 |
| count doubles | 1.8, 1.1, 1.7 | 12, 11, 12 | 12, 11, 13 |
| after keyword | 11, 9.4, 11 | 15, 14, 16 | 50, 40, 43 |
| suffix id | 74, 75, 86 | 126, 131, 119 | 112, 105, 106 |
| suffix text | 92, 70, 102 | 151, 147, 173 | 208, 210, 262 |
| percentiles in terms | 236, 247, 350 | 285, 436, 562 | 435, 239, 387 |
| rare term | 1.9, 1.1, 1.9 | 1.3, 0.8, 1.4 | 2.4, 1.1, 2.2 |
| common term | 2.5, 1.8, 2.7 | 3.4, 2.6, 3.5 | 6.9, 5.3, 6.4 |
| phrase | 4.4, 3.9, 4.9 | 2.9, 2.5, 3.0 | 3.7, 2.6, 3.3 |
| newest 500 | 70, 71, 80 | 4.7, 3.8, 4.7 | 6.5, 5.6, 6.9 |
| histogram | 3.2, 2.4, 3.3 | 7.4, 6.9, 7.5 | 5.1, 4.1, 4.5 |
| terms errors | 4.5, 4.2, 4.6 | 5.8, 5.7, 5.8 | 6.1, 6.3, 6.3 |
| filtered histogram | 6.4, 7.0, 7.3 | 4.3, 4.5, 4.8 | 10, 10, 10 |
| log volume | 101, 110, 114 | 82, 88, 85 | 32, 28, 28 |
| prefix | 3.2, 3.1, 3.2 | 2.5, 2.6, 2.4 | 4.4, 4.1, 3.8 |
| keyword wildcard | 5.1, 5.4, 5.4 | 4.5, 6.1, 6.1 | 8.7, 7.9, 14 |
| two ranges | 5.9, 5.9, 5.3 | 9.3, 9.5, 9.5 | 9.1, 10, 9.4 |
| many terms | 41, 40, 42 | 79, 106, 87 | 25, 28, 26 |
| cardinality | 36, 46, 39 | 77, 84, 64 | 16, 16, 14 |
| percentiles | 234, 243, 224 | 348, 359, 226 | 101, 91, 103 |
| nested metrics | 141, 154, 151 | 168, 177, 145 | 124, 103, 110 |
| match OR | 4.8, 5.4, 5.5 | 5.2, 5.5, 5.4 | 13, 12, 12 |
| match AND | 6.3, 6.5, 6.8 | 6.7, 6.6, 7.3 | 22, 16, 18 |
| sloppy phrase | 9.0, 9.4, 10.0 | 7.8, 7.9, 7.9 | 24, 18, 16 |
| fuzzy | 6.4, 6.9, 6.8 | 8.0, 8.4, 8.6 | 12, 11, 12 |
| regexp | 3.5, 4.2, 4.0 | 2.6, 2.8, 2.6 | 6.8, 6.5, 5.8 |
| cidr | 1.5, 1.8, 1.7 | 17, 17, 16 | 16, 13, 14 |
| count keyword | 2.5, 2.8, 2.6 | 4.1, 4.2, 4.1 | 3.6, 3.9, 3.6 |
| negation | 12, 10, 11 | 6.6, 6.3, 6.5 | 3.6, 3.6, 3.7 |
| terms query keywords | 8.6, 8.3, 8.4 | 3.8, 3.5, 3.4 | 9.5, 7.8, 8.9 |
| newest rare number | 8.3, 7.9, 7.6 | 9.2, 9.4, 8.1 | 15, 15, 13 |
| newest keyword | 5.6, 6.2, 5.6 | 5.9, 7.0, 6.2 | 30, 32, 25 |
| oldest | 4.0, 4.0, 4.0 | 2.3, 2.2, 2.4 | 3.8, 4.0, 4.1 |
| sort number | 7.0, 7.4, 7.8 | 7.9, 8.1, 9.5 | 43, 42, 41 |
| sort double | 7.1, 6.6, 7.0 | 9.0, 8.9, 8.5 | 34, 44, 37 |
| avg | 29, 27, 27 | 73, 71, 69 | 9.2, 8.8, 9.1 |
| max | 21, 18, 18 | 0.8, 0.9, 1.1 | 1.3, 0.9, 1.1 |
| terms number | 68, 64, 57 | 74, 95, 85 | 25, 28, 25 |
| numeric histogram | 87, 66, 78 | 20, 24, 23 | 23, 25, 23 |
| nested terms | 298, 262, 282 | 546, 473, 498 | 631, 454, 519 |
| multi_terms | 1,550, 1,140, 1,210 | Unsupported | 257, 248, 300 |
| terms by metric | 135, 135, 133 | 103, 139, 96 | 51, 40, 62 |
| terms ip | 34, 41, 42 | 41, 38, 46 | 39, 44, 41 |

## The port to 0.4.0

The figures above are those of commit 3c681986, on formats that 0.4.0 does not have. It has the first three changes. Measured as in [610](610-dynamic-numbers.md), with equal answers, in ms:

| Aggregation in a time range | 0.3.0 | Ported |
|---|---|---|
| `avg` of integers | 26, 32, 32 | 24, 19, 18 |
| `terms` on 200 numbers | 31, 36, 32 | 26, 26, 29 |
| `multi_terms` | 162, 154, 150 | 113, 112, 122 |

That is 1.2 to 1.7 times faster, where the commit measured 2 to 8. The machine was overloaded, and the changes were not measured one at a time.
