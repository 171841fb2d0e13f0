# Routing generated ids

A bulk of generated ids goes to one shard, preferably a local primary, which takes 35% less CPU for replication and storage than scattering it over all shards.

## Options

`seqstore bench --mapping=disabled --searches-per-second=0`: three nodes of four cores, 12 shards, bulks of 1,000, three
alternating rounds of 7 s in one warm cluster on a busy machine. The first round still includes compilation. The variants
are in the commit "Add switches for the thread and routing experiments".

| Routing | CPU µs per document | Documents/s | Disk bytes per document |
|---|---|---|---|
| Scattered over all shards | 11.31; 10.03; 9.57 | 406,000; 391,000; 411,000 | 140 |
| One shard per bulk, in turn | 7.43; 6.60; 6.88 | 509,000; 451,000; 468,000 | 134 |
| One shard per bulk, local primary preferred (chosen) | 7.45; 6.40; 6.24 | 535,000; 519,000; 577,000 | 134 |

Batching alone saves 28 to 34%. Locality saves 0 to 9%, less than expected, because the extra hop carries only
compressed bytes. It lowers the median latency by 1 to 6 ms.

## Keeping shards even

Always choosing a local primary would fill a third of the shards when all clients use one node. Each write result
carries a sequence number, from which the coordinator estimates the shard's size with no extra message. Shards take
turns, and a local primary takes a remote one's turn only while it is less than an eighth larger. A shard that has
answered nothing for 200 ms, or waits for a promotion, handoff or removal, is skipped.

Requests under 8 KB stay on one shard for 64 KB and are merged while two earlier ones are in flight. Merging caused one
wrong answer, which the fault suite found: a bulk reported `errors` when another client's item in the same shard request
had failed, and a single write then returned status 500.

## Distance to the roofline

With the default of one search per second, `scripts/compare --scenarios not-indexed` gave 6.67 and 6.74 µs per document,
and 7.56 in a 12 s run, all beside other load. Alone on the machine, with an eight-core client, it gave 5.79, 6.27 and
5.75, so two of three runs met the target of 6 µs. The profile of the 6.74 run:

| Step | µs |
|---|---|
| zstd level 1 | 2.0 |
| Validating JSON and parsing action lines | 0.6 |
| Other work on the HTTP workers: copying, rendering, wake-ups | 0.6 |
| HTTP sockets | 0.5 |
| Shard threads and replication sockets, three copies | 1.1 |
| WAL writes and fsync, three copies | 0.6 |
| Segment writes, three copies | 0.4 |
| Searches, compilation and the rest | 0.9 |

zstd costs twice what it did in the single-threaded prototype behind the target. The copies of batch bytes that could
still be removed total under 0.3 µs, so they were left. 021-compression.md compares cheaper codecs.
