# Fair scheduling of searches

The first sections describe commit 3c681986, and [the last](#the-port) what main has.

Beside four wildcard searches on another index, a search of 20 ms takes 22 to 23 ms instead of 2.9 s, and bulks take 12 to 14 ms instead of 16.

## Problem

One queue served all searches, and a shard search kept its thread until it ended. One tenant took another's search from 33 ms to 16 s. The last commit with that pool is 60768b65.

## Options

| Option | Verdict |
|---|---|
| A fair queue of whole shard searches | Not built. A wildcard holds a thread for seconds. |
| Resumable searches, by segment or window | Not built. Every collector and aggregator would need explicit state, and one term scan is still long. |
| Virtual threads | Not built. They are not preempted, and a page fault blocks the carriers that coordinators need. |
| A lower `nice` value for heavy searches | Not built. A thread cannot raise it again, and one with a low priority delays safepoints. |
| A thread per started job, which pauses at the existing cancellation checks | Chosen. The successor starts at once, so code without checks costs it only a share of the core. |

`FairQueue` is pure. Indices share by start-time fair queuing. Within an index the order is the arrival time plus ten times the consumed time: strict "least consumed first"
would under overload start every search and finish none. Interleaving holds more heap than running in turn, so it ends at a quarter of the budget.

## Measurements

Three nodes with two cores each on a quiet machine. Four clients repeat four infix wildcards on 4M documents. The probe is a terms aggregation on another index, or a term search on the same one, ten times a second.
Bulks have 1,000 documents. Milliseconds, p50 / p99, idle and then busy; each row adds one change. The first two rows were run once and the others twice, alternately. The builds differ in other commits too.

| Build | Other index | Same index | Bulk | Wildcards per second |
|---|---|---|---|---|
| Before (870bb61b) | 19 → 2,875 / 3,128 | 13 → 3,239 / 3,319 | 12 → 16 / 54 | 0.96 |
| Scheduler | 23 → 45 / 88 | 18 → 28 / 55 | 13 → 21 / 41 | 0.60 |
| Checks in the term scan | 19 → 27 / 93; 21 → 30 / 51 | 16 → 24 / 41; 18 → 23 / 50 | 12 → 20 / 35; 14 → 19 / 32 | 0.60, 0.61 |
| `Thread.yield` every 0.25 ms after 50 ms | 20 → 23 / 43; 20 → 22 / 59 | 19 → 18 / 45; 16 → 15 / 31 | 13 → 14 / 32; 12 → 12 / 32 | 0.57, 0.61 |

Idle p99 of the other index was 41 to 138 ms. The slowest single probe in the last row took 338 ms.
The lower wildcard rate is not the scheduler's: alone, one takes 1.5 to 1.7 s in these builds, which also have a new index format. The old build was not timed alone.

## A brief overload

With a constant factor of ten, a search that had used 150 ms fell behind 1.5 s of later ones, and traces of new JVMs showed 2 s in the queue. Below 1 s the factor now shrinks in proportion.
In `FairQueueTest` the slowest search of a brief overload takes 491 ms instead of 1,240; in order of arrival it would take 350. New JVMs did not gain, though: their p99 was still 2.4 s in one run.
One more run of the table above gave 23 → 22 / 44 ms for the other index, 17 → 13 / 45 for the same and 13 → 12 / 20 for bulks, with no hedge.

## Limits

A cheap search waits once its own index has 16 started jobs per slot. `ExpensiveSearchIT` uses that to make a scroll page time out; it had relied on any two heavy searches blocking the page.
That showed a page that was still queued after its timeout getting 503 instead of 504, which is fixed.
Shares are per index, so a tenant with many indices gets many, though one search gets only one.

## The port

| Change | Reason |
|---|---|
| No thread priorities, and no hedges | [561](561-hedged-searches.md) |
| A share is an index, a data stream, or the set of those that one search reads | The first index had paid for a whole wide search, and each backing index had its own share. Charging each job to its own index would give a search of 2,000 streams 2,000 shares. |
| The queue is a `SharedQuota` | The limit of open contexts had refused whoever came last. The rule for scrolls, "no more than stays free", refuses the heavy share and needs no eviction. |
| Started jobs are limited per node, by the same rule | Each has a thread, and a thread that fails to start ends the process. The limit had been per index. |
| The unstarted job of an expired or cancelled request takes one extra slot | It had waited behind the started jobs of its share, held its position in the queue, and answered after the coordinator's timeout. The ported `ExpensiveSearchIT` failed on that. At first a regular job could preempt it and keep the extra slot, and the test failed again. |
| A shard adds slices while a thread is free | Fixed slices by size would make cheap searches set up their query several times. A slice is added between segments, if the estimated remainder is ten times its setup. All slices take from one queue, and merge only if all succeed. |
| Slices only if they change no result | Each slice would truncate `terms` to `shard_size`, so the result would depend on the load. |
| CPU time per index, from the thread's clock | The scheduler still charges the time for which a job holds a slot, which includes page faults and needs no system call. |

One node with two cores, on a shared machine. Ten clients repeat `terms` with percentiles on 700,000 documents, 250 ms each. One client searches an index of 20,000 documents. Single runs, milliseconds:

| Build | Small alone, p50 / p99 | Small beside them | Heavy per second |
|---|---|---|---|
| Before | 4.5 / 9.3 | 1,436 / 1,615 | 7.9 |
| Scheduler without `Thread.yield` | 4.2 / 10.3 | 13.0 / 218 | 8.0 |
| Scheduler | 5.1 / 11.9 | 9.2 / 59 | 8.8 |

With three nodes of one core and two slots each, the small search took 12 / 84 ms instead of 1,658 / 1,994, but the heavy ones fell from 6.9 to 3.9 per second.
The suspect is that two jobs on one core yield to each other every 0.25 ms; it was not profiled.

Searches of different shares interleave even when memory is scarce, so many indices with large aggregations at once can get 429 where the old pool ran them in turn.

### The tail

**The target, a p99 within three times that alone plus 20 ms, is not shown.** Two runs on one node had 59 and 68 ms against limits of 56 and 58. No slow search had waited for a slot.
They had waited for cores, and probably for young collections, which took 10 to 20 ms several times a second while the heavy searches kept their heaps alive together.

`beside-heavy-searches` ran once, on three nodes of one core and 2 GB, while the machine's load average was 40 on 32 cores. Its p50 rose from 11 to 19 ms, but its p99 from 24 to 1,399 ms.
Many traces had hundreds of milliseconds in no phase, that is on the coordinator's virtual thread. Merging and rendering there was up to 13% of a heavy search's CPU, and is not preempted.

| Change | Small p99 beside the heavy searches, ms |
|---|---|
| The coordinator merges and renders aggregations above 64 KiB as jobs; three nodes of one core, load average 45 | 242 and 280 before, 220 and 140 after. Kept. |
| Yield after 5 ms instead of 50; one node, load average 28 | 152 and 91 before, 91 and 80 after. Within the noise, and ordinary searches would give way to writes. Dropped. |
| A demotion factor of 2, for less interleaving | 142, in one run. Dropped. |

A fifth to a third of such a search, the encoding and merging of its buckets, has no checks, so it neither pauses nor yields. A check there must not throw, because that would turn a timeout's partial result into a failure.
