# A restarted node warms up before it gets primaries

Search p99 in a rolling restart fell from about 25 s to 2 s. The target of three times the steady p99 is still missed, and a restart now takes about 35 s per node instead of 8.

## Method

`scripts/compare --scenarios rolling-restart`, on three nodes with two cores and 4 GB, 20 searches/s, and no ahead-of-time cache. The generator shared those cores, and so did other work:
the load average of the 32 cores was 25 to 105, and the peak ranged from 145,000 to 345,000 documents/s. Each row is one run. No request failed and no answer was wrong.

| Searches; p50, p99 in ms | Documents/s | Steady | During the restarts |
|---|---|---|---|
| Before | 151,000 | 24; 397 | 15,078; 36,054 |
| A script: `_flush` before each stop, 8 s of searches on the new JVM, then one primary every 4 s | 120,000 | 37; 723 | 55; 10,104 |
| Changes 1 to 4, first version | 111,000 | 78; 1,011 | 59; 2,054 |
| Changes 1 to 4, at a load average of 100 | 80,000 | 19; 69 | 37; 1,887 |

The first row covers 50 s and the others 90 to 110. The changes were not measured one by one. In the script's run, searches took at most 190 ms in the moments of the stops, which shows the gain of change 2.
Its p99 came from the seconds after each start, in which the cold node already counted as search-ready.

## Changes

1. **A warm-up holds back search readiness.** So promotion, the choice of a copy and `safe_to_stop` all wait for it without a new state. It indexes and seals recent operations into nothing, and sends generic log searches,
   with the fields and words of the newest document, through the real search path of one copy.
2. **A stopping node refreshes its searched primaries on all copies.** The successors pull the tails as segments. Before, they indexed them again, and searches took up to 2 s even on warm nodes.
3. **The view timeout counts time without progress.** Before, the overload sustained itself: 30 s after the last restart, tail threads still took 35 to 50% of a core per node, against about 15 before the first.
4. **A cold copy costs 100 ms for each shard** that would move to it ([679](679-restarts-on-the-column-engine.md), fix 3).
5. **Balancing moves written primaries once per usage report,** and not to a node that reports load. On 400 nodes, a rack had got 600 primaries back within about 10 s, and searches queued for up to 13 s behind its compilers. Not measured again.
6. **The bulk warm-up follows the catch-up, and readiness waits for it.** On one core at 45,000 documents/s, bulk p99 during a return was 197 ms against 410, with 127 and 166 during the absence. Clients had arrived before its end, and stopped it.
7. **An idle period that ends while a copy is absent starts again,** so the delayed merges spread over 20 s. On 400 nodes they had doubled the sealing of the other hosts, from 9 to 20% of a core. Not measured again.

| Other options | Why not |
|---|---|
| Only real traffic: hand primaries back at once, and let `safe_to_stop` wait for that | Every wide search waits for the first cold primary. It may still be the right second stage. |
| Coordinators mirror their searches to the warming node | Not built. It would build a tail on every copy, and count each search twice for its tenant. |
| Nice 10 for compilers, sealing and segment builders | One noisy run had a bulk p99 of 146 ms during a return against 338, but a search p99 of 2.2 s against 1.7. See [562](562-fair-search-scheduling.md). |

## Wrong guesses

- That the compiler would become quiet. On two shared cores, C2 still used 25 to 40% of one after 30 s, so most warm-ups ended by their timeout. One with the ahead-of-time cache ended after 21 s.
- That quiet compilers mean warm code. An integration test found a warm-up that ended for that reason before its first step.
- That the write rate of the last 3 s tells an idle cluster. An overloaded one stalls for longer.
- That progress is always a reason to wait. Searches then waited 6 s for the indexer of a node that ran a tenth of the time, so a paused process no longer counts. The one run after that fix had less than half of its cores, and was discarded.
- That the bulk warm-up delays the catch-up. Moving it changed nothing there: 1.57 and 1.24 s against 1.52 and 1.16.
- That the sealing burst caused the slow bulks of a return. Most were collector pauses of 250 to 470 ms, which a pre-touched heap removed.

## What still misses

| Target | Trace |
|---|---|
| Rolling restart: searches | Phrases and common terms in the 10 s after a promotion, such as `queue=3832, execution=487` on the warmed node. A quarter of its search time filled the per-segment cache of text matches, which only the real terms can warm. Under contention a warm-up ran only 45 searches. |
| A rack's return: bulks, 3.3 times the absence at 60% of the peak | The two other nodes are at 80 to 95% before the return, and then also serve the replay and write the segments that the returned copies require: `prepare=319` on one of them. In one run both primaries stalled for 0.9 s during the replay, probably on the shared disk. |
| A mostly paused node | The median after the fifth second is the steady one, but the slowest search of each second takes up to 12 s for the first 8 s. Those were sent to that node, or coordinated by it, and nothing sends them elsewhere before their view timeout. |

With one core per node, two nodes cannot carry 60% of the peak and 20 searches/s at all: bulks fell behind from the first stop on.

**Tests.** `WarmupIT`, `WarmupScheduleTest`, `WarmupSearchesTest`, `ShardRunnerTest`, `AllocationTest`, `SealingTest`.
