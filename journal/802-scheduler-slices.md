# Short scheduler slices

The threads that every acknowledgment passes ask Linux for a slice of 0.5 ms. On busy cores that takes 15 to 40% off the median latency of a bulk, and 35 to 45% off its 90th percentile. It needs no privilege.

## Problem

On 100 machines, the primary's round trip took 83 ms, for a network round trip and an fsync of 2.5 ms each. A bulk wakes about eight threads in turn, and each waited for a core behind encoding, indexing, searches or a compiler.
EEVDF lets a running thread finish its slice of up to 3 ms. From Linux 6.12 on, a waking thread with a shorter slice preempts it, and keeps the same share of the CPU.

## Figures

`dense` on three nodes that shared three cores, under Linux 7.3. A script changed the attributes of the running threads every 1.5 s, so that all variants met the same noise; each has about 1,000 bulks.
The short slices and nice -10 were for the socket threads, the shard loops and the log. Cells are p50, p90 and p99 in ms.

| | 112,500 documents/s | 80,000 | 90,000 |
|---|---|---|---|
| Default | 14.4; 43; 120 | 10.6; 29; 57 | 9.8; 36; 101 |
| Slice of 0.1 ms | 9.1; 32; 73 | | |
| **Slice** of 1, 0.7 and 0.5 ms, by column | 8.6; 24; 75 | 8.1; 19; 37 | 8.4; 20; 42 |
| With a slice of 1.5 ms for the HTTP workers | | 8.4; 20; 39 | |
| With a slice of 10 ms for indexing, searches and sealing | | 8.4; 24; 58 | |
| With nice 5 for those | | 7.9; 15; 34 | |
| Only nice 10 for those and the compilers | 7.5; 17; 43 | | |
| Only nice -10 ([842](842-priority-of-io-threads.md)) | | | 9.5; 27; 56 |
| **Slice and nice -10** | | | 7.9; 21; 82 |

The p99 rests on ten bulks, and is not reliable. The median of searches did not rise with the slice. In two further runs the cores were saturated, each phase inherited the queue of the last, and the figures showed no order.

In closed loop, with nice -10, the slice changed the throughput of bulks of 100 by -9% and +8% in two runs, and that of gets by -16% and -1%. The second run of each had seven times as many phases. Without nice -10 it gained 8% and 14%, in the first.

## Not adopted

A higher nice value for the heavy threads helps bulks as much. But a thread that one of them starts, such as a carrier of virtual threads, inherits it and cannot return to 0 without a privilege. With nice 5, the p99 of searches also rose from 64 to 233 ms.
The slice is not inherited, because of `SCHED_FLAG_RESET_ON_FORK`.
