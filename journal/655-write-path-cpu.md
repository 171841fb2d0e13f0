# CPU of the write path

Fewer visits of each copy, and fewer wake-ups, make the shard loops about a fifth cheaper in `500-indices`, and a tenth in `scattered-ids`. **The budgets are missed:** 2.5 µs in `dense`, 10 in `dashboards`, and half in `500-indices`.

## Profile

Three nodes of two cores on a 32-core virtual machine with a load average of 30 to 65, one run each, 25 to 45 s after the start, so compilation had not ended. µs per document, before the changes:

| Threads | `dense` | `dashboards` | `scattered-ids` | `500-indices` |
|---|---|---|---|---|
| Shard loops | 1.8 | 13.9 | 30.6 | 32.0 |
| Log | 0.9 | 10.2 | 10.7 | 4.5 |
| HTTP sockets | 0.8 | 6.2 | 3.7 | 1.6 |
| HTTP workers, with validation and compression | 2.3 | 7.3 | 3.8 | 4.2 |
| Timer thread | 0.07 | 0.7 | 0.6 | 0.7 |

A bulk of generated ids woke the shard loops 10 to 12 times, at about 150 µs each whatever its size. With many shards, the samples fall on the first access to each copy's objects.

## Changes

Variants in one row ran at the same time on the same cores, unless stated.

| Change | Gain by itself |
|---|---|
| [Deadlines](540-deadlines-instead-of-ticks.md), a checkpoint left to its copy's next batch for 100 ms, and a fast path in the tail of batches; not timed apart | Shard loops 30.3 to 25.1 in `500-indices`, 31.1 to 29.0 in `scattered-ids` |
| No checkpoint message between close batches | 25.1 to 24.2, and 29.0 to 28.6: near the noise |
| Rendering on the connection's thread | A third fewer wake-ups of the workers in `dashboards`. The two kinds of HTTP thread took 13.8 instead of 14.2: within the noise. |
| [Commits on the shard loop](543-commits-on-the-shard-loop.md) | 31.9 to 27.3 with bulks of 100, in consecutive runs |
| One periodic check instead of a timer per shard request, and one hand-off of all groups of a bulk; not timed apart | Shard, log and timer threads 42.6 to under 40.8 in `scattered-ids`, with 2,000 context switches per second instead of 4,500, workers included |
| Unwritten batches in a list | The tree insertion was 8% of the loop in `scattered-ids`. Not timed. |

## Not adopted

| Option | Result |
|---|---|
| `O_DIRECT` | [Slower](543-commits-on-the-shard-loop.md) with the end marker |
| `-XX:G1HeapRegionSize=8m` | At 56,000 documents/s and 4 GB: 31 marking cycles against 28, pauses of 3.2 s in total against 4.0, and 1.6 µs of collection against 1.9. Arrays of over 4 MB still start the cycles. Too little on so noisy a machine. In `dense` with the new indexing: 14 cycles against 25, but 1.5 µs against 1.4. |
| `-XX:MinHeapFreeRatio=70` | The guess was that cycles run back to back because G1 commits only twice the live data. It committed 2.0 GB instead of 1.5, for 14 cycles against 13. In `dense` with the new indexing it had 9 cycles against 25 and 0.6 µs against 1.4, but committed all 4 GB, and other load disturbed that run. Worth repeating on a quiet machine. |
| A hash table of action lines | Parsing them is 0.9 µs in `500-indices`. Not built. |
| Pooled frames and batches | Copies are under 3% of a shard loop in `dense`, and a batch outlives its frame. Not built. |
| One request per pair of nodes | Requests already share a socket write, and their own cost was 4% of the loop in [544](544-bulks-with-client-ids.md). Not built. |

## What remains

In `dense`, with column batches, the shard loops take 2.0 to 2.2 µs, the log's thread 0.4, and the HTTP sockets, which now also render, 1.1. That is no less than before the changes, in runs on a busier machine.

With client ids, making a batch stable is a quarter of the loop: the id table, and waking the indexer. The rest is flat. Only fewer batches per copy can halve it, by the second
protocol path of [544](544-bulks-with-client-ids.md), or by letting small tenants share a shard.
