# Structure of the replication core

One range message serves live writes, resync, catch-up and gap repair, and a node that missed 1,467,000 operations was in sync 1.0 s after it joined.

## One message for four jobs

The design names four procedures that move operations. Written separately, each needs its own handling of duplicates,
reordering and voids. `Replicate(from, to, keptRanges, batches)` instead states the primary's whole content for a range;
whatever it does not list is void. The statement is true for the whole term, so it can be applied in any order and any
number of times. `HistoryStream` keeps a set of unsent slots per copy: reconciliation fills it once, and gap repair adds
to it. Only this design was built.

- **Voids above the global checkpoint need no recovery.** After a restart they are unconfirmed, which equals empty. The
  WAL records a void only if it removes an operation or raises `maxSeqNo`.
- **Resend only on evidence.** A timer that resends data doubles the load on a copy that is merely slow. The timer sends
  a probe on the same connection, and the answer lists what arrived, fsynced or not.
- **The receiver grants the catch-up window.** It divides one byte budget among its copies, so no recovery queues for a
  slot and no sender needs to know the others.
- **Handlers record, `flush` acts.** One pass of the event loop sends one acknowledgment and checkpoint per copy.

## Catch-up

One run of `scripts/compare --systems seqstore --scenarios catch-up`, with the rate raised to 45,000 documents/s to
shorten the absence: 45 shards, 3 nodes of 4 cores, a shared machine at load average 70.

| Replayed | Join to in sync | File bytes | Bulk p99, steady | Bulk p99, catch-up |
|---|---|---|---|---|
| 1,467,000 | 1.0 s | 0 | 44.7 ms | 52.6 ms |

The first version met the 3 s target, so window and chunk sizes were never tuned.

## Additions to the protocol

1. **Stamped predecessors can be wrong.** An operation names the version it supersedes, and the search index and
   compaction rely on that. A write can be acknowledged above a gap, so its predecessor can be rolled back, which would
   leave two live versions in the index. Waiting for the predecessor to be stable would cost a round trip per write of a
   hot key. `PredecessorRepair` instead corrects the pointer as the batch becomes stable, only within one window above a
   void.
2. **A retry that stores nothing leaves no batch** to stop its delayed original. The primary remembers the attempt
   number of retried requests.
3. **Request ids outlive compaction.** Otherwise a late retry of an overwritten write would execute again.
4. **"Written since the first attempt" has no clock.** A write can depend on a rolled-back original only if it lies
   above a slot that the promotion voided. A promotion without such a hole, the usual case over TCP, fails no item.
   After two or more promotions the primary assumes the worst.
5. **Files record the incarnation that created them.** A delayed admission can commit after a corrupt copy was recreated
   empty under the same copy id, and that copy must not be promoted.
6. **Admission waits for the persisted checkpoint**, and **a file copy ends its session**: see
   [013](013-simulator.md).

## Slow copies

| Version | Rule | Result |
|---|---|---|
| 1 | Remove after 1.8 s without progress, if enough other copies are progressing | With both replicas at 2.5 s per fsync, the second was removed the moment the first finished (scenario test). |
| 2 | A copy counts toward the minimum only 0.9 s after its own stall | No removal in that scenario. |
| 1, 2 | Remove after consecutive lags above 400 ms total 5 s | On a real disk capped at 20 IOPS, throughput stayed at 13% for 12 s, because one short lag reset the sum. A 300 ms disk was never removed. |
| 3 | Lags above 175 ms total 4 s; a short lag takes a quarter off | A simulated 250 ms disk is out within 25 writes. |

Lag is measured against the primary's own fsync, so load on all copies counts against none. A removed slow copy first
rejoined after a backoff, and slowed writes again each time. It now follows the live stream without being required
until it has gone 1 s without lag.
