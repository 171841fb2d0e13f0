# Get throughput

Polling at high rates, a smaller cache entry and a cheaper load generator were kept; a one-round-trip barrier gained 8 to 12% and was reverted, because the design has the primary confirm its term.

## Problem and roofline

Gets reached 62,600 to 70,000 per second, and the target is twice OpenSearch's 43,000. With 64 closed-loop connections,
110,000 per second means 580 µs per get, or 27 µs per get on any thread that all of a node's gets pass. The HTTP thread
must read and write a socket, about 12 µs by the profile. The shard thread needs about as much for barrier frames, the id lookup
and the cache. The limit with these two threads is therefore about 250,000 per second, if neither ever sleeps.

They did sleep. Both were about 65% busy, and each of a get's hops woke an idle virtual CPU, at a cost to the sender too.

## Method

The host was overloaded: one build served from 17,000 to 98,000 gets/s, depending on the minute. Twelve variants in
separate runs on a second machine gave 2,000 to 35,000 in no meaningful order, and were discarded. The variants were
then switched inside one running cluster, each second, under wrk: three nodes of four cores, 64 connections, Zipf over
300,000 ids. Figures are thousands of gets/s, and only those in the same position of one column are comparable.

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Four hops, one barrier in flight (kept) | 98; 93; 52; 47; 47 | 31; 65; 83; 81 | 59; 80; 72; 65 |
| Two hops, one in flight | 104; 116; 54; 55; 40 | 54; 81; 91; 66 | 78; 76; 68; 77 |
| Two hops, four in flight | 103; 83; 70; 49; 44 | 58; 82; 84; 84 | 73; 91; 75; 81 |
| Two hops, one in flight, two HTTP threads | | | 78; 72; 81; 65 |
| Two hops, one in flight, HTTP on the shard thread | 78; 62; 46; 37; 44 | 56; 64; 59; 51 | |
| The same, four in flight | 60; 47; 41; 38; 42 | | |
| The same, barrier frames written before responses | 80; 67; 45; 41; 41 | | |
| The same, polling for 200 µs instead | 63; 53; 40; 46; 43 | | |

## Two hops

The reader asks the other replicas itself, while it asks the primary.
Summed over a run, this gains 8 to 12%. The wrong guess was that halving the hops would give most of the lease's 80%.

It was not kept. The binding design says that the primary confirms its term with every required copy. In this variant
the primary still decides who must confirm, but some confirmations go to the reader. No counterexample is known: a
successor that served before the read began is in the old primary's required set at any later time, and cannot confirm
the old term after the read began. It passed the simulator's fixed seeds, five scripted cases and three new mutations.
The code is in the commit "Pass a read barrier in one round trip".

Four barriers in flight gained nothing measurable on loopback, and were reverted with it. They might matter between
machines, where a read waits for the rest of the previous barrier; that was not measured.

## One thread for everything

It removes two handoffs and loses about a quarter. The thread then writes all responses, so barriers wait behind them.
The code is `benchmarks/experiments/http-on-shard-threads.patch`.

## Polling

`BusyPolling` keeps the HTTP and shard threads from sleeping while a node receives over 10,000 single gets per second
and shard thread. It ends 5 ms after the rate falls, and no other request starts it, so idle and ingest CPU cannot change.
These figures were taken with the two-hop barrier.

| Client | Sleeping | Polling |
|---|---|---|
| wrk | 86; 100; 87; 77; 60 | 104; 116; 113; 100; 114 |
| `seqstore bench` with two I/O threads | 85; 87; 94; 76; 85; 86; 101; 94 | 95; 100; 100; 91; 99; 97; 89; 96 |

The price is that both threads use a whole core from that rate on. Nodes with fewer than three processors never poll.

## Cache

An entry is now the encoded batch: about 750 bytes instead of 1,900 for a reference document, so the same budget holds
2.5 times as many. Decoding it on a hit is 1% of the profile. All rows above include this; it was not timed alone.

An `_mget` now has 256 gets in flight instead of 32, so it waits for fewer barriers. This was not timed alone either.

Caching the 64 neighbors of each miss, in a cache twice as large, cut the read pool from 16-20% of the CPU to 3.5%. The
throughput did not rise (64; 67; 76; 61, after run 3), and it helps only while the whole index fits. Not kept.

## Load generator

Netty's channel pool and the writer's virtual thread made each request change threads about five times. Closed-loop gets
now run on the client's I/O threads, for both systems. On one cluster, the last three seconds of a run rose from 64; 64; 62
to 67; 80; 86. The runs were not alternated, and the second had warmer servers.

## Against OpenSearch

One run of each system, minutes apart, on three nodes of four cores with a four-core client, and still with the two-hop
barrier. No answer was wrong. `get` had 25 s of warm-up and 12 s of measurement. The others ran for 12 to 16 s over
100,000 ids, one after another without warm-up, so both systems were still compiling.

| Scenario | seqstore, per second | OpenSearch | Ratio |
|---|---|---|---|
| `get` | 104,423 | 45,325 | 2.3 |
| `mget`, documents | 196,472 | 133,826 | 1.5 |
| `update` | 6,431 | 1,302 | 4.9 |
| `update-and-get` | 18,356 | 11,969 | 1.5 |

Neither profile has one dominant cost. In `mget`, compilation takes 28%, the shard thread 21% and cache misses 20%. In
`update`, reading and merging the document is 30% of the shard thread.

## Not built

- One barrier message per node pair: the messages already share frames, and handling them is under 5% of the profile.
- A cheaper HTTP codec: decoding and encoding are 3%.
- Forwarding to the primary: it adds two hops to two gets in three.
- Native epoll or io_uring: the time is in TCP and wake-ups, not in entering the kernel, and it needs a fallback elsewhere.
- Answering barriers on the connection that asked: TCP would send fewer bare acknowledgments, which are up to 8% of the
  shard thread. Failure detection relies on each node sending on its own connection.
