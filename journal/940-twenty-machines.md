# The mixed traffic on 20 machines

## Questions

One machine has no cost per packet, no processors of different speeds and too few cores for the collapse of 0.4.0. So these need the 20 machines:

1. Where does the time go before the changes of entries 910 to 949, for each kind of traffic?
2. Do the changes carry 1.5M documents/s through a rack's power loss, beside 0.4.0 on the same machines?
3. At twice that rate, is a node declared absent or a copy removed?
4. What do the changes that act only on saturated machines gain by themselves? See [910](910-paced-shard-loops.md) and [943](943-share-of-the-shard-loop.md).

**The collapse is gone, but 20 such machines do not carry the traffic through a rack's loss:** they acknowledge 85 to 93% of it, against 57%, and up to 45% of the searches get 429.

## Method

20 data nodes had four cores and 6 GB of heap each, beside three controllers and 24 generators on twelve more machines. The disk watermarks were raised, because the file systems report 90% use when empty.
Each build ran client ids alone, generated ids alone, and then both for 160 s, so its JVMs were warm. The rack was cut off, killed 2 s later, and started after 56 s more.
**Its disks kept unsynced writes,** because the device that drops them is too small for the run. Release 0.4.0 ran first and only once, so the comparison is not alternating.

The host withheld 12 to 22% of the processor time, and half of it on some machines. Four earlier clusters lost about 6%.

## Where the time goes

0.4.0 is commit ef43bdc2, and 0.5.0 commit 60d84ea3, on the same machines.

| Of 80 cores | Generated ids: 0.4.0 | 0.5.0 | Client ids: 0.4.0 | 0.5.0 | Both, rack lost: 0.4.0 | 0.5.0, first run | Second run |
|---|---|---|---|---|---|---|---|
| Documents; seconds to the last answer | 61M; 57 | 62M; 55 | 6.5M; 65 | 7.9M; 64 | 141M; 195 | 210M; 174 | 224M; 173 |
| Seconds at the limit of 13 µs per document | 10 | 10 | 1.1 | 1.3 | 23 | 34 | 36 |
| Computing in the nodes | 41 | 36 | 25 | 23 | 51 | 50 | 49 |
| Outside them, mostly sending | 12 | 11 | 12 | 9 | 10 | 15 | 16 |
| Waiting for the disk; withheld; idle | 1; 12; 14 | 1; 14; 18 | 2; 17; 25 | 1; 17; 29 | 1; 13; 5 | 1; 11; 4 | 1; 10; 5 |
| Threads that wait for a core | 177 | 107 | 34 | 36 | 215 | 362 | 320 |
| Tails; writing segments; encoding; shard loops | 9.3; 2.1; 7.5; 2.7 | 4.6; 6.0; 7.2; 3.2 | 1.5; 0.6; 0.3; 8.8 | 1.8; 0.7; 0.4; 7.2 | 14.9; 2.5; 6.2; 4.4 | 8.4; 5.3; 7.7; 5.4 | 8.0; 5.9; 7.9; 5.4 |
| Packets per second | 58,000 | 60,000 | 98,000 | 64,000 | 52,000 | 80,000 | 88,000 |
| Busy µs per document | 49 | 41 | 368 | 259 | 85 | 54 | 50 |
| Bulk p50; p99 with generated ids, s | 0.22; 1.5 | 0.09; 1.0 | | | 8.4; 71 | 1.5; 35 | 0.5; 9.5 |
| The same with client ids | | | 7.5; 32 | 4.6; 28 | 39; 149 | 42; 132 | 46; 131 |
| Search p50; p99, s | 5.0; 28 | 0.33; 1.6 | 0.18; 0.6 | 0.18; 1.0 | 12; 60 | 1.8; 15 | 2.3; 9.3 |
| Searches that succeeded | 81% | 100% | 100% | 100% | 8% | 55% | 73% |

The limit is 3.8 µs of the [prototype](630-column-blocks.md) and 9 of the network. That of a bulk is about 10 ms: three round trips and an fsync.

| Both, rack lost | 0.4.0 | 0.5.0, first run | Second run | 0b07ed7e, on machines that lost 6% |
|---|---|---|---|---|
| Acknowledged, of 247.5M documents | 57% | 85% | 90% | 93% |
| Of the 220M with generated ids | 63% | 93% | 99% | 100% |
| Absences of healthy nodes | 11, of 8 nodes | 0 | 0 | 0 |
| Copies removed from them; handoffs | 15,152; 11,666 | 0; 4 | 0; 0 | 0; 0 |
| From the first launch, s: the first and the last node listen | 7; 14 | 8; 8 | 6; 8 | 9; 11 |
| Their replays have ended | 74; 74, and the cluster was still red | 30; 30 | 23; 27 | 35; 42 |
| Wrong answers; file bytes | 0 in the 2 generators that finished; 0 | 0; 0 | 0; 0 | 0; 0 |

The last column had no failed search, and p99s of 1.5 s for generated ids, 113 s for client ids and 1.6 s for searches.

Just before the first run of 0.5.0, one node restarted itself ([wal-1](wal-1-control-file-during-deletions.md)), so it began with empty caches. `tests/check-promises` recorded beside that run, and found no violation in
25,981 acknowledged log writes, 3,356 register writes and 29,000 gets.

**Why the last ones were last.**

- **Client ids** wait in their generators. A bulk takes about 1 s on the server, most often for a machine whose time is withheld, and 68 connections then carry a third of the base rate. The burst needs under 90 ms.
- **Searches** wait for indexing: 7.5 of the slowest percent's 10.2 s. Pacing lets writes go on until the indexing backlog is seconds long, and then the searches are refused.
- **Generated ids** are slow only in the busiest generators, whose connections run out after the rack's loss.
- **The rack** replays 2.4 GB per node on busy machines ([941](941-shared-catch-up-window.md)).

## Twice the capacity

600,000 documents/s ran throughout, and 2.5M more were offered for 50 s, each with its own searches.

| | 0b07ed7e, on machines that lost 7% | 60d84ea3, on those above |
|---|---|---|
| Absences; removed copies | 0; 0 | 0; 0, besides one planned move |
| Acknowledged per second, by 10 s | 1.33 to 1.44M | 1.26 to 1.60M |
| Searches during the excess | All served, p50 2.3 s | 15 to 85% served; the 429s took 0.13 s at p50 and 3.8 s at p99 |
| Bulks on the server: p50; p99 | 1.4 s; 3.7 s | 0.9 s; 3.5 s |
| Bulks aborted for a missed health check of 2 s | 0 | 13, on four nodes |
| Normal latency of generated ids and searches | After 5 s | After about 15 s |

Generators with client ids needed 25 to 35 s more to work off their own queues. Seven generators of the second run could not check their counts, which got 429.

**The later build favors writes over searches in a deep overload.** The machines differ too, so the cause is not isolated. At 1.5M documents/s without a fault, the loop's priority alone doubled the client ids
(2.5M to 5.2M in 70 s), and all searches succeeded with and without it, at p50s of 0.64 and 0.75 s. Pacing writes earlier by the wait of searches is the design to try next.

## Targets

| Target | Result | Designs, and what stands in the way |
|---|---|---|
| No absence or removal under overload | Met | [920](920-breaking-the-feedback.md) |
| 90% of the best rate | Met in four of five intervals | The best rate of this traffic without excess was 1.46M/s, and the worst interval had 86% of it. On three shared cores a flood was slower than before ([925](925-admission-by-queue-time.md)). |
| 429 within 2 s; readiness within 1 s | Missed in the tails | A write that queues on its primary waits 5 s, and a search that waits for indexing is refused late. Twenty threads per node are runnable. |
| Normal within 15 s | Met at its edge, except for the queues of senders with client ids | |
| 75 µs with client ids | **Missed:** 259. On machines that lost 6%, 298 before and 182 with cycles of 16 ms. | [Cycles](910-paced-shard-loops.md) and [cheaper batches](915-batches-of-one-document.md). Sealing, flushes, indexing, HTTP and the compilers alone take more than 75. |
| 99% and no failed search through the loss; the three p99s | **Missed** | Generated ids alone take 56 cores at 41 µs, and the 18 machines had about 63. |
| In sync 5 s after listening | **Missed:** 21 s; 14 with generated ids alone | [941](941-shared-catch-up-window.md). Its second design, to bypass the log, was not built. |
| 26 µs with generated ids | **Missed:** 41, which is 16% less than 0.4.0 | [Larger segments](935-tail-budget.md) and [term tables](937-cold-term-tables.md). Encoding is unchanged, and half of it is zstd. |
| Overwrites, gets and catch-up no dearer than 0.3.0 | **Not shown,** and probably missed for overwrites and client ids | [917](917-gets-from-a-mapping.md). Overwrites got no change of their own. |

Three nodes ran commit 04ecd84a and 0.3.0 alternately, three times each, but the host withheld CPU in five of the six runs.

| | 0.3.0 | 04ecd84a |
|---|---|---|
| `overwrite`: µs per document | 51 (28–59) | 60 (56–69) |
| Its bulk p99, s | 0.67 (0.19–0.69) | 1.6 (1.2–2.7) |
| `dense-client-ids`: µs per document | 42 (31–58) | 49 (37–57) |
| `mget`: the same | 54 (32–83) | 30 (21–48) |
| `catch-up`: in sync; search-ready, s | 0.73 (0.69–2.0); 13 (10–23) | 0.87 (0.69–0.93); 3.0 (2.9–3.5) |

## Mistakes and leads

- The results of the first cluster were deleted by the script that packed them, which cost ten minutes of 35 machines.
- In the next run, 12 of the 20 nodes got all shards, apparently because the others had already reported their disks above the watermark.
- One node can get a fifth of a lost rack's primaries, and then is the slowest in most searches. Promotions should be spread by load.
- `ShardSelector` sums only the shard sizes that it knows, so on 20 nodes a turn is probably a sixth of its intended length, and segments are smaller than they could be.
