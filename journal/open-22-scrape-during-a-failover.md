# open-22: A scrape during a failover missed a shard or counted it twice

**Found by** the review of the documented limits. Each node reports the usage of its primaries, and the manual said to sum them.

**Cause.** Nodes are scraped at different times, and a dead one not at all. No division of a total among nodes that can fail gives a right sum at every time.

**Fix.** The scrapes now show whether their sum is complete. Each shard of a stream has a weight, the weights add up to exactly 1, and `seqstore_data_stream_coverage_ratio` has those of a node's primaries.
The documented query drops a sum unless that of the weights is 1. They differ by a hash of 24 bits, so one missing and one repeated shard do not cancel. The plain sum is as before.

| Rejected | Why |
|---|---|
| A series for each shard on each copy, with `max` | Tens of thousands of series per node. |
| One node reports the totals | Its scrape would ask every node, and wait for a paused one just when metrics matter. |
| NaN for a while after a promotion | It needs the scrape interval, and misses the time before a failure is detected. |

**Cost.** One more series per stream and node. The query has a gap during a failover, for one scrape at a rollover, and while a node of 0.4.0 has a primary of the stream.

**Tests.** `UsageIT`, `ShardCoverageTest`.
