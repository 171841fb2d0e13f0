# Write latency during catch-up

Slow bulks came from collector pauses, early admission and false backlog pressure, not mainly from the JIT; after the fixes, bulk p99 during catch-up was 0.6 to 1.1 times the steady value of cold JVMs, but 1.5 to 2.0 times that of warm ones, which misses the goal.

## Method

Entries 043 and 130 only guessed the causes. We added `bench --request-log`, and matched each slow bulk with the safepoints,
WAL commits, shard loop passes and backlog pressure of all three nodes, from a temporary trace. "Ratio" is the unchanged metric
of `scripts/compare --scenarios catch-up`: the mean per-second p99 from the join until 1 s after the last admission, divided by
that of the 10 s before the kill. There were three set-ups:

- **Four cores:** the scenario on an otherwise idle 32-core machine, two clusters at a time, started 25 s apart.
- **Two cores:** the scenario on 8-core virtual machines, one cluster each. The first touch of a page is slow there (entry 130).
- **Skewed:** four cores, with the missed operations written in seconds. By mistake they went to a second, dynamically mapped
  index, so the measured shards had missed little. That is a realistic case too, and it exposed two of the causes.

## Causes and fixes

**Early admission.** A copy that had caught up was admitted while others still replayed. Its writes then queued behind up to
16 MB of replay in the node's WAL, for 40 to 90 ms. It now withholds its persisted checkpoint, for which admission waits anyway,
until the replays of its shard thread end. No message changed.

| Ratio | Admission at once | Deferred |
|---|---|---|
| Skewed (the left column also indexed on all threads) | 2.7; 3.5; 3.8 | 1.4; 0.9 |
| Two cores, where all copies finish together | 1.0; 0.7; 0.8 | 0.9 (0.6–2.9), eight runs: no gain |

**False backlog pressure.** In 5 of 17 skewed runs, the returning node delayed writes by 0.14 to 1.8 s, about 5 s after
the join and so outside the metric. Its estimate could include missed operations that had arrived between two ticks, and the
131,072 void slots of a promotion. Both are now exempt. No later run had such a delay, but those runs were not skewed, and
unskewed runs of the old estimate had none either. Only a unit test of the void range shows the fix by itself.

**Marking pauses on the primaries.** G1 had shrunk their heaps to 110 MB, with 45 MB live, which is its threshold for marking.
The buffers of the replay then caused two or three remark pauses of 17 to 27 ms on most of them. `-Xms192m` removes those.

**Young collections on the returning node** copy new indexing buffers to untouched memory, in 100 to 200 ms. Builders now take
their buffers from one stack instead of one per thread, and a backlog that a search waits for uses half of the threads too. On the virtual machines with four cores for the returning
node, the slowest bulk after admission was 123, 198 and 64 ms instead of 222, 45 and 341, and search-ready took 9.5–13.2 s instead of 7.1–10.5.
The gain of the stack alone was not measured.

## Results

Median and range. "Before" is the new build with these changes switched off, except for the stack of buffers.

| Two cores | Runs | Ratio | Slowest bulk from in sync to search-ready, ms | Idle resident MiB |
|---|---|---|---|---|
| Before | 6 | 1.15 (0.92–2.55) | 171 (81–227) | 177; four cores 202 |
| No new JVM option | 1 | 1.61 | 59 | |
| `MinHeapSize=256m` | 1 | 1.29 | 87 | 193 |
| `MetaspaceSize=256m` | 1 | 1.16 | 86 | 207 |
| That and `MaxNewSize=128m` | 4 | 0.97 (0.77–1.18) | 99 (54–110) | 204 |
| `MetaspaceSize=256m`, `MinHeapSize=256m` | 8 | 0.86 (0.63–2.88) | 58 (35–192) | 230 |
| `MetaspaceSize=256m`, `-Xms192m` | 7 | 0.89 (0.82–1.55) | 46 (19–88) | Four cores 248 |
| **`MinMetaspaceFreeRatio=70`, `-Xms192m`** | 7 | 1.03 (0.80–1.63) | 55 (33–84) | Four cores 225 |

With the chosen options, in sync took 2.4–2.9 s (before: 2.5–3.4) and search-ready 11.5–14.1 s (9.0–13.5). Idle memory is read
after 10 s; after 150 s it was 229–271 MiB (203–226). The other options cost more of it, or need a size that depends on the cores.

The four-core runs had `MetaspaceSize=256m` and `MinHeapSize=256m`:

| Ratio | Steady; catch-up p99, ms | Slowest bulk: equally long steady interval; catch-up, ms | In sync, s | Search-ready, s |
|---|---|---|---|---|
| 0.78 | 21; 16 | 19; 17 | 1.5 | 6.0 |
| 1.11 | 25; 28 | 31; 38 | 0.9 | 4.8 |
| 0.60 | 19; 12 | 21; 12 | 0.8 | 4.7 |
| 0.83 | 16; 14 | 19; 14 | 0.9 | 4.8 |

A ratio below 1 has two reasons. Until the admission, writes wait for two copies instead of three. And the steady interval is
seconds 20 to 30 of new JVMs: after a minute or more of repeated restarts, the steady p99 was 8 to 25 ms, and the ratios were mostly 1.1 to 1.5, and 0.7 to 2.2 in all.

## What did not help

| Guess | Result |
|---|---|
| The JIT starves the write path | In a 1.6 s replay the returning node used these core-seconds: compilers 0.9, segment writes 0.5, WAL 0.4, shard loop 0.4, sockets 0.3, opening indices 0.3. In the next second: indexing 1.0, compilers 0.9. It had four cores. |
| The WAL waits for the disk | Its thread spent 38% of the replay in `pwrite` and 18% in `fdatasync`. |
| `SCHED_IDLE` for compiler and indexing threads | Ratio 1.1, 0.5 and 4.5. |
| The ahead-of-time cache | 0.9 (skewed), within the range without it, so it stays optional. |
| ZGC | 1.2 (skewed): no better. |
| A replay window of 4 MB instead of 16 | 2.3, and in sync after 2.4 s instead of 1.3 (skewed). |
| At most four copies replay at a time | 1.2 to 3.4 (skewed). |
| Primaries return to a cold node | They return only after 60 s. |

## What remains

A young collection of 45 to 75 ms on the returning node still delays one bulk in most two-core runs. Its shard thread also takes 20 to
30 ms for its first passes after the admission. Five skewed runs had an fsync of 50 to 80 ms on several nodes at once, early in the replay;
its cause was not found. On a node with several shard threads, each defers only for its own copies.

## The final options, with warm JVMs

Commit 9defe27 ran alone on four cores per node with `--warmup 60`, as OpenSearch did. The steady p99 fell to 11.7, 15.1 and 14.0 ms,
and the ratios were 1.53, 1.72 and 2.01. So the earlier ratios below 1.5 owed much to their slow reference. Until the admission,
the slowest bulks took 11, 22 and 24 ms. In the next second, which holds the new JVM's first live writes and its first search, three or
four took 22 to 33 ms. One bulk took 100 to 135 ms about 3.6 s after the join in every run, which fits the young collection above.
These runs were not profiled. Running the replica and search code once before the admission is the design not yet tried.
