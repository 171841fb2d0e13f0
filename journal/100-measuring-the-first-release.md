# Measuring the first release

Every cost target is met with margin; bulk p99 during catch-up misses its target, and gets meet theirs only narrowly.

[Performance](../docs/performance.md) has the figures. These are the runs behind the ones that vary most.

## Gets

| Round | seqstore | OpenSearch | Ratio |
|---|---|---|---|
| 1 | 129,702 | 33,480 | 3.87 |
| 2 | 60,668 | 30,075 | 2.02 |
| 3 | 78,451 | 40,164 | 1.95 |

One build varied by a factor of 2, as in [171](171-get-throughput.md), which has the profile and the designs that were tried.

## Bulk p99 during catch-up

The figure is the mean of the p99 of each second, and a second has only 11 bulks. Catch-up lasts one second, so it rests on two
or three slowest bulks.

| Sharing the machine | Steady, ms | During catch-up, ms | Ratio |
|---|---|---|---|
| `overwrite` | 16.4, 16.5, 14.3 | 23.2, 31.7, 32.6 | 1.41, 1.92, 2.28 |
| `get` | 18.6, 31.7, 52.7 | 47.6, 56.7, 48.8 | 2.56, 1.79, 0.93 |
| Each other, with the ahead-of-time cache | 33.4, 22.1, 22.9 | 24.1, 78.4, 12.0 | 0.72, 3.54, 0.52 |

The first guess was that `overwrite` on the same disk caused the miss. The second series, with a quiet disk, disproved it.
The median rises from 7 to 11 ms and the tail stays raised for 4 s after the join, until the copies are search-ready. In that time a new JVM
is required for every write while it compiles and indexes its backlog. [Delayed admission](141-failover-trace.md) helps only a
copy that lags by 175 ms. Always delaying admission until the node is warm would meet this target and miss the one of 3 s; it was not built.

## Runs that shared a disk

OpenSearch's `fixed-rate` p99 was 1,628, 92 and 3,058 ms while `search` ran on the same disk, against 84 to 163 ms in an earlier
series. The documented ratio uses its best run and seqstore's worst.

## The command line

`seqstore ingest` loads 165,000 documents/s, limited by its one reading thread; that was left. A line of 3 GB exhausted its heap,
and one of 150 MB ended the load with status 413. Both are now rejected alone. Stopping at an invalid index name first made the
command exit with status 0, because its error handler read a list that had been cleared; the test for the change found that.
