# Batches of one document

With client ids, nearly every batch holds one document, and a node has hundreds of active copies. On 20 machines, the replication and storage code on the shard loops now takes about 30% less per document.
**The aim was several times less, and is missed.**

## Profile

`ShardHost` took 43% of the shard loops on those machines, sockets and `epoll` over a quarter, and the coordinator and admission most of the rest. No method of `ShardHost` had over 2%. Its samples fell on the first
access to each object of a copy, on monitors, and on stores of young objects into old ones. A write visits its primary four times and each replica twice, milliseconds apart.

## Changes

| Work that was removed | How |
|---|---|
| A state record in the log for each batch on each copy, and a replica's visit of its stable history | Live batches repeat one checkpoint for 80 ms or 64 slots. A read barrier still has the present one announced at once. |
| Four reviews of the membership per write | A steady primary reviews it every 250 ms, and after any event but a write, an acknowledgment, a read or a healthy sample. |
| A sample of each replica every 25 ms | Skipped for up to 400 ms while the checkpoint advances and no write is older than 60 ms |
| Two cache misses in the id table for each batch on a replica | Entries are appended, and get their slots at the next lookup or 2,048 at a time. |
| The lookup of a new request id | It is newer than every request of the history. |
| Ten objects for each unwritten batch, which the collector copied twice | One array, decoded when it is read |
| Pinning the files for each checkpoint; three tree maps; the array of a `RangeSet`; scans of the shard's metadata | A pin only for a repair; lists; the first range in fields; flags in `CopyContext` |
| A tree search for the shard, three times per request | `ShardCache` |

## Measurements

The first seven rows were one commit, 4ccb6ef9, and were not timed apart, except for the longer interval of reviews, which came later. Local runs had three nodes and the generator on four cores of a busy 32-core virtual machine, with data in memory.
Figures are µs per document for three copies. Each local window includes a `_flush`.

| Before; after 4ccb6ef9 | Shard loops | Collector | Flushes | All threads but compilers |
|---|---|---|---|---|
| 225 shards, bulks of 50, 18,000 documents/s, one run after the other | 39.7; 31.9 | 5.7; 3.6 | 9.8; 8.8 | 96.8; 84.0 |
| 90 shards, bulks of 20, 7,000 documents/s, both at once on the same cores | 50.3; 46.8 | 5.7; 4.0 | 6.1; 4.4 | 127; 115 |
| 64 shards, bulks of 50, 5,000 documents/s, both at once; after is ba9f69fa, with all changes here and others | 35.5; 29.4 | 3.3; 2.3 | 4.1; 4.3 | 109; 101 |

In the first pair, unchanged threads were 6% cheaper too. In the second, wake-ups and sockets dominate the loops. Each is one pair. Another ran beside a full build, and did not hold its rate.

| Two of 20 machines, client ids alone, about 170,000 documents/s | Before | With 4ccb6ef9 and [paced loops](910-paced-shard-loops.md) |
|---|---|---|
| Samples in `ShardHost` per sample of tail indexing | 4.1 | 2.8 |
| Cores of the collector, on all machines | 1.2 | 0.6 |

`ClusterMetadata.findShard` was 3.8% of those loops. With `ShardCache` it was 0.7% of a local loop, whose total did not change beyond the noise. The longer interval of reviews (2.4% of a loop under mixed traffic), and
fields in `Batch` for the step that makes it stable (about 3%), were not timed.

The simulator passed 2,000 new seeds from 7,310,000 at ba9f69fa.

## Costs

A replica's global checkpoint trails by up to 80 ms more. A stall is first sampled up to one tick later, and a write that waits behind a gap is found by a scan of the pending ones. The first lookup on a replica inserts up to 2,048 entries.
Each reader of an unwritten batch decodes it again, which added about 1 µs to sealing's scan before it stopped verifying the blocks a second time.

## Failed designs

| Design | Result |
|---|---|
| Load about 20 objects of each scheduled copy in one short loop, so that their misses overlap (`benchmarks/experiments/prefetch-copies.patch`) | Loops took 46.0 µs against 45.5, side by side. The guess was that half of the time in first accesses would vanish. That run had small passes; one with paced passes was not made. |
| Sample every 100 ms whenever the checkpoint advances, however old the writes are | It would have saved up to 3% of a saturated loop. In `RecordedLoadScenarioTest`, 4 of 18 fault times then removed a slow disk after 4.3 s instead of 1.9. The cause was not found, and the rule was dropped. |

**Wrong guess:** that consecutive runs could be compared. One build took 84 µs, and its successor 143 twenty-five minutes later, while unchanged threads slowed as much. Two similar builds at once on the same cores agree within 2% in total.

## What stands in the way

Under mixed traffic on 20 machines, before the last changes, in percent of a shard loop: resolving and stamping 9, of which id runs 2; sending and logging on the primary 3; making batches stable 7; a replica's append and acknowledgment 3;
ticks and reviews 6; finding the copy and the peer 3; fsync notices 2; completing writes 2. Each is a chain of a few cache misses per batch. Only fewer batches would divide the sum, and a shard gets one every 12 ms.
A primary could join the requests of several coordinators in one batch, but at cycles of 8 ms that is under two, and the retry logic relies on one request per live batch.
