# Bulks with client ids: what they wait for, and what they cost

On 20 and 40 machines, a bulk with client ids took 400 to 540 ms and queued in its generator. **The likely cause is pacing for the indexing backlog, and not the fixed cost of a shard request.** These measurements include no run on many machines with the correction.
**The CPU targets are missed:** `scattered-ids` takes about as much as in 0.3.0, and `dense-client-ids` and `overwrite` take more.

## Method

Three nodes and the generators shared five cores of a 32-core virtual machine at a load average of 20 to 80. Two builds that are compared ran at the same time on those cores, unless stated. CPU is in µs per document
without the compilers, from 45 to 135 s after the start. Heaps had 1.5 to 3.3 GB, so these are not the figures of `scripts/compare`. Each is one run.

## Where a slow bulk waits

With 100,000 documents/s of generated ids beside 12,000 of client ids, the latter took 460 to 730 ms on the server for 40 s, nearly all of it on the slowest primary, and then 40 ms. That period matched the log's overload mode.
Pacing delays a request by up to 369 ms whatever its size. A bulk of generated ids meets one shard's nodes, but a scattered one meets every node, so one paced node limits 68 connections to 184 bulks a second.
On 20 machines every node entered overload mode 3 to 11 times.

The index should have been [exempt](688-backlog-charges.md), but its charge counted operations that replicas leave to their primary on purpose. [842](842-priority-of-io-threads.md) corrects that.
Nothing had shown these delays, so `seqstore_write_delay_seconds_total` now does.

| Wrong guess | What showed it |
|---|---|
| The one shard loop of a four-core node saturates | It took 0.27 cores on 20 machines. |
| Merging the requests of many coordinators on the primary would halve the cost | A generator uses few coordinators, which already merge for up to 25 ms. The loops took 20 µs with one coordinator at 30,000 documents/s, and 45 with three at 9,000. Not built. |
| A scattered write should wait for the mean delay of its index's shards | The exemption covers a small index. A large one must be slowed to its slowest node. Not built. |

## Changes

| Change | Gain by itself |
|---|---|
| A catch-up cuts a sealed batch once, in the background. The store had cut it at the copy's checkpoint, and the shard loop again after the copy's tail. | 18,000 documents/s on 300 shards through an absence of 60 s, in consecutive runs: bulk p99 402 ms instead of 1,539. Cutting took 13% of a primary's node instead of 24%, and none of its loop. Green came after 6.1 s instead of 5.6. |
| A merge reads small id runs into the heap, and the next flush commits it. Each closed mapping had cost a handshake with every thread, and each commit a flush with a further run. | In the mixed traffic, `storage-merge` had 0.6% of a node instead of 2.1%, at different rates. The JVM's handshakes were 3% on 20 machines, mostly for id runs; that was not measured again. |
| A search merge restores only live documents, and counts values without reading them | `overwrite`: merges took 4.5 to 4.7 µs instead of 7.8, in consecutive runs |
| Sealing and flushes copy and compare operations without decoding their ids | Below the noise. The comparison had 1.2% of a node instead of 1.4%. |
| The search for [shared pages](801-sealed-batch-deltas.md) skips small requests | It had been 1.5% of `dense-client-ids`. |

| Rejected | Result |
|---|---|
| Rewriting a search segment at two thirds deleted instead of half | Merges in `overwrite` took 4.2 µs instead of 4.5. |
| Nice 10 for indexing, searches, sealing and compilers, switched every 6 s | At half load, bulk p99 was 62 ms instead of 133. Near saturation the median was 62 instead of 146, but search p90 564 instead of 303. [842](842-priority-of-io-threads.md) raises the I/O threads instead. |
| Rows instead of columns for requests of 22 documents | Not built. Indexing (4.2 µs) and sealing (7.2) cost the same from either, and rows are decompressed on every copy. |
| Not indexing a version that the same range supersedes | Not built. It might save a tenth of `overwrite`, but such a version can decide a field's type. |

## What stands in the way

| µs per document | Now | 0.3.0 | The difference |
|---|---|---|---|
| `scattered-ids` | 69 | 67 | Sealing takes 9, and flushes 5 less. Loops and log take 27 against 32. |
| `dense-client-ids` at 25,000/s, two pairs | 46; 57 | 32; 36 | Sealing takes 9, and columns for 22 documents 2 more than rows. In the second pair, merges of small segments took 8. |
| `overwrite` at 50,000/s | 36 | 30 | Compaction takes 8.9 against 6.6, and indexing with its merges 9.7 against 8.3. |
| `mget` at 30,000/s | 44 | 44 | Reads take 20 against 14, and timers and loops 6 less. |

`catch-up` was in sync after 0.90 s against 0.85, and search-ready after 2.5 s against 7.3. Two attempts at `get-uniform` fell behind their rate in both builds on the busy machine, so it has no figure.

No method has over 6% of a shard loop, and its samples fall on the first access to each copy's objects, as in [544](544-bulks-with-client-ids.md). Sealing is what shrinks the disk. Frames of 22 documents are too small to
reuse, so it decodes and compresses everything again, which generated ids avoid. Even without any sealing, `dense-client-ids` would not be cheaper than in 0.3.0. Only larger shard requests would change that.
