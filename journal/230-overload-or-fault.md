# Telling overload from a fault

Nodes now recognize overload from indexing backlog and CPU starvation, and judge slow copies leniently while it lasts, which cut removals and resignations on 16 starved nodes from 12 and 106 per run to none.

## Problem

At the maximum rate of entry 131, 209 and 193 of 18,000 copies were removed as too slow. The logs of those runs show that all
were on two and three of the 100 machines. Their WAL commits took a mean of 200 to 840 ms, over eight times their peers', in
episodes of a few seconds. One node made no progress for 1.8 s. Removals began 14 to 17 s into the load, when the slowest bulks
had been taking seconds for a while, which we attribute to the indexing backlog.

Entry 140 assumed that fsync times include no queueing. That holds only if all disks are equal. A closed-loop load moves its
whole queue to the weakest machine, whose commits then grow and compete with its own segment writes.

## Options

The first second of such an episode looks exactly like a failing disk, and the decision is due after 1.2 s.

| Option | Assessment |
|---|---|
| Count only small commits, or compare bytes per second | Not built. By calculation, a saturated node wrote about 8 MB/s, and one with 400 ms fsyncs in the three-node test about 30 MB/s. |
| Compare a disk with its own earlier rate | Not built. The saturated machines had sustained the same rate for 10 s. |
| Throttle first, and judge afterwards | Not built. Background writes take seconds to drain. |
| Longer limits everywhere | Not built. It misses the 2.5 s target. |
| Treat a queue at the in-flight limit as overload | Not built. A slow disk or link causes that queue too. |
| Use evidence of load that a fault does not produce | Chosen |

The first evidence is an indexing backlog of 70% on the node or any replication peer. It must last 2 s, so a slow disk is
detected before its own backlog can excuse it. We expected that to suffice. On starved nodes it appeared only 16 s into the
load, so the second evidence is the kernel's count of the time that the shard thread waits for a processor.

## Results

16 data nodes on 7 cores of the busy development machine, four of them sharing one core, with 120 shards and 128 closed-loop
writers for 40 s (`scripts/scale/run` under `taskset`). In the second column, those four also had 400 ms fsyncs for 2 s of every
5, from second 18. Removals and resignations, one run each:

| | CPU starvation | With slow episodes |
|---|---|---|
| Before | 12 | 106 |
| Backlog only | 5, all in the first seconds | 0 |
| Backlog and CPU starvation | 0 | 0 |

Throughput was 48,000 and 54,000 documents/s before and 61,000 and 57,000 after, which is within that machine's noise.

With `scripts/compare`, two clusters at once on a machine whose host was oversubscribed (peaks of 96,000 to 372,000
documents/s), the longest stalls were 921 and 1,194 ms for `slow-disk`, 1,031 and 1,446 for `slow-disk-leader`, and 1,843 and 1,556
for `pause`. No node assumed overload at the fault. `overload` removed nothing. A third round exceeded the 170 s that we gave it,
and left no output. On the development machine, at 320,000 to 420,000 documents/s, three slow-disk runs stalled for 1,802, 1,695
and 1,330 ms. They then needed 67 s, over 100 s and 70 s to drain; in the one that we inspected, an idle node held unindexed
operations. Two runs that shared their cores with other work requested removals after 1.3 s, but stalled for 2,845 and 2,949 ms.

## Cost

During overload, a disk that really fails is removed after 20 s, or 8 s if it hangs, and a replica that is cut off only from
its primary after 5 to 8 s. One overloaded peer is enough for that.
