# Compiler options

At the user's load, C2 took 5 to 10 µs per document after five minutes, and 29 on a 40-node cluster of one-core nodes. Less inlining halves that.

## Problem

A node gets 4 to 40 bulks and a few searches per second, so its methods cross the compile thresholds one after another for half an hour. Nodes restart daily, and a restarted one
compiles while it serves.

## Measurements

Commit 870bb61b. The variants ran as separate three-node clusters at the same time on one 8-core virtual machine, so they shared its noise. One run each. Values are µs per document, as C2 / all threads.

| `steady`, seconds of load | 30–120 | 120–360 | 360–540 | 540–660 |
|---|---|---|---|---|
| Defaults | 46 / 124 | 10.0 / 44 | 7.3 / 41 | 5.6 / 33 |
| Compile thresholds ten times lower | 73 / 144 | 14.5 / 46 | 11.5 / 47 | 15.7 / 45 |
| `InlineSmallCode=1000 MaxInlineLevel=9 FreqInlineSize=120`: chosen | 23 / 92 | 5.5 / 38 | 4.1 / 38 | 3.7 / 33 |
| `UseCompactObjectHeaders` | 54 / 134 | 8.9 / 41 | 9.0 / 42 | 5.8 / 35 |

| `dashboards` | 30–120 | 120–360 | 360–540 |
|---|---|---|---|
| Defaults | 67 / 175 | 12.1 / 68 | 4.9 / 67 |
| Lower thresholds | 85 / 194 | 18.3 / 72 | 4.7 / 69 |
| Less inlining | 34 / 137 | 5.7 / 64 | 2.5 / 74 |

**Wrong guess: lower thresholds finish the compilation sooner.** They only reach more methods, and the other threads gained nothing that paid for it.

The gain is in the first minutes. After ten it is within the noise, and the last `dashboards` window was worse.

## Alone, against 0.3.0

Commit de6b916c, which changes nothing else on this path. Three alternating runs on a 32-core AMD EPYC virtual machine, the four scenarios side by side on 8 cores each, in seconds 20 to 90 of new JVMs.

| µs per document | 0.3.0 | Less inlining |
|---|---|---|
| `dense` | 27.7, 24.9, 25.1 | 21.0, 21.8, 21.3 |
| `dense-file`, container logs | 46.9, 44.1, 43.8 | 36.4, 37.6, 36.0 |
| `dashboards` | 136, 134, 136 | 93.6, 98.5, 96.6 |
| `500-indices` | 91.6, 89.5, 87.5 | 80.2, 87.3, 81.1 |

## Region size

Commit 3c681986 also set `-XX:G1HeapRegionSize=8m`, for the large arrays of its open tail ([594](594-mixed-traffic-at-scale.md)). That tail is not on main, so the option is not either.
