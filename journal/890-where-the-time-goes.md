# Where the time goes at full size

## Questions

1. Do 100 machines of four cores take 10M documents/s through a rack's power loss, with a bulk p99 under 500 ms, and where does their time go? One machine has neither the network's cost nor 100 processors of different speeds.
2. Does the controller leader stay under one core while a rack of 1,000 nodes with 180,000 copies restarts? One machine has no memory for 1,000 JVMs. See [891](891-one-thousand-nodes.md).
3. Do 20 machines carry the mixed traffic, and do 400 nodes carry it better than with release 0.3.0 on the same machines?
4. Does a lower priority of the background threads shorten the wait for cores? On one machine no packet waits for a tunnel.

## Method

`scripts/scale/run threads` samples each machine's `/proc` every 2 s, and `report --traces` merges that with the `Server-Timing` of the requests. "Sending" is the CPU time outside the nodes' threads, nearly all of it the network's
tunnel and the kernel. "Stolen" is time that the host gave to other virtual machines. Each column is one run.

## The main job, before the changes of entries 800 to 849

Commit ef43bdc2; 100 machines; 30 generators with 120 connections to three or four nodes each; 520-byte documents in bulks of 1,000; 1,200 shards; 15 searches/s. After 60 s of warm-up, 1.4 billion documents were due within 140 s.
Ten machines were cut off at second 29, lost power, and were started at second 70.

| | Measured | Limit | How the limit is counted |
|---|---|---|---|
| The whole job | 148 s, paced by the generators. At its 25.5 µs per document, these cores need 100 s. | 33 s | 3.8 µs of the [prototype](630-column-blocks.md), plus 1,060 bytes that must be received or sent at the measured 4.2 ns each, on the 356 cores that were not stolen |
| A bulk: typical; slowest 1% | 136 ms; over 8.0 s | 12 ms | Two round trips of 2.5 ms, an fsync of 2.4 ms, 520 KB at 165 MB/s, and 1.5 ms of encoding |
| A search: typical; slowest 1% | 872 ms; over 3.7 s | 10 ms | Four round trips: the client's, the query's, its read barrier's and the fetch's |
| **Phases, in s from the first launch: half; 90%; the last machine** | | | |
| Listening | 6.3; 9.4; 10.8 | | |
| In sync | Never: their 8 GiB disks were full | | |
| **Share of the cores, in %: mean; 90th percentile of the machines** | | | |
| Computing | 45; 53 | | |
| Sending | 19; 23 | | |
| Stolen | 11; 25, and 61 on one | | |
| Waiting for the disk, which was busy for 15% of the time | 1; 2 | | |
| Idle, waiting for requests | 24; 41 | | |
| Threads that were runnable but waited for a core, per 100 cores | 93; 158 | | |

| Why the last were last | |
|---|---|
| Bulks | Three generators each had a coordinator on a slow machine, which took 130 to 300 ms to read a body. Their connections ran out, and 9.0 of the 9.3 s were spent in their queue. The others had a p99 of 0.6 to 3 s. |
| The typical bulk | 76 of its 138 ms were the primary's round trip, which on idle machines takes 5: each thread on its path waited for a core. |
| Searches | 562 of the typical 878 ms, and 3.4 of the slowest 4.1 s, were spent indexing on the slowest of 40 shards. Its machines had 2 threads waiting per core, or over half of their time stolen. |
| The fault | It added nothing to the median, and failed no document. |

**The machines were busy, so each must get less to do.** Per document, in µs: splitting and encoding 4.5, tails 3.2, sealing 2.1, other indexing 1.4, shard loops 1.3, HTTP 1.0, compilers 0.9, flushes and the WAL 0.9,
searches 0.4, the collector 0.6, others 1.5, and the network 7.6. A node sends 720 bytes per document.

## The main job, after them

The first column has the earlier layout, but 20 nodes and 200 connections per generator, and its rack kept unsynced writes. The second has 50 generators and indices of 24 shards, and 25 searches/s. Each is another cluster, so the columns and the
table above differ in their machines too. The limits are counted as above.

| | 96655e6d, with nice -10 | 0ee47c36, the release | Limit |
|---|---|---|---|
| The whole job: documents; as paced; at its µs per document | 1.3 billion; 139 s; 73 s at 21.1 | 1.0 billion; 108 s; 72 s at 25.6 | 29 s; 24 s |
| A bulk: typical; slowest 1% | 37 ms; over 9.3 s | 96 ms; over 864 ms | 12 ms |
| A search: typical; slowest 1% | 158 ms; over 1.3 s | 386 ms; over 1.8 s | 10 ms |
| **Phases, in s from the rack's first launch: half; 90%; the last machine** | | | |
| Listening | 6; 7; 7 | 6; 8; 16 | |
| In sync | 13; 14; 14 | 12; 15; 52 | |
| **Share of the cores, in %: mean; 90th percentile of the machines** | | | |
| Computing | 35; 40 | 46; 52 | |
| Sending | 18; 20 | 18; 21 | |
| Stolen | 6; 13 | 12; 23 | |
| Waiting for the disk | 1 | 1; 2 | |
| Idle, waiting for requests | 40; 46 | 23; 35 | |
| Runnable threads that waited for a core, per 100 cores | 40; 63 | 101; 171 | |

| Why the last were last | |
|---|---|
| Bulks of 96655e6d | Two generators sent their bodies slowly to all nodes, in 74 and 261 ms instead of 5, and queued; one did not finish, so its answers were not checked. The other 28 had a p99 of 149 to 330 ms. Hence 50 generators. |
| Bulks of the release | 656 of the slowest percent's 1,222 ms were the primary's round trip. The four machines that they waited for most had 26 to 39% of their time stolen, but account for only 22% of them. At the failure the p99 was 1.5 s, the time to detect it. |
| Searches of the release | The read barrier, which passes the same threads as a write: 146 of the typical 389 ms, and 755 of the slowest 2,214. Indexing is now 37 and 435. |
| The last node to be in sync | A slower machine: 52% of its time was stolen. |

**The release is 3.1 times above the limit, and no CPU gain at this size is shown:** 18.5 µs of the nodes' threads against 17.8 before and 14.1 between, on three clusters. Its smaller indices also had shorter turns, and spent 1.0 µs on merges instead of 0.2.

## What stands in the way

- **The machines are three quarters busy, in bursts.** One runnable thread waits per core, and a write passes about six. Priorities moved that wait to the searches and hid it from the health policy ([893](893-ping-storm-on-400-nodes.md)).
- **No part is large.** Encoding is 4.0 µs, half of it zstd ([800](800-request-encoding.md)); indexing 5.4; sealing 1.9; the loops, HTTP and the WAL 3.8; the network 7.1. The limit omits sealing, its verification, HTTP and searches, which the product needs.
- **Bulks with client ids** pay the fixed cost of a shard request for about one document, and wait for the slowest of 45 machines ([820](820-bulks-with-client-ids.md)).

## The mixed traffic on 20 machines, before those changes

The same commit took 1.3M of the 1.5M documents/s, with 50% of the cores computing, 19% sending, 21% idle and 161 threads waiting per 100 cores. The typical bulk took 272 ms, 198 of them at its primary. A bulk with client ids took 540 ms, and those queued.
The rack was in sync 23 to 28 s after it listened. No healthy copy was removed.

## The mixed traffic on 20 machines, after them

The release, on other machines and with every generator connected to every node, **collapsed:** 0.87M documents/s, a typical bulk of 6.6 s, 64% of the cores computing, 14% sending, 13% stolen, 8% idle, and 298 threads waiting per 100 cores.
Bulks were already slowing before the fault. Indexing tails rose from 4.2 to 12.1 of the nodes' 46 cores. `CarrierWatchdog` fired nine times, four times a node withheld its heartbeats for a stalled thread, and two nodes were found absent.
589 further copies were removed as too slow.

The two runs are not comparable: in the first, the generators of the lost rack sent nothing while it was away, and each index had one coordinator and so one turn instead of twenty. That probably multiplies the tails, but was not tested. Neither the starting commit nor
0.3.0 ran this layout, so it is not known whether this is a regression. Shedding searches before they add indexing work is the design to try next.

## Wrong guesses

- **That a few nodes per generator are enough.** With 20 nodes and 24 generators each had one, and those of the lost rack had none. Each now has at least 20.
- **That one run could compare thread priorities.** On 10 machines, the background threads alternated between nice 0 and 10 every 20 s. With 200 connections per generator the cluster was overloaded from the warm-up on, and neither
  setting was better. It collapsed to 444,000 of 750,000 documents/s: 3,494 copies were removed for closed connections, 3,022 primaries moved, and every move made another copy index a tail. Whether the priorities started that is unknown. They stay equal.
