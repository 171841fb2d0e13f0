# Profile of the column engine

With column blocks, sealing and column indexing together, **`dense` takes about as much CPU as in release 0.3.0, and container logs a fifth less.** The targets are 2.5 and 3 times less. Indexing and merging
became cheaper, and encoding, two verifications and sealing spend that gain. No single item is over an eighth of the total.

## Method

`scripts/compare --scenarios dense,dense-file --jit-warmup 50 --warmup 10 --duration 45 --heap 4g`, three nodes of two cores, with async-profiler (`itimer`, 5 ms). The table has the last 40 s of one run each, on a
32-core virtual machine with a load average of 35 to 90. Unchanged rows differ by up to a quarter between runs. Compilation had not ended, so the JIT is left out of the totals, and 0.3.0 ran more uncompiled code.
Both builds end the window with deferred work: 0.3.0 with a merge level (3.0 µs in `dense` in an earlier profile), this one with the sealing of most documents. The indices were young; see below.

| µs per document | `dense`: 0.3.0 | Now | Budget | Container logs: 0.3.0 | Now |
|---|---|---|---|---|---|
| HTTP, action lines, response | 1.1 | 1.3–1.4 | 0.8 | 1.5 | 1.6–1.8 |
| Validation, splitting | 0.3 | 0.4 | | 0.6 | 0.7 |
| Encoding a request | 1.3 | 1.6–1.7 | 1.5 for the three | 1.0 | 1.4 |
| Verifying it | | 0.7 | | | 0.6 |
| Transport | 0.6 | 0.7–0.9 | | 1.5 | 1.1–1.3 |
| Replication protocol | 0.7 | 0.6–0.7 | 1.5 for the three | 1.3 | 1.0–1.1 |
| WAL, fsync | 0.7 | 0.7–0.8 | | 1.1 | 1.1 |
| Flush | 0.3 | 0.2 | | 0.3 | 0.1–0.2 |
| Sealing: encoding | | 0.3–0.9 | 1.0 for the two | | 1.1–1.5 |
| Sealing: verification | | 0.3–0.9 | | | 0.4–0.6 |
| Sealing: sharing, files | | 0.1–0.2 | | | 0.2 |
| Index: decoding | 0.5 | 0.4 | | 0.4 | 0.3 |
| Index: parsing, tokenizing, term lookup | 1.9 | 1.3 | 1.7 for the four | 6.0 | 1.4 |
| Index: writing segments | 1.1 | 1.3–1.6 | | 2.4 | 1.0–1.1 |
| Index: merges | 1.1 | 0 | | 1.5 | 0 |
| Segment transfer, commits, planning | 1.3 | 0.6–0.7 | 0.6 | 0.9 | 0.6–0.9 |
| Searches: scans of tails | | 0.55 | | | 0.2 |
| Searches: other | 1.7 | 1.6 | 0.7 for the two | 3.0 | 2.3–2.4 |
| GC | 0.3 | 0.8 | | 0.6 | 1.0–1.5 |
| Raft, heartbeats, health, other | 0.7 | 0.5–0.6 | 0.4 with GC | 1.3 | 1.6 |
| **Total without JIT** | **13.6** | **13.9–16.1** | **8** | **23.4** | **18.4–19.2** |
| JIT | 7.1 | 1.8–2.2 | | 8.2 | 4.6–4.7 |
| `cpu_micros_per_document`, with JIT and the drain | 21.5 | 19.3 | | 35.2 | 24.9 |

"Now" is the range of two runs. The earlier of each pair preceded the fix of the tail scan, and is counted with that row's later value. The later run of container logs had full turns from the start.

## Later runs

These include the shared merges below. `dense` took 12.7 µs without JIT on a nearly idle machine, of which 0.9 was sealing; 0.3.0 was not repeated then.

A longer warm-up does not change the picture. With `--jit-warmup 200 --duration 65`, at a load average of 40, container logs took:

| µs per document | 0.3.0 | Now | Ratio |
|---|---|---|---|
| Without JIT, from 120 to 180 s | 24.9 | 18.8 | 1.3 |
| Without JIT, the last 60 s | 22.2 | 17.0 | 1.3 |
| JIT, the last 60 s | 4.7 | 2.5 | |
| `cpu_micros_per_document` | 31.6 | 21.4 | 1.5 |

## Waste between the pieces

| Suspect | Finding |
|---|---|
| Scans of the tail | **Fixed: 1.53 to 0.55 µs in `dense`, and 0.42 to 0.21 on container logs.** A frequent term has many ids that span the tail, so the range check sent nearly every token to a binary search. A filter of 4,096 bits replaces it. |
| Every copy seals for itself | **Was true for a young index; see below.** A turn is 1/72 of the index, so it reaches 200,000 only at 14.4M documents: after 128 s of `dense`, or 320 s of `dense-file`. Until then a shard is idle between its turns, and each copy merged the incomplete group. Two nodes had encoded 2.0M and 2.1M operations, and adopted 0 and 0.1M. The scenarios start a new index, so they measure only this phase. |
| Replicas index for themselves | Not at normal load: building costs what one thread needs alone (entry 650). In a run that other processes starved, with searches of 0.7 s, indexing rose from 3.0 to 6.5 µs. The likely cause is that searches moved to replicas (entry 665), which then built tails. That adds load under overload. |
| The indexer decodes sealed batches | No. It reads the requests' blocks. |
| Repeated decoding | A `bench` message is decompressed three times: by the coordinator's verification, the indexer and the sealer's verification, at 0.20 to 0.25 µs each. Checksums take 0.2 in all. |
| Merges | None in the window. |
| GC | Half is copying young arrays, and humongous allocations start a marking cycle every 10 to 30 s. `-XX:MaxTenuringThreshold=1` changed nothing: 0.78 for 0.75, nor did 0 on container logs: 1.50 for 1.35. `-Xms2g -XX:+AlwaysPreTouch` gave 0.95 there, with a third of the pauses, but one of 563 ms. Pauses of over 200 ms mostly follow a growth of the heap, so their copying may be page faults. |

## Replicas adopt idle merges

A replica now asks its primary for a merge too, and proves it like a sealed batch. A primary that has no such merge to do says so, and the replica encodes at once.

| | Each copy merges | Shared |
|---|---|---|
| Sealing threads in a whole run of `dense`, s | 18.6; 13.1 | 7.7 |
| The same, container logs | 7.0 | 4.4 |
| µs per document while the merges of `dense` run | 3.5; 3.2 | 1.6 |
| Operations encoded; adopted by one node in `dense` | 2.0M; 0 | 0.6M; 1.2M |

The cost is network traffic, which was not measured: a merged batch is sent again each time that it grows by half. The counters were read at different times, so compare only their ratios.
Full turns from the start were rejected, since they would put the first million documents of an index on five shards.
A longer idle time was at first rejected too, as only deferring the work. That was wrong: a merge is wasted if more writes follow ([760](760-column-engine-on-400-nodes.md)), so the time rose from 20 s to 5 minutes.

## What would close the gap

Gains are estimates from the rows above, in µs per document for `dense` and container logs. None is prototyped.

| | Change | `dense` | Container |
|---|---|---|---|
| 1 | **Count sealing in `seqstore bench`.** Its drain ends before the idle merges, 20 s after the last write, so its figure is too low for a young index. | Adds up to 1 | Adds up to 1 |
| 2 | **Hash rare tokens** (entry 653). Sorting and writing terms is 1.1 in `dense`, nearly all for unique tokens, whose lookups also evict the frequent ones. It also halves the segments that are sent. | 1.5 | 0.7 |
| 3 | **Set up a search once per node and index,** and cache the top hits of a finished segment. A search costs 18 ms in `dense` and 10 ms on container logs; about half is parsing, weights and views for 45 shards, and fan-out. | 0.8 | 1.4 |
| 4 | **Verify by columns.** Give each page a digest of its values, so that sealing neither decompresses a page that it copies nor assembles JSON. Only the merged skeletons need a new proof (entry 630). | 0.5 | 0.3 |
| 5 | **Seal and index in one pass,** with the sealed columns as doc values: one decoding, one dictionary per column, one transfer and one commit. On container logs, the sealer's templates can also be the index's. | 1.2 | 1.8 |
| 6 | **Cheaper requests.** Keep dictionaries and skeletons across the requests of a turn (0.3; 0.5). Skip a repeated span in the splitter (0; 0.3). The verification stays, since it precedes the acknowledgment. | 0.3 | 0.8 |
| 7 | **One thread from socket to fsync, and pooled bodies** (entry 655). HTTP, transport, protocol and WAL are 3.4 ms per bulk of 1,000 in `dense` and 5 ms on container logs, in many small frames. | 1.2 | 2.0 |
| 8 | **Keep waiting batches and tails out of the young generation,** in pooled slabs, or start with a larger heap. | 0.4 | 0.7 |
| 9 | **Fewer heartbeats:** Raft, the control lane and the health monitor take 1.7% of a core per node. | 0.2 | 0.6 |
| 10 | Leave a primary for a replica only if the replica has spare CPU, or no tail to build. | 3 under overload | |

With sealing counted once and in full, `dense` is at about 15 µs and container logs at 18.5. Items 2 to 9 would give about 9 and 10: **all of them together would still just miss the absolute targets of 8 and 9.7.** Against the 16.6 and 23.4 of 0.3.0
on this machine, the first with its merge level, that is 1.9 and 2.3 times. HTTP, transport, protocol, WAL, searches and heartbeats alone are 8.7 µs on container logs, so a better codec or indexer cannot reach that target.

Measure with an index of over 15M documents too. `dense` was not measured with full turns, except in the starved run.
