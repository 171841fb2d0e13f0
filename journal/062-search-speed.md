# Search speed: batches, block bounds and segment statistics

Histograms and terms aggregations became 2 to 24 times cheaper; the latency comparison on a large index ran on an overloaded machine and does not settle p99.

## Design

Matches move in batches of 1,024 documents, and columns are read with one call per batch. Sorted searches visit the blocks with the best value bounds first,
and read each backwards for a descending sort, because in document order every newer log line would enter the heap. Terms are translated to shard-wide keys on
first use. Global ordinals were not built: they would be recomputed after each refresh.

## Each change's gain

Thread CPU of the query phase in ms, the minimum of repeated calls in one process per version. One shard held 1,000,000 generated documents in 120 unmerged
segments, and a time range matched 750,000. Unchanged code varied by up to 50% between processes.

| Change | Request | Before | After |
|---|---|---|---|
| Count a block from its bounds | Date histogram, 1 min | 4.6 | 0.19 |
| | The same with a word filter | 3.6 | 1.7 |
| Term frequencies for whole segments, else counts by ordinal | Terms on `service.name` | 22.2 | 0.98 |
| | The same with a word filter | 11.4 | 4.3 |
| | Terms on `user.id` | 374 | 39 |
| One loop per step, and the last bucket of each parent | Terms with a nested date histogram | 23.4 | 9.4 |
| Bucket number by division, with a direct-mapped cache | Date histogram, 100 ms | 67 | 7.4 |
| | Histogram of `http.bytes` | 71 | 5.6 |
| Read terms in ordinal order | Cardinality of `user.id` | 136 | 15 |

The wrong guess was that remembering two buckets suffices because logs are sorted. With 2 s of jitter and 100 ms buckets nearly every value missed.

Unchanged: rare term 0.1, common term 0.2, newest 500 0.2, phrase 12.5, percentiles 82. Terms on the unique `trace.id` still take 600 to 900.
In a profile of the mixed load, nested bucket assignment was 28% of the search threads' time (before its change), phrases 21% and fetching 10%.

## Against OpenSearch 3.5

`SearchBenchmark --replicas 0 --duration 35 --search-rate 20`: 3 nodes of 4 cores, 12 shards, 4.4 to 5.5 million documents, 10,000 documents/s of ingest,
alternating runs. Other work shared the cores (load average 80 to 108 on 32 cores), and each cell has 70 samples, so p99 is the slowest request.
Each cell has p50 / p99 in ms for three runs.

| Search | seqstore | OpenSearch |
|---|---|---|
| Rare term | 16 / 119, 20 / 70, 39 / 728 | 47 / 401, 96 / 2821, 43 / 108 |
| Common term | 18 / 225, 22 / 214, 39 / 665 | 28 / 327, 64 / 3041, 24 / 116 |
| Phrase | 62 / 256, 70 / 178, 100 / 624 | 113 / 526, 206 / 3488, 109 / 332 |
| Newest 500 | 24 / 177, 27 / 164, 55 / 1063 | 70 / 333, 147 / 3813, 53 / 219 |
| Histogram | 19 / 118, 23 / 113, 50 / 678 | 45 / 219, 88 / 2376, 40 / 160 |
| Filtered histogram | 23 / 149, 21 / 85, 39 / 924 | 44 / 284, 124 / 2129, 42 / 135 |
| Terms | 22 / 233, 26 / 66, 38 / 802 | 51 / 318, 100 / 2071, 46 / 90 |
| Filtered terms | 30 / 153, 28 / 95, 43 / 1053 | 37 / 344, 93 / 2229, 32 / 90 |
| Log volume | 45 / 136, 45 / 135, 67 / 687 | 144 / 472, 215 / 2363, 131 / 419 |
| Log panel | 49 / 501, 43 / 110, 65 / 892 | 145 / 489, 296 / 4672, 137 / 307 |

Server CPU, ingest included, was 2.08, 1.18 and 1.05 cores against 3.42, 3.71 and 3.12. seqstore lost every p99 in the third run. An integration test overlapped
that run and OpenSearch's second, which is the likely cause of both outliers, but a quiet machine is needed to confirm it.
