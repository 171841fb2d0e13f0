# Pacing writes for recent searches

An integral term holds the indexing backlog near 0.7 s at peak rate; a lower limit with a slow release also shortened the waits, but cost up to 43% of the throughput.

## Problem

At peak rate, searches waited for 3 s, and for 14 s with 10 KB documents. The backlog that the first search finds was exempt from the limit until it
shrank, and under saturation it never did. The pressure also fell to zero whenever a task ended, so 64 writers alternated
between 545,000 and 114,000 documents/s. An exemption now shrinks by a fifth of what is indexed.

| Option | Result |
|---|---|
| A limit of 1.5 s instead of 2.5 s, and a pressure that falls by at most 0.025 per tick (commit 5e00ddb) | Slowest search on `one-shard`: 0.6 to 1.9 s against 3.4 to 5.9 s. But one spike delayed writes for 4 s: `wide` fell from 60,000-82,000 to 46,000-53,000 documents/s. Three alternating runs of four clusters on one disk, which probably caused the spikes. |
| The old limit, plus an integral term | Chosen. With a target of 35% of the limit, `wide` reached 82,000 documents/s in one run on another machine, and one search at the start of the load took 4.2 s. The target is now 28%. |
| Admit operations at the measured indexing rate | Not built. Each node would have to divide its rate among the primaries that write to it. |

In one run each, searches at the peak of the reference workload (4 cores per node, 569,000 documents/s) had medians of 64 to 133 ms and
a maximum of 1.4 s, and `70-percent` (2 cores) had a bulk p99 of 52 ms. [151](151-hot-shards-and-large-documents.md) has paired runs.
With 10 KB documents the slowest search still takes 2 to 3 s.

Pacing trades write latency for recency, so it is off without searches, while a shard lacks a copy, and while a returning copy indexes what it missed.
