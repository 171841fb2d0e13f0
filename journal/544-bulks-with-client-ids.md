# Bulks with client ids

**The target is missed:** a bulk with client ids still costs per shard. The write path takes about 40 µs per document with 45 shards and 90 with 400. Sharing bytes and fsyncs among shards does not help, because the cost is cache misses on each copy's state.

## Where the time goes

A bulk of 200 becomes 45 batches, or 157 with 400 shards, each handled on three copies. Its messages already share one socket write per pair of nodes, and its records one log frame. With 400 shards, on a busy machine:

| Share of the shard loop | |
|---|---|
| Making batches stable: id table, history, waking the indexer | 18% |
| Resolving and stamping | 11% |
| Other state of primaries, replicas and the coordinator: progress, membership, acknowledgments | 35% |
| Encoding, sending and decoding one request per shard | 4% |
| The log, with its system calls | 11% |
| Sockets and `epoll` | 9% |
| HTTP | 5% |

No method has more than 5%, and the samples fall on the first access to each object.

## Tried

Variants were switched every 2 s in one cluster, or alternated on it. Figures are µs per document in the HTTP, shard and log threads.

| Design | Result | Kept |
|---|---|---|
| A group of eight or more records waits 2.5 ms, so that the batches of three nodes share one fsync | 3 fsyncs per bulk instead of 6, but 57.8 against 56.3 on the commit thread, and 53.5 against 54.4 on the loop. A second fsync right after the first is cheap, and waiting cools the caches. | No |
| One compressed block per pair of nodes, in messages and in the log | Not built. Documents of 150 instead of 500 bytes cut the bytes written by 62%, and the cost only from 40.1 and 40.4 to 36.4 and 35.3. Compressing once and decompressing on each node would cost about 3.5 of that, and change the log format. It would pay on a network where bytes are CPU, but with 400 nodes a pair has under one document per bulk. | No |
| One request and one response per node | Not built: at most 4%, and a stalled shard would hold back the results of other indices. | No |
| Live batches repeat their checkpoint for 90 ms, so that replicas make five batches stable at once | 38.6 against 40.0, for two more thresholds | No |
| No checkpoint message while batches are under 200 ms apart | 90 of about 300 messages per bulk, and their log records. Not timed alone. The retention floor of a shard that falls quiet takes one more probe. | Yes |
| Unwritten batches in a list instead of a tree, and small ones only as bytes | The tree insertion was 9.6% of the loop, and the append is about 2%. | Yes |
| Membership flags cached per copy | The scans were about 3% of the loop. Not timed alone. | Yes |

The two rejected changes are `benchmarks/experiments/commit-delay.patch` and `checkpoint-steps.patch`.

## What could still work

Fewer batches, or fewer cache lines per copy. A replica could log a frame and acknowledge it from one flat table of terms and sessions, and apply it to its copies later, many batches at a time. That needs a second
protocol path with its own proof. Waiting for the next bulk is no option at this rate: it comes after 18 ms.

## Release 0.4.0

The sections above describe commit 3c681986. Main has its checkpoint rule and its list of unwritten batches, but keeps small batches decoded, and caches no membership flags.
[655](655-write-path-cpu.md) has the measurements and three further changes. The target is still missed.
