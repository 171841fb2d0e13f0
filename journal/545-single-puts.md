# Single PUTs, and other shapes

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

The second HTTP thread cost each PUT about 27 µs of CPU, but hardly any throughput. Single writes now share every second HTTP thread, and run 4 to 15% faster than in 0.1.0.

## PUTs

PUTs had fallen from 17 to 10 times OpenSearch's rate, and the second HTTP thread of [271](271-get-variance.md) was the suspect. Three nodes with `node.processors=4` and the client shared an
8-core virtual machine. Figures are for 64 connections, in alternating runs of 10 s.

| Build | PUTs per second | HTTP threads, µs per PUT |
|---|---|---|
| 0.1.0, two HTTP threads | 9,929; 10,391; 12,885 | 109; 102; 82 |
| This release before the change, two | 8,826; 8,938; 11,915 | 110; 106; not read |
| The same, one | 9,445; 9,071; 11,498 | 82; 79; not read |

The thread explains 8% of the CPU and at most 7% of the rate, not a factor of 1.7. The same build varied by 30% between minutes, and OpenSearch by a factor of 2.4 in the runs that showed the fall, so
the fall was probably noise. OpenSearch was not run again.

A connection whose last four requests were writes of up to 4 KiB now moves to the even thread of its pair, by the mechanism of [542](542-writes-on-one-thread.md). Gets keep both threads. With that and the changes of [544](544-bulks-with-client-ids.md),
on a quieter host: 14,030, 15,116 and 16,453 per second against 13,259, 14,553 and 14,292 for 0.1.0, at 2.2 context switches per PUT instead of 2.8.

## Shapes

Three nodes of two cores, 45 shards, 11,250 documents/s and bulks of 1,000 unless stated; one run of 8 s each after 70 s of warm-up. CPU is µs per document in the HTTP, shard, log and flush threads. Sealing is not included,
whereas the flush thread of 0.1.0 compressed small batches.

| Shape | CPU: 0.1.0 | Now | Ratio | Switches per bulk: 0.1.0 | Now | p99 ms: 0.1.0 | Now |
|---|---|---|---|---|---|---|---|
| Bulks of 1, at 1,000/s | 1,551 | 1,341 | 1.2 | 20 | 16 | 9 | 9 |
| Bulks of 10, at 5,000/s | 196 | 128 | 1.5 | 24 | 12 | 10 | 12 |
| Bulks of 100 | 50.3 | 28.0 | 1.8 | 39 | 14 | 14 | 8 |
| The same with TLS | 54.3 | 35.9 | 1.5 | 45 | 19 | 18 | 9 |
| The same at a tenth of the rate | 95.8 | 44.2 | 2.2 | 80 | 22 | 8 | 10 |
| The same at ten times the rate | 15.1 | 12.0 | 1.3 | 21 | 14 | 18 | **396** |
| Bulks of 1,000 | 15.0 | 9.5 | 1.6 | 85 | 27 | 18 | 17 |
| The same with gzip | 16.6 | 11.4 | 1.5 | 84 | 28 | 20 | 23 |
| Bulks of 10,000 | 9.5 | 6.6 | 1.4 | 449 | 184 | 111 | 65 |
| Client ids, bulks of 200 | 50.7 | 36.1 | 1.4 | 48 | 25 | 21 | 18 |
| The same with 400 shards | 125 | 84 | 1.5 | 79 | 28 | 149 | 65 |
| Overwrites, bulks of 200 | 60.3 | 46.8 | 1.3 | 53 | 25 | 34 | 17 |

The worst ratios, at a thousand requests per second, were not improved further. There each request still has its own three fsyncs and five messages.

The p99 at ten times the rate is a regression that this entry does not fix. A repetition on a busy machine had collection pauses of 260 to 500 ms, with over 1 GB left in the heap after them.
