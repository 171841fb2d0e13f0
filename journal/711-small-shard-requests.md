# The fixed cost of a small shard request

On 400 nodes, the 8% of documents with client ids caused most of the work of the shard loops, the logs and the network: each was a shard request of its own. By count, such a request now takes 7 packets instead of 11 or more.
**The gain on many machines was not measured.**

## Profile

Seven machines of that run, as percent of their samples. The shard loops had 25.9 and the log's thread 7.6.

| | |
|---|---|
| System calls for sockets and `epoll` | 6.7 |
| Writing and syncing the log | 4.1 |
| Waking the log's thread, and the loop after it | 1.7 |
| Tree lookups of nodes and shards, hashes of addresses | About 1.5 |
| Streams over one item, and a two-dimensional array per batch | 0.8 |

The rest is flat. The hosts spent over half as much CPU again on packets as the nodes used in all.

## Changes

| Change | Gain by itself |
|---|---|
| A replica answers on its primary's connection | Each direction was a one-way stream, for which Linux acknowledges every segment separately, and which drew a ping each second. |
| A pong only for bytes that drew no other frame for 2 s | A request to a peer after 2 s of silence had drawn one, which by calculation is about every second request on 400 nodes. |
| Liveness checks on a grid of 100 ms | At most 10 wake-ups a second, instead of one per request to a rarely used peer. Not timed. |
| Nodes in a hash map; no streams; no visit of each item after a bulk through an alias | The profile's rows. Not timed apart. |
| Linear columns are shared between batches, and a replica decodes a batch once | 11 objects per waiting batch instead of 22. Not timed apart. |
| Gets use the watchdog of writes | The JDK's timer thread had woken 10,000 times a second, for 4% of `update-and-get`. |

The first four together, with 250 single documents per second on one shard of three nodes: 1,387 packets a second instead of 1,615, and 1,233 µs per request in the shard loops and logs instead of 1,248.
That is no measurable gain in CPU. On loopback an acknowledgment is cheap, three nodes have short trees, and the machine was so busy that requests shared their frames.

A reply falls back to the replica's own connection after 1 s without a frame from the primary. Otherwise a read barrier could go to a connection that the primary had given up during a partition.

## Not adopted

| Option | Result |
|---|---|
| Committing on the shard loop whatever share of the time that takes | At 750 single documents per second, loops and logs took 921 µs per request instead of 1,078, with 9% fewer packets, and p50 rose from 4.0 to 5.0 ms. Closed-loop puts fell from 8,800 to 7,100 per second, in consecutive runs. It needs a measure of the loop's own CPU to tell the two apart. |
| Holding a small write while its shard has one in flight | Not built. It helps only where few shards per node get the writes, and adds half a round trip. |
| `TCP_QUICKACK` off | Not built. Ten small segments fill the initial congestion window, and would then wait 40 ms. |
| Netty's pooled allocator | 649 µs in the shard loops against 634. |
| Filling new log files with zeros | Not built. It would halve the cost of an fsync only until a node's first files are recycled, a few minutes in its life. |

## Large requests

| Change | Gain by itself |
|---|---|
| The splitter compares a span of fields with the previous row | Encoding 1,000 container logs: 2.30 µs per document instead of 2.75 and 2.84, alternating in one process. Other corpora are unchanged. |
| Up to 2 MiB of generated ids per request | 1,000 container logs had been two requests. Shard loops and logs took 3.1 µs instead of 3.9, in runs half an hour apart. |
| No search for reusable frames in a request | With 22 documents per request, 4.0 µs instead of 4.7. |
| A lower bound of the distinct values before a dictionary is tried | 5% with 22 documents, and nothing with 100 or 1,000. Dropped. |

Encoding with its verification remains at about 2.5 µs for `bench` documents, of which zstd is nearly half and no other part over a sixth. Skeletons and dictionaries that outlive a request were not built: learning the
skeleton is under 1% of a request of 1,000, and a block must carry its own dictionaries anyway.
