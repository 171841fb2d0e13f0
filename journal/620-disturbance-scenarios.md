# Scenarios for restarts and slow nodes

Search readiness shortens the search tail of a rolling restart, but every target for restarts is still missed by far.

## Problem

The limits of 0.3.0 under restarts were single runs of scripts outside the project. `scripts/compare` now has them as scenarios, so that a change can be measured.

## Method

Three alternating runs on a 32-core AMD EPYC virtual machine, the four scenarios side by side, each with three nodes of two cores and 4 GB of heap, `--warmup 10 --duration 50`.
The candidate had [search readiness](570-search-ready-copies-and-new-nodes.md), gradual handoffs and [less inlining](590-compiler-options.md), so the gains are not separated.
The scenarios wait for green, not for `safe_to_stop`. Each run measures its own peak, so the rates differ: 80,000 to 138,000 documents/s at 60%.

| p99 during the event, ms | 0.3.0 | Candidate |
|---|---|---|
| `rolling-restart`, searches | 39,272; 31,363; 17,301 | 9,054; 8,142; 8,071 |
| `rolling-restart`, bulks | 2,163; 1,422; 865 | 3,202; 1,290; 1,793 |
| `disk-replacement`, searches | 50,618; 47,055; 41,486 | 40,997; 35,688; 39,548 |
| `rack-return`, bulks | 508; 675; 383 | 349; 343; 532 |
| `mostly-paused`, searches | 8,440; 17,676; 11,768 | 14,211; 15,073; 5,600 |
| `mostly-paused`, bulks | 5,831; 7,975; 5,068 | 7,216; 7,947; 3,396 |

The steady search p99 was 31 to 441 ms. No answer was wrong and no document failed. Searches failed in `rolling-restart` on the candidate (7, 4 and 1), and in `disk-replacement` on 0.3.0 (9, 0 and 1).

Those failures of the candidate were [a bug of the load generator](560-mixed-traffic.md) while no node was ready. It and the wait of readiness, which is now reverted, also affect the
candidate's other figures, so measure again before a comparison.

## Wrong guess

Search readiness was expected to help `disk-replacement` most. Green does not include it, so an operator who waits only for green still replaces the last searchable copy.
