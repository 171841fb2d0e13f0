# Mixed traffic on 40 and 400 nodes

The new formats and scheduling were no worse than 0.1.0 on 40 nodes, and are much worse on 400. The cause is only partly known. Every row is one run, with four nodes of 1.2 GB of heap on each 4-core machine.

## 40 nodes

150,000 documents/s, 600 shards and 8 searches/s. One machine loses power for 100 s. Times are in ms.

| Build | Core per node | Bulk p99; slowest | Search p99; slowest |
|---|---|---|---|
| 0.1.0, during the fault | 40% | 478; 4,396 | 2,850; 6,156 |
| With the first hedging and sealing | About 55% | Client ids queued for seconds | Median 400 |
| With a budget for hedges | 39% | 366; 1,758 | 1,337; 3,450 |
| Shortly before da24fdf0, whole run | 38% | 283; 1,246 | 1,069; 2,739 |

**Wrong guess: 40 nodes predict 400.** A search there reached 40 nodes instead of about 200, and a bulk with client ids 150 shards instead of 250.

## 400 nodes

[Scaling](../docs/scaling.md) has the method and the results of commit da24fdf0. Release 0.1.0 was not run on these machines.

| Observation | Evidence | State |
|---|---|---|
| Searches wait for a search thread | In the slowest percent, 2.8 of 5.5 s were `queue` and 0.6 s `execution` on the slowest node | Open. Search and compiler threads run at nice 10 ([552](552-fairness-between-indices.md)), and fresh JVMs show the same on three nodes. That was not tested as the cause. |
| Bulks with client ids queue in the client | The slowest took 0.5 s on the server, and 115 s from their intended time. A bulk waits for the slowest of its shards, so 68 connections cannot sustain the rate. | Open |
| The old generation was nearly full | 0.9 to 1.1 GB on four sampled nodes, young pauses of 100 ms on average, and one full collection. Open tails held about 220 MB. | 956a159d shrinks the tails |
| Healthy copies were removed as too slow | 278 removals on 47 nodes. The two that we read had a lag of 1.7 s. | Open. 0.1.0's overload mode prevented this. |
| One bulk of 14,200 documents is logged as failed after 6.2 s | The generators counted no failed document, and 208 rejected requests | Not traced |

## Region size

At ten times the user's rate on three nodes, smaller tails did not shorten the pauses: arrays of half a region or more are humongous objects, and started a collection cycle every few seconds.
With `-XX:G1HeapRegionSize=8m`, bulk p99 was 42 and 127 ms instead of 1,067 (0.1.0: 18), and with a heap of 1.2 GB 43 instead of 84. It is now set above 768 MB of heap. Neither change was run on 400 nodes.
