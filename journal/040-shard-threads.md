# Threads for shards

Shards and their connections run on one thread per four cores, which by itself served 64% more gets and used 27% less CPU per PUT than one thread per core.

## Problem

The first wiring ran shard loops on the HTTP I/O threads, one per core, with shards and connections spread over them
independently. It served 23,000 gets/s at 266 µs of CPU each, with half of the cores idle. In the profile, context
switches and wake-ups took 31%, and decompressing a 64 KB block per get 17%. A get on a replica sends six barrier
messages, and each usually changed threads twice. With 64 requests over 36 copies, almost none shared a frame.

The wrong guess was that sharing threads with the sockets would avoid the handoffs. It does only if the shard and the
socket are on the same thread, which was true one time in four.

## Options

`scripts/compare --scenarios get,put -- --keys=300000`: three nodes of four cores, 64 connections, 8 s after 25 to 30 s
of warm-up, alternating, on a 32-core AMD EPYC virtual machine that ran both scenarios at once.

| Shard threads | Gets/s | µs per get | PUTs/s | µs per PUT |
|---|---|---|---|---|
| One per core, shared with HTTP (commit "Read uncached documents off the shard thread") | 20,665; 30,683; 24,845 | 274; 210; 238 | 9,014; 15,625; 15,896 | 667; 445; 450 |
| One per four cores, with the replication sockets (chosen) | 46,940; 37,282; 40,778 | 151; 167; 163 | 16,624; 17,778; 22,144 | 350; 330; 301 |

After HTTP also moved to one thread per four cores (072-http-threads.md), the middle was tried with
`-XX:ActiveProcessorCount=8`, which doubles every pool:

| Threads per four cores | Gets/s | µs per get |
|---|---|---|
| One for shards, one for HTTP (chosen) | 64,410; 57,495; 66,451 | 98; 110; 95 |
| Two and two | 45,017; 43,472; 42,053 | 169; 165; 171 |

## What one thread costs

Slow work on it delays every shard of the node, so two kinds were moved or bounded.

- A get that misses the cache reads and decompresses on a pool. This was not timed alone.
- An update still reads and merges its document there. It counts as 4 KiB in admission, a shard request holds about 256,
  and the primary defers the rest of a request once it has read 8 MiB. At first the client got status 429 for deferred
  items, which broke Python's bulk helper on an idle cluster. The coordinator now resends them.
- Id lookups remain. An id index that is not in the page cache makes the thread wait for the disk; that was not measured.

One hot shard is not limited by the thread, because validation, compression and indexing run elsewhere.
`seqstore bench --shards=1 --writers=N`, documents/s, one 7 s run each on a busy machine with a two-core client:

| Writers | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| Generated ids, bulks of 1,000 | 77,813 | 245,099 | 318,851 | 381,564 |
| Zipf overwrites and deletes, bulks of 300 | 39,762 | 139,283 | 209,228 | 237,396 |

With 64 overwriting writers, a replica spent 30% of its CPU on compaction and 16% on the shard thread.

## What remains

With three cores per node and five for the client, PUT reaches 25,900 to 28,600 per second and get 70,400 to 74,400
(86,100 with 256 connections). Side by side on four cores per node, get reached 70,007, 62,611 and 67,691 per second
against 43,309, 41,103 and 43,675 for OpenSearch, which misses the target of twice its rate. Of a get's 79 µs, socket writes take 22%, waiting
in `epoll` 10% and cache misses 23%. The four network hops of the barrier limit 64 connections. A lease removes them, and
was rejected in 012-read-barrier-or-leases.md.
