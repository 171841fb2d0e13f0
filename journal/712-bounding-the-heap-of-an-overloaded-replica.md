# Bounding the heap of an overloaded replica

On 40 machines, a node that was a replica of 6,000 shards, with 39 senders and about 700,000 documents per second on offer, died of
`OutOfMemoryError` within 80 s with a 6 GB heap. There is no heap dump. Reading the code found three defects, and each could cause it.
**That run was not repeated with the fixes.**

| Defect | Fix |
|---|---|
| Commits stall while unflushed data is at three times its budget. But every flush commits the log, and the stalled thread reported that position, so writes were still acknowledged. | No position is reported during a stall. |
| While the log was too long, the scheduler flushed only the oldest copy, with about five fsyncs each, and never relieved the heap. | Above twice the budget, the heap comes first. A selection takes one more copy per 100, and four threads flush them. |
| Each primary bounded its own bytes in flight, and nothing bounded their sum at the receiver. | `ReceiveBudget` discards batches above 1/8 of the heap. The protocol treats them as lost. |

To stop reading the connection would avoid the resends. It would also hold back the acknowledgments and barriers behind the batches,
which are what frees the heap.

## Measurements

Three nodes with 2 cores and a 384 MB heap each, one index of 1,000 shards, 32 writers without a rate limit, 50 s. One run each, on a busy machine.

| | Before | After |
|---|---|---|
| Full collections | 19 | 0 |
| Largest resident size | 582 MB | 486 MB |
| Documents per second | 275,000 | 290,000 |
| Bulk p99 | 374 ms | 274 ms |

Neither build ran out of memory, so this shows less heap pressure and does not reproduce the failure.

A build with a receive budget of 256 KiB took 32 concurrent bulks with client ids without a failed document or a wrong answer, at a p50 of 0.9 s.

## Open

- With 450 copies per node, a shard request took 80 ms at the median on hosts that were 62% busy. The suspect is the 50 ms between commits
  while flushes lag, which concurrent flushes should make rarer. That is not measured.
- Batches that a copy holds above a gap count towards neither bound once they are durable. Only their primary limits them.
