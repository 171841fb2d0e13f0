# A small tenant beside a flood, and the priority of the I/O threads

A small index's bulk p99 beside 160 writers fell from 423–497 ms to 139–167. **The target of three times its own plus 20 ms, 66 to 123 ms in these runs, is missed.**

The nice value was later removed; see [893](893-ping-storm-on-400-nodes.md).

## Trace

The slowest bulks waited 335 to 490 ms on the primary, which is the delay of pacing. [688](688-backlog-charges.md) charged the backlog by unindexed operations. An index that nobody searches
leaves a minute of them on purpose, and so does every replica, so the small index was charged as well. The charges now follow a decaying sum of the overdue time, from which the backlog itself is computed.

The rest was processor time at each hop: the shard thread ran for 17 ms of every 250, and waited 85 ms for a core.

## Options

`scripts/compare --scenarios beside-large-flood`, three nodes with two cores, which both generators shared. One run each, at load averages of 40 to 55 on 32 cores.

| | Small index: p50; p99, ms | Flood, documents/s |
|---|---|---|
| Before, two runs | 83; 423, and 97; 497 | 279,000; 266,000 |
| Charges by overdue time | 83; 167 | 305,000 |
| And time slices of 0.1 ms for the I/O threads | 80; 167 | 274,000 |
| Instead nice -10 for them | 46; 139 | 312,000 |

In the last run the shard thread waited 18 ms of 250, and the slow bulks followed fsyncs of 30 to 130 ms on the shared disk, or `prepare` behind the flood's parsers.

[552](552-fairness-between-indices.md) lowered the background threads instead. That needs no permission, but must include the compilers, and a safepoint then waits for threads that hardly run.
Raising the few light threads leaves the others equal. It needs `RLIMIT_NICE`, which the unit file grants.

## Elsewhere

| Alternating runs; p50, p99 in ms | Ordinary | Nice -10 |
|---|---|---|
| Bulks at 220,000 documents/s | 23, 85; 11, 52 | 15, 80; 10, 73 |
| Searches beside them | 33, 139; 20, 132 | 30, 332; 20, 132 |
| Bulks during a return at 170,000 | 23, 213 | 33, 299 |
| Searches during it | 33, 336 | 99, 1,815 |

So the median gains when the cores are full, and no gain of p99 is shown. The return was worse, perhaps because the threads of catch-ups were raised too. They no longer are.

A raised shard thread rarely waits for a core, so the [health policy](675-one-health-policy.md) now sees a shortage of processor time mostly through the indexing backlog.
