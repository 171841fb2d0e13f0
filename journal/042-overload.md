# Overload

A node replicates at most 4 MiB per shard thread and queues the rest before it takes sequence numbers, which cut removals of healthy copies at 5x overload from 12 to 14 per run to none.

## Problem

Admission bounded only memory: a sixteenth of the heap, or 256 MB of compressed batches. At five times the peak rate, each
primary stamped its whole window of 131,072 operations and queued it in sockets and logs. That queue looked like replica
lag, so primaries removed healthy copies as too slow, and searches on those copies failed.

## Options

- Longer deadlines would delay the removal of a really slow disk by the same amount. Not built.
- A limit per shard grows with the number of primaries, so it bounds nothing on a large node. Not built.
- A limit per thread alone lets one stalled shard stop all the others.
- Chosen: a limit per thread, with 256 KiB that every shard may always use. Waiting shards are served in turn.

`scripts/compare --scenarios overload --warmup 8 --duration 20`: 2,000 writers, three nodes of four cores, alternating.
The machine ran a second cluster on other cores and the same disk.

| | Copies removed | Documents/s | Peak before the overload | CPU µs per document |
|---|---|---|---|---|
| Memory limit only | 12; 12; 14 | 422,000; 620,000; 686,000 | 487,000; 670,000; 683,000 | 25.5; 19.7; 19.8 |
| With the in-flight limit | 0; 0; 0 | 649,000; 861,000; 755,000 | 699,000; 688,000; 633,000 | 13.6; 12.5; 14.5 |

The peak is measured in a colder JVM, which is why overload can exceed it.

## Waiting against refusing

The primary delays excess writes and refuses only at its memory limit, a full indexing backlog or a full disk. A refusal
there comes after validation and compression, about 3 µs per document, so at 5x with immediate retries it would waste
nearly as much CPU as the useful work takes. The cheap refusal is HTTP's, before a body is read. With 4 GB heaps, 2,000
bulks fit that budget, so clients in these runs waited seconds and mostly saw no 429.

The indexing backlog and the flood stage of a replica must also slow the primary. Both travel in the header of every
replication frame. Since refusing writes stops those frames, a peer under pressure is polled every 250 ms.
