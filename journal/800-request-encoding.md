# The cost of encoding a request

Validating, encoding and verifying a bulk takes a fifth less CPU on container logs, a tenth less on other corpora, and half the allocation. **The targets of the write path stay missed:** zstd is
half of what remains, and no other item of the acknowledgment path is over 0.4 µs per document.

## Problem

On 100 machines at 10M documents/s, the HTTP workers took 4.6 of the nodes' 17.9 µs per document: 1.45 in zstd, 0.65 to split, 0.63 to select types, 0.6 to assemble the sources for the verification, and 1.3 in smaller
items. A request allocated 1.3 to 2.8 KB per document.

## Method

Other processes changed the speed of this machine by a factor of 1.7 within minutes, which had hidden earlier small gains. So one JVM loaded both builds, with the server's options, and alternated between them at every request. A figure is the sum of
each request's median time over the later rounds, for 20,000 documents. Most ratios repeat within 0.03. The table has three runs, against the encoder of commit ef43bdc2.

| Corpus, documents per request | Before, µs | Ratio | Allocated bytes: before; after |
|---|---|---|---|
| `bench`, 1,000 | 2.8–3.5 | 0.91–0.93 | 1,495; 737 |
| `bench`, 100 | 3.7–4.7 | 0.90–0.92 | 2,488; 1,102 |
| `bench --shape mixed`, log-normal around 400 | 3.8–4.4 | 0.89–0.97 | 1,791; 873 |
| Container logs, 1,000 | 2.3–2.7 | 0.72–0.81 | 1,289; 710 |
| Container logs, 100 | 3.6–4.9 | 0.81–0.84 | 2,788; 1,447 |
| Reference corpus, 1,000 | 2.7–3.6 | 0.88–0.91 | 1,314; 710 |
| Not profiled: `unicode`, 1,000 | 3.3–3.7 | 0.91–0.96 | 1,536; 747 |
| `nested`, 500 | 3.9–4.9 | 0.90–0.92 | 1,959; 1,026 |
| Not profiled: `wide`, 200 | 18–21 | 0.81–0.83 | 11,362; 6,095 |

The encoded sizes are unchanged. Two clusters took container logs at the same time on the same five cores, with the builds before and after, in seconds 80 to 110. The HTTP workers and sockets together took 4.6 and 4.1 µs per document, and all
threads but the compilers 16.1 and 15.5, with other changes included. A second such pair was starved by other processes, and had 3.3 and 3.7, and 19.2 and 21.0, at an unknown rate.

## Each change by itself

| Change | Gain |
|---|---|
| The splitter compares up to 24 bytes of a literal, 16 of a string and 8 digits without a loop; its states are objects | 4 to 7%, and 2% on container logs |
| A field that repeats the previous row is transposed and interned once per run | 20% on container logs, 11% with 100 per request, and nothing otherwise |
| Pooled dictionaries, page buffers and decoding buffers | 4 to 7%, and 1% on container logs |
| One scan for the terminators and escapes of a decoded page | 1% of encoding and reading every column: at the limit of the method |
| Bodies of up to 4 MiB are pooled. 1,000 container logs had been a humongous array. | Not timed apart. Allocating it had taken 0.13 µs. |
| A successful response to a body over 1 MiB renders on its event loop; the prefix of a generated id is rendered once | One thread change less per such bulk. Not timed. |
| A sealed block with a few small requests is still compared by columns, and its copied pages by bytes | 8% of encoding, reading and sealing with uneven mixed bulks around 100; 1% around 400 |

## Codecs

One thread, pages of 256 messages, the best of 15 rounds. Each cell is ns to compress, ns to decompress, and bytes, per message.

| zstd | `bench`, 157 bytes | Reference, 139 | Container logs, 111 |
|---|---|---|---|
| **Level 1, matches from 7 bytes** | 638; 193; 60 | 403; 158; 45 | 267; 113; 24 |
| Matches from 5 bytes | 705; 213; 58 | 452; 176; 44 | 280; 122; 24 |
| A hash table of 1,024 entries | 600; 191; 69 | 429; 154; 55 | 283; 120; 26 |
| Level -1 | 557; 135; 85 | 341; 100; 64 | 223; 80; 32 |
| Level -4 | 474; 130; 93 | 272; 91; 71 | 193; 75; 37 |
| Pages of 1,024 | 673; 168; 56 | 373; 148; 36 | 229; 98; 19 |

A byte of a request crosses the network up to three times, at about 8 ns each on the 100 machines. So level -1 would save 0.2 µs and cost 0.6. LZ4 was not measured: it has no entropy coder either. Larger pages make a get decode four times as much.

## Not adopted

| Option | Result |
|---|---|
| Verifying the text before its compression | It would save 0.3 µs, or 10%. It would no longer find a fault of zstd, of the framing or of the processor, so it was not built. |
| Handing the verified pages to the indexer | Not built. It saves the same 0.3 µs only where the coordinator is the primary, which is rare on many nodes, and holds 200 bytes per document until they are indexed. |
| A dictionary for up to three quarters of distinct values, not half | 2% of encoding, and nothing once reading and sealing are counted |
| A fast path for short dictionary keys | Nothing, as in [630](630-column-blocks.md) |
| Loop conditions that keep C2 from unrolling short loops | Nothing. The guess was that their prologues cost more than their iterations. |
| Copies of up to 24 bytes as three words, or all by `System.arraycopy` | Nothing |
| The digest from the assembled source, which is in the cache | Nothing |
| `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`, to avoid recompilation | Compilers 26.8 s and other threads 64.3 s, for 26.9 and 60.7 |
| `Tier4BackEdgeThreshold=1000000`, `LoopOptsCount=5` and `-OptoRegScheduling` | 24.2 and 62.2 s |

The last two rows ran on two nodes of one cluster, beside a third with the defaults, for the first 120 s of `dense` at 75,000 documents/s.

## What stands in the way

`dense-file` with container logs on three nodes, seconds 100 to 130, one run. No group was due for sealing, which adds about 2 µs.

| µs per document | | Of that |
|---|---|---|
| HTTP workers | 2.9 | zstd 0.55, assembling 0.4, splitting 0.45, types 0.2, rendering 0.2 |
| Shard loops and log | 1.9 | fsync 0.4; 22 context switches per bulk, with those of searches and timers |
| HTTP sockets | 1.0 | Two copies of 1,170 bytes: 0.3 |
| Raft, heartbeats, health | 0.8 | |
| Flushes, other transport, collector | 0.8 | |
| Indexing; searches | 3.2; 2.9 | |
| Compilers | 3.8 | |

The first five rows are 7.4 µs, of a target of 9.7 for everything but the compilers. The per-bulk code runs 15 times a second on a node, so much of it is still profiled C1 code with cold caches.

**A wrong reading:** sealing seemed to take 4 to 8 µs. `seqstore bench` flushes after its warm-up, so a profile of the next 20 s has the merges of everything that came before.
