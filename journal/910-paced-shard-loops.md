# Paced shard loops

While many bulks are scattered over many nodes, a shard loop works in cycles, so that all shards share one packet per connection and one fsync. On 20 machines, cycles of 16 ms
cut a document with a client id from 297 to about 170 µs. **The target of 75 µs is missed, and so was the latency target** in each run recorded here. Cycles now last up to 8 ms.

## Problem

Messages already shared a frame per peer, but only within one pass, and a pass began whenever anything arrived. One coordinator's few requests caused a packet to each of their
replicas, and each fsync one to each primary. A node sent 8,100 packets a second, at about 100 µs each outside the node. Its bytes were an eighth of that cost, by comparison with generated ids.

## Design

A paced loop reads all sockets, runs its tasks, syncs the log, runs the resulting acknowledgments, writes once to each connection, and sleeps for the rest of the cycle. Nothing wakes it.
A saturated loop does not sleep, and leaves the fsync to the log's thread. No message or file changed, and safety depends on none of this.

The hard part is when to pace: clients that wait for their answers lose throughput to any delay, and a node cannot see which clients do.

| Trigger | Result |
|---|---|
| The rate of packets or messages | Not built. Closed-loop puts have the same rates as scattered bulks. |
| Processor load | Not built. The machines are a third idle while they waste these packets. |
| A charge for each connection beyond six that one iteration writes to | **Never engaged** on ten nodes: 19,600 to 22,800 packets/s against 20,600 to 21,500. An unpaced iteration is small, which is the problem itself. |
| Scattered bulks that the node coordinates | Not built. With few coordinators, the other nodes would never pace. |
| **Reads that bring three or more shard requests from one connection, above 200 a second** | Chosen. That counts the scattered bulks of the whole cluster, puts rarely cause it, and waiting clients keep that rate. |

## Measurements

Nodes and the generator shared six cores of a busy machine. A temporary switch changed the variant in all nodes, in turn, and lowered the trigger for the smaller rate.
Bulks had client ids and a median of 50 documents. CPU is in µs per document.

Ten nodes, 300 shards, 14,000 documents/s; three windows of 8 s; fsyncs on the log's thread:

| Cycle | Packets/s | Fsyncs/s | Shard loops | Bulk p50, ms |
|---|---|---|---|---|
| None | 22,800; 24,200; 23,200 | 2,830; 2,870; 2,740 | 106; 107; 111 | 12; 13; 13 |
| 8 ms | 15,500; 15,600; 15,800 | 1,030; 1,130; 1,140 | 77; 81; 79 | 47; 46; 48 |
| 16 ms | 11,300; 12,400; 11,500 | 640; 650; 680 | 62; 61; 61 | 87; 97; 88 |

Seven nodes, 210 shards, 9,000 documents/s; medians of eight or nine windows of 3 s, with the range of the loops:

| Cycle | Packets/s | Context switches/s | Shard loops + log's thread | Bulk p50; p99, ms |
|---|---|---|---|---|
| None | 10,700 | 9,600 | 82 (70–102) + 3 | 6; 39 |
| 8 ms, fsync on the log's thread | 7,000 | 7,000 | 61 (51–69) + 14 | 45; 66 |
| 12 ms | 5,800 | 6,100 | 54 (41–63) + 11 | 66; 92 |
| 16 ms | 5,000 | 5,300 | 47 (43–56) + 9 | 87; 111 |
| 16 ms, with a second read and fsync halfway (rejected) | 5,100 | 6,700 | 56 (49–75) + 14 | 64; 99 |
| Second run: 12 ms | 5,900 | 6,800 | 57 (49–64) + 14 | 66; 95 |
| **12 ms, fsync on the loop before its writes** | 5,800 | 5,800 | 61 (54–70) + 2 | 59; 79 |
| 16 ms | 5,200 | 5,700 | 50 (28–57) + 11 | 88; 113 |
| **16 ms, fsync on the loop before its writes** | 5,100 | 5,500 | 61 (49–68) + 2 | 72; 105 |

At equal latency, the second read only trades packets for CPU. It is `benchmarks/experiments/two-iterations-per-cycle.patch`, for commit 675d10de.

Twenty machines, client ids alone at 165,000 documents/s, one run each. The second build also has cheaper batches on every copy.

| | Packets/s | Cores outside the nodes; shard loops; log's thread | Bulk on the server; in the burst, ms |
|---|---|---|---|
| Before | 162,000 | 19; 11.6; 1.8 | 100; 210 |
| 16 ms, fsync on the log's thread | 52,000 | 8.8; 6.4; 0.7 | 110; 190 |

With both kinds of traffic, that build took 480 ms per bulk, and its generators queued for up to a minute. A later run switched between cycles of 16, 8, 4 and 0 ms and found little difference in that latency, whose cause was
[the loop's share of the processors](943-share-of-the-shard-loop.md). At 8 ms it sent 100,000 packets a second, against 85,000 at 16 and 138,000 unpaced. [940](940-twenty-machines.md) has the runs with the chosen 8 ms.

In a run through a rack's loss at 12 ms, seven eighths of the time in socket writes was unpaced, probably because client ids had fallen below the trigger's rate.

Three more changes act on the coordinator. A tick no longer looks up the shard of each young attempt, which had taken 3.3 to 4.9% of the loops on 20 machines, nor visits each merge queue, at most 1.8%. Shard requests that leave together share a buffer. None was timed alone.

## Cost

- Under such a load, every write waits for about five cycles, also a single put or a bulk of generated ids. A get or a read barrier waits for up to four.
- Four closed-loop writers of scattered bulks on seven nodes had 50,400 documents/s (48,500–57,600) without pacing, and 48,500 (25,700–53,500) with it. With the 8 ms of a large cluster they had 43,100 (41,800–46,900).
- 64 closed-loop writers of single documents there had 3,580 a second (2,650–4,410), 3,300 (2,660–3,370) and 3,290 (1,890–3,850). Packets and fsyncs per put did not fall, so they were not paced.
- A cluster of up to four nodes has too few connections to pace.

A pause of 6 s and a kill under pacing removed only the copies of those two nodes, and the generator found no wrong answer.

## What stands in the way

- **CPU.** Of the 170 µs, the loops take 39, and 53 are outside the nodes. Sealing, flushes, indexing, the compilers and the rest take more than the whole target. A shard gets 35 requests a second, so even 16 ms merge hardly any,
  and the loop's profile is flat, on the first access to each request and copy.
- **Latency.** With both kinds and short cycles, a shard request took 161 ms on average, far more than its cycles. The loop ran for a third of the time, and in an earlier run waited for a core for 44%. A bulk waits for the slowest of all nodes.

| Not built | Why |
|---|---|
| One connection for both directions of a pair | It would save up to half of the remaining packets, about 15 µs. But liveness, ordering and the proof that both nodes can reach each other all rest on each having its own. |
| Encoding small requests on the HTTP threads | It moves about 5% off the loop, and loses about as much in requests that no longer merge. |
| Pacing for hundreds of nodes | A bulk brings each node less than one request there, so the trigger stays off. Few packets could be shared, but fsyncs and wake-ups could. |
