# Wake-ups of an idle node

The target was under 0.5% of a core, with 45 copies or with 1,000. **It is missed.** All figures are single runs of three nodes, each
a controller too, on a 32-core virtual machine with a load average of 13 to 75. A wake-up cost 100 to 300 µs there, so the counts
(from `/proc/PID/task/*/schedstat`) are more reliable than the percentages.

## Changes

| Change | Before | After |
|---|---|---|
| The Raft thread sleeps until MicroRaft's next timer (`TickTimer`), idle | 47–51 wake-ups/s, 1.3–1.5% | 13–23/s, 0.4–0.6% |
| The same at 11,250 documents/s | 1.2–1.4%, or 3.2–3.8 µs per document | 0.6%, or 1.6 µs |
| The check for lost metadata shares the controller's tick | 23–26/s | 21–22/s |
| Peers are polled only while one is under pressure | 9–11/s | 8–9/s |

The last two gained less than expected: timers with equal periods on one executor mostly shared their wake-ups already.

Raft still counts time in ticks of 25 ms, so that a member does not take its own fsync or pause for a peer's silence. Ticks at which
nothing is due run when the next task starts. A long task counts as one tick. A pause now counts up to the next timer, at most 200 ms
instead of 25, of a timeout of 500 ms. In `SimulatedGroup`, over 300 seeds, an isolated leader was replaced in a median of 468 ms
(p99 613, slowest 664), and before in 470 ms (612, 628).

Not built: a longer fixed tick, which delays elections, and fewer heartbeats, which delays failure detection.

`twoOfFourVotersCommitNothing` failed after the change. It assumed that a leader steps down only after a confirmation's timeout,
which was false for 226 of 300 seeds before the change too. It now waits for the confirmation. No confirmation succeeded in any seed.

## What remains

`scripts/compare`, 85 to 100 s after the last write, gave 2.8% with 45 copies, **the same as 0.1.0** (2.83%), and 2.7% with 1,000.
So the change has only recovered what the 25 ms tick had added. Threads with 1,000 copies, about 40 s after the last write:

| Thread | % of a core | Wake-ups/s | Next step |
|---|---|---|---|
| Compilers | 1.2 | 9 | None; expected to end |
| `storage-flush` | 0.9; 0.2 after its idle flushes | 4 | Keep a set of the copies with unflushed data, and park while it is empty |
| `control-io`, `raft`, `controller`, `heartbeat` | 1.1 | 73 | Record heartbeats on the I/O thread; give the failure detector a deadline |
| Shard loop | 0.4 | 5 | It sweeps every copy each second; use a queue of deadlines |
| `indexing-timer` | 0.2 | 5 | The same |
| Compaction and merge | 0.2 | 2 | The same |

A wrong first reading was 25% with 1,000 copies. It had caught the flush of every copy 30 s after its last write, and a second
one the indexing after 60 s. An idle measurement must start after both.
