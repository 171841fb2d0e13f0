# The column engine on 400 nodes

## Question

The previous redesign was fine on 40 nodes and much worse on 400 ([594](594-mixed-traffic-at-scale.md)). Does the column engine, with turns of generated ids, pulled segments and one health policy, carry the mixed
traffic on 400 new JVMs and through a rack's power loss? One machine cannot answer that: the fan-out of a search, the number of coordinators per shard and the cost of the network all differ.

A second question followed from the first run, whose machines lost up to 44% of their time to other virtual machines: how much of the difference from the recorded figures of 0.3.0 is the engine? That needs both builds on the same machines.
40 are enough, and also show the cost at 450 copies per node.

## Method

The mixed traffic of [scaling](../docs/scaling.md): 1.5M documents/s on 6,000 shards from 24 generators, 25 searches/s, new JVMs with the ahead-of-time cache, machines of four cores. A tenth of the machines were cut off and lost power. One run each.

| | 400 nodes on 100 machines, f6a3c8a8 | 40 nodes: 0.3.0 | 40 nodes: f7128f9c |
|---|---|---|---|
| Heap; warm-up, measurement and absence in s | 2 GB; 90, 320, 120 | 6 GB; 70, 220, 70 | The same |
| Cores of the data nodes: before, during, after the absence | 161, 133, 150 | 68, 68, 81 | 71, 66, 71 |
| Bulks with generated ids, p50 and p99 in ms | 68; 740 | 89; 1,483 | 99; 707 |
| Bulks with client ids, p50 and p99 in s | 32; 154 | 52; 125 | 18; 95 |
| Searches, p50 and p99 in ms | 568; 6,132 | 235; 3,616 | 187; 1,656 |
| Failed documents; failed searches; wrong answers | 0; 0; 0 | 15,519; 443; 0 | 0; 0; 0 |
| Copies removed from live nodes | 991 | At least 150 | 16 |
| In sync after the last node listened, s | 20 | 77, with new removals | 16 |
| Operations replayed; file bytes | 62M; 0 | 42M; 0 | 40M; 0 |

The promise checker recorded 285,000 log writes and 29,000 register writes beside the 400-node run, and found no violation. On 40 nodes the data was on a disk that keeps unsynced writes, so those runs do not test fsync.

**Wrong guess: the recorded figures of 0.3.0 are a baseline.** It took 53 cores then, with a search p50 under 84 ms, and 68 to 81 cores on these machines. Only runs on one cluster can be compared.

**The column engine answers faster than 0.3.0 here, but takes about as much CPU.** Bulks with client ids fall behind in both: each waits for the slowest of about 45 shards, about 400 ms, and a generator has 68 connections.

## What the runs showed

| Cores after the absence | 400 nodes | 40 nodes: 0.3.0 | 40 nodes: f7128f9c |
|---|---|---|---|
| Shard loops | 43.5 | 12.1 | 12.9 |
| Compilers | 17.7 | 2.9 | 2.0 |
| Indexing and tails | 13.6 | 29.0 | 13.2 |
| Sealing | 13.3 | | 9.4 |
| Flushes and WAL | 12.3 | 10.2 | 6.7 |
| Searches | 13.0 | 5.6 | 5.8 |
| HTTP and encoding | 11.6 | 6.8 | 10.3 |

| Observation | Cause |
|---|---|
| Shard loops, the WAL and about 90 further cores of the machines' networking on 400 nodes | Mostly the twelfth of the documents that have client ids: a shard request then holds one document, and takes six messages. |
| Sealing costs as much as encoding requests | A shard pauses for over 20 s between turns, so it was merged up to three times before its seal. |
| Search p50 of 3.4 s, 75 s after the rack's return | Balancing moved about 600 primaries at once to JVMs that had never indexed. |
| 991 removals | 880 were on eight machines, in bursts. |
| `create-aot-cache` failed on 4 of 103 machines | Its temporary cluster was above the high watermark. |
| A node ended with `OutOfMemoryError` at 6 GB | In a discarded run it was the only one below the watermark, and got a copy of nearly every shard. Nothing bounded what 39 primaries' nodes sent to it together. |

## The highest rate

The goal is 10M documents/s on 100 machines. How far is the engine from it, and is the limit its CPU or the network's?

Commit 1e270c6e took **12.1M documents/s** in one closed-loop run without a fault, with bulks at 80 ms (p50) and 341 ms (p99). I expected less than 10M, from the 20 µs of `dense`. With full turns,
1,200 shards and few searches, a document took about 15 µs. The machines were still a quarter idle, so the 1,200 connections may have been the limit.

| Cores of 96 machines | |
|---|---|
| Parsing, encoding and verifying requests | 44 |
| Indexing and tails | 47 |
| Sealing | 22 |
| Shard loops, HTTP and transport | 27 |
| WAL and flushes | 8 |
| Compilers; searches; collector | 7; 4; 3 |
| All threads of the nodes | 170 |
| The rest of the machines, mostly networking | 95 |

Searches waited for indexing: 555 of the median's 580 ms. The first report lacked four generators, because their logs had not been unpacked; the sum of the generators' own counts showed that.
