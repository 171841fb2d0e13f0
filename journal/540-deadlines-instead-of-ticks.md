# Deadlines instead of ticks

A shard loop sleeps until its next deadline. With 1,000 idle copies it takes 0.045% of a core instead of 0.4%, and the storage threads 0.02% instead of 0.4%.

## Problem

The loops ticked 40 times per second while any write was recent, and flushed every copy once per second. In `steady`, ticks were 11 of 37 wake-ups per bulk
([410](410-lazy-checkpoints.md)). Three storage threads visited every copy six times per second ([400](400-idle-wake-ups.md)). The last commit with the periodic tick is 4d1132ca.

## Design

| Copy | Visited |
|---|---|
| With a running timeout | Every 25 ms. A write that completes sooner cancels its tick. |
| Waiting only for its probe | At multiples of 400 ms |
| Unsettled: not open, a peer out of sync, or tombstones to expire | Every second |
| Any other | Every 30 s, as a safeguard |

The host reads its clock in every pass. Sleep up to its deadline counts as running time, and a later wake-up as a pause. The simulator ticks a host only when
the host asks for it, so a missing deadline fails the liveness check. Sets of copies are bits in the copy instead of hash sets, and an fsync visits only the copies that wait for one.

The storage threads check once per second while the log grows, and every 20 s once it has not grown for 40 s. The commit thread has no timer.

## Measurements

Three nodes of two cores on an 8-core virtual machine, one run of 12 s each, together with the [turns](541-turns-of-generated-ids.md), which were not timed apart:

| Shard loops | Before | After |
|---|---|---|
| `steady`: context switches per bulk; µs per document | 22.5; 5.4 | 13.8; 4.1 |
| `dashboards` | 9.7; 21.6 | 8.8; 17.4 |

The other threads of that `dashboards` run were 11% cheaper too, without any change, so about half of its gain is noise.

The idle figures are one run of 40 s on a busy 32-core machine, 90 s after the last write. The whole node took 0.96% then: 0.35% on the control lane, 0.23% compiling, and 0.22% in the controller.

## What the sweep had hidden

- A change of the link conditions took effect only because every copy was flushed within a second. A scenario caught it.
- `forcedPromotionSucceedsOnANodeThatIsDeletingItsCopy` assumed that a node whose metadata response was lost catches up within 1 s. With the new random stream that took 1.67 s. It now waits for the metadata.

## The port to release 0.4.0

The sections above describe commit 3c681986. What differs on main:

- A loop ticks at least every 250 ms, because the health monitor takes a missing tick for a stalled thread. The host's rule for pauses is therefore unchanged.
- A tick visits only the busy copies. It had asked every active copy whether it was quiet: 12% of the loop in `500-indices`.
- The storage threads keep their intervals, but skip a scan of all copies until the log has grown by 1 MiB, or 2 ms per copy (at most 10 s) have passed. The old rule
  waited for 40 s of silence, so one write a minute kept the full cost, and a node of ten copies waited 20 s for nothing.
- `ShardId` has its own hash. The generated one gave the 5,000 shards of 20 indices 839 values, and `Map.copyOf` probed linearly through them in each usage report.

Percent of a core per node with 5,000 copies, on a busy machine, one run of 20 s each: 40 s after the last write before the changes, and 130 s after it with them, when no tombstone was left to expire. All three nodes are controllers.

| Threads | Before | After |
|---|---|---|
| Shard loop | 1.78 | 0.06 |
| Flush, merge, compaction; after, also sealing | 2.25 | 0.24 |
| Indexing timer, which the new indexing pipeline replaced | 0.88 | Under 0.02 |
| Control lane, heartbeats, health, usage reports | 0.99 | 0.80 |
| Raft, controller, rebalancer | 0.80 | 0.67 |
| Compiler and the rest | 0.73 | 0.42 |
| **Node** | **7.43** | **2.19** |

The target of 2% is missed on a controller. A node without that role was not measured. Heartbeats and Raft's timers are unchanged: what remains of them is the price of
their wake-ups, and [571](571-idle-controller-and-raft-heartbeats.md) has the only design that lowered it.

The gain under load is in [655](655-write-path-cpu.md).
