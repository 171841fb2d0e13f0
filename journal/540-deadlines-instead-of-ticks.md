# Deadlines instead of ticks

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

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
