# Bounding the indexing backlog

The backlog is bounded in estimated seconds, not operations, because a bound in operations let saturated nodes fall tens of seconds behind on large documents.

The first bound was 500,000 overdue operations per thread, which is about 2 s for reference documents. With 10 KB documents, wide documents or one hot shard, on 2-core nodes at
saturation, searches waited 2 to 50 s and the backlog took 17 to 25 s to drain.

| Option | Verdict |
|---|---|
| Age of the oldest due operation | Rejected by reasoning: 15 evenly loaded shards fill their batches together, and the last then waits 2 s at any ingest rate. |
| Bytes | History has no cheap byte count for a range, and bytes of text cost more than bytes of numbers. |
| Operations times the copy's recent wall-clock time per operation | Chosen. |

The estimate is briefly far too high after a promotion, whose 131,072 void slots count as operations, and when a burst follows tiny refreshes. The
ratio may therefore rise by only 0.2 per 200 ms. A backlog that a restart, failover or first search finds is exempt until it has shrunk.

Afterwards, in one closed-loop run each (3 nodes of 4 cores, so not the machines above; `seqstore bench --warmup 12 --duration 15`):

| Load | Drain, s | Slowest search, s | Bulk p99, ms | Refused |
|---|---|---|---|---|
| Reference | 3.4 | 0.8 | 92 | 0 |
| 10 KB documents | 2.7 | 2.6 | 250 | 0 |
| One shard | 5.1 | 2.0 | 205 | 0 |
| 256 MB heap, 45 shards, dynamic mapping | 2.3 | 0.4 | 77 | 0 |

Refreshes first had strict priority over merges, which would have starved merges at saturation. They now have a head start of 2 s, and merges may use half of the threads.
That change came from reading the code, and its effect was not measured separately.

Calling `Thread.yield` every 128 documents, to let write threads run sooner, did not change total CPU (411 against 414 s, medians of three). My script failed to print
the latencies that the experiment was for, so it is inconclusive, and the change was not kept.
