# Checkpoints share frames and fsyncs across shards

A bulk of generated ids now takes 3 fsyncs instead of 5 to 9, and a third fewer context switches. That saves 3 to 7 µs of CPU per document in
`steady` and `dashboards`, much less than the counts suggest, and about 2 in `scattered-ids`.

## Problem

After a write, a shard that then stayed quiet did this for each replica: a `Checkpoint` at once; after 200 ms a probe, a gap report, an fsync and an
acknowledgment; and, because that raised the retention floor, the same once more. The primary fsynced twice too. With 45 shards a shard is quiet after
almost every bulk. Each shard had its own timer, so nothing was shared.

## Design

| Part | Rule |
|---|---|
| `Outbox.sendMessageLazily` | A checkpoint, or an acknowledgment of only a persisted checkpoint, joins the next frame to its node, or leaves after 200 ms. `BarrierPassed` pushes earlier ones out, and marks the primary's `maxSeqNo`: checkpoints leave at once until they cover the mark. |
| `LazyStateWriter` | Changed checkpoints and floors of all copies of a host are logged in the first flush that appends any record, or after 200 ms. |
| Probes | Those of quiet, in-sync copies leave at multiples of 400 ms of the host's clock, after 300 ms of quiet. The floor is usually final by then, so one probe suffices. |
| Commit trigger | The commit thread is woken after the loop's pass. It used to be woken by the first append, and could fsync a state record without the batch behind it. |
| Ticks | A copy that only waits for its probe is skipped by the other ticks. |

No message or file changed, and safety does not depend on any of these delays. Odd seeds of the simulator hold lazy messages back.

## Measurements

Three nodes with `--heap 2g --setting node.processors=2`, 11,250 documents/s, 10 s after 14 s of load, the three scenarios in turn on one cluster.
The machine was busy (load 15 to 40 on 32 cores), the JIT was not finished, and the log had not wrapped, so its files were not yet recycled. CPU figures
are therefore too high for both builds. Figures are sums over the nodes, from `/proc`, for two alternating runs.

| | `steady` | `dashboards` | `scattered-ids` |
|---|---|---|---|
| Fsyncs per bulk, before | 8.9, 8.6 | 5.2, 5.2 | 6.7, 6.9 |
| After | 3.0, 3.0 | 3.0, 3.0 | 6.5, 6.5 |
| Write calls of the shard loops per bulk, before | 48, 44 | 19, 19 | 31, 31 |
| After | 33, 34 | 11, 11 | 24, 24 |
| Voluntary context switches of HTTP, loop and log threads per bulk, before | 96, 91 | 45, 45 | 60, 61 |
| After | 59, 61 | 31, 30 | 58, 55 |
| Shard loop + log thread, µs per document, before | 15.8 + 3.9, 14.6 + 4.3 | 25.0 + 17.3, 21.3 + 16.8 | 33.2 + 13.2, 28.4 + 12.6 |
| After | 14.0 + not recorded, 12.9 + 2.1 | 20.2 + 14.9, 17.8 + 13.1 | 31.5 + 12.5, 27.2 + 11.3 |
| Bulk p99 in ms, before | 397, 228 | 20, 14 | 33, 13 |
| After | 314, 256 | 20, 16 | 22, 17 |

The p99 of `steady` is that of a cold cluster. An earlier run of the new build had 46 ms in `dashboards`, and one under the profiler 56 ms in
`scattered-ids`, at a load of 28 and 40.

Only two parts were measured by themselves, in one run each:

- Removing the primary's own fsync after 200 ms of quiet took `steady` from 3.5 to 3.0 fsyncs per bulk.
- Skipping ticks took the loops from 15.6 to 14.1 µs in `steady` and from 22.0 to 21.7 in `dashboards`, which is within the noise.

## Cost

A replica's statistics lag by up to 200 ms unless a refresh, flush or read precedes them. The retention floor reaches a quiet shard's replicas after
up to about 1.2 s instead of 0.5 s.

## Rejected without a run, and wrong guesses

- **Aligning the timers alone.** It shares frames only on small clusters: on 400 nodes, the 45 copies of a node have different peers. Sharing the next fsync works at any size.
- **Parsing bulks up to 128 KiB on the HTTP event loop, or rendering their results on the shard loop.** Each saves one wake-up, about 0.7 µs per document at 100 per
  bulk, and moves work to the threads of which there are fewest. It needs a measurement at saturation.
- **Wrong guess: the commit trigger halves the fsyncs of `scattered-ids`.** It gains 4%. A node gets the batches of three primaries' nodes at different times.
- **Wrong guess: fsyncs and messages are most of the cost.** Three quarters of a loop's time is user time, with a flat profile. A node gets 4 to 40 bulks per second,
  so per-bulk code probably stays in C1 for minutes.
- `copyIsAdmittedOnlyAfterItsCheckpointIsPersisted` stopped catching its mutant: with fsyncs of 100 ms, the admission delay for lag now outlasted the last fsync. It uses 40 ms.

## What remains

`scattered-ids` still costs per shard: 45 requests and 135 small batches per bulk, 1,525 bytes sent and 1,800 logged per document, and 8 to 9 µs for
the compression on all three copies. In the loop's profile, making batches stable (`StableHistory.addBatch`, the id table, waking the indexer) takes 29%, and resolving
and stamping 11%. The next design is one compressed block per pair of nodes, which the batches of all shards refer to. It changes the log format.
The loops also tick 40 times per second while any write is recent, which is 11 of their 37 wake-ups per bulk in `steady`.
