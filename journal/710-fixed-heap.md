# A fixed heap

**The long pauses were page faults, not copying.** A heap of 1 GB or more is now touched at the start and never resized. In `dense`, the longest pause fell from 254 to about 30 ms, bulk p99 from 232 to 50 or 60 ms,
and collection from 1.5 to 0.3 µs per document. This replaces the initial heap of [401](401-heap-and-jvm-options.md).

## Problem

With column batches and open tails, a node holds 600 MB where release 0.3.0 held 200, so its heap keeps growing for minutes. In the GC log, the long pauses had 0.02 s of user time and 0.2 s of system time.
G1 had filled the committed heap with humongous arrays, and copied the survivors into regions that it committed during the pause. On this virtual machine, which returns free pages to its host, the first touch costs about 3.5 ms per MB.

Humongous arrays also started a marking cycle every 3 s, because the threshold is 45% of the committed heap.

## Options

`dense` on three nodes of two cores with `-Xmx4g`, seconds 35 to 65, one run each. The load average was 16 to 39 on 32 cores, and the load generator shared the nodes' cores.

| Options | Pauses: sum; longest, ms | Collector threads, µs per document | Bulk p99, ms |
|---|---|---|---|
| Before: `-Xms512m` | 3,201; 254 | 1.46 | 232 |
| `-Xms4g`, under an allocation profiler | 3,398; 232 | 1.5 | 276 |
| Generational Shenandoah, `-Xms1g` | 21; 4 | 1.33 | 73 |
| `-Xms4g -XX:+AlwaysPreTouch` | 828; 47 | 0.41 | 61 |
| The same, young generation at most 25%, `MaxTenuringThreshold=1` | 700; 33 | 0.23 | 50 |
| The same without that threshold, with `MaxGCPauseMillis=25` and regions of 8 MB | 1,016; 32 | 0.34 | 59 |

The fifth row had higher compile thresholds too. The last two also had `-XX:-ClassUnloadingWithConcurrentMark`, which shortens a remark from 35 to 2 ms. It was not adopted: the code cache would never be swept, and a remark now comes once a minute.

- **Wrong guess: a large `-Xms` is enough.** The old generation still grows into untouched regions, in every pause.
- Touching only a part is worse than nothing, because `AlwaysPreTouch` then touches each expansion within a pause: 666 ms with `-Xms2g` and client ids.
- With G1's default young generation of 60%, humongous arrays filled the rest, and most collections had evacuation failures.
- Shenandoah doubled the compiler's CPU, from 4.3 to 8.5 µs, and woke its control threads 4,600 times a second.
- The pause goal is for small batches, whose many objects took 80 to 105 ms in `500-indices` with a young generation of 1.2 GB.

**Whether p99 is back at that of release 0.3.0 was not established.** Other processes took the same cores in the two later pairs of runs, which gave 49 against 132 ms on container logs, and 165 against 55 ms in `dense`.

## Cost

Two starts of one node each, on four cores:

| Heap | Start to HTTP, s | From `kill -9` until its sockets close, ms |
|---|---|---|
| 4 GB, growing from 512 MB | 2.0; 2.4 | 20; 19 |
| 4 GB, fixed | 1.9; 2.3 | 38; 52 |
| 8 GB, fixed | 2.4; 4.1 | 63; 66 |

Three nodes of two cores that started together took 2.2 s longer. An idle node now occupies its whole heap. The initial size is limited to half of the memory, so that a unit file that worked still starts.

## Compilation

The compilers take about 21 s of CPU per node in the first two minutes. **There is no recompilation loop:** in 75 s of `dense`, C2 compiled 3,238 methods 3,867 times, and the costliest had 1% of the code.

The variants of a block ran at the same time on the same cores, in `dashboards`. Figures are µs per document, as compilers + other threads.

| Options | Mean of the first 120 s | Seconds 70 to 120 |
|---|---|---|
| Defaults | 50 + 92 | 21 + 77 |
| C2 thresholds eight times higher | 28 + 112 | 13 + 98 |
| | | |
| Defaults | 47 + 79 | 19 + 66 |
| With the ahead-of-time cache | 42 + 75 | 12 + 69 |
| `UseCompactObjectHeaders` | 48 + 81 | 23 + 68 |
| | | |
| Defaults | 46 + 76 | 23 + 67 |
| `InlineSmallCode=500 MaxInlineLevel=6 FreqInlineSize=70` | 36 + 79 | 16 + 70 |
| No type speculation, fewer loop optimizations | 41 + 77 | 21 + 68 |

None was adopted. Higher thresholds only move the cost to profiled C1 code. Even less inlining saves a quarter of the compilation once, and then costs 4% for as long as the node runs.
