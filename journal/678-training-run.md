# The training run of the ahead-of-time cache

The recorded node now does what a restarted production node does, in about the same time as before.

## Problem

The cache of [130](130-restart-cost.md) came from the winner of an election, after 80,000 documents in bulks of 100, of which it coordinated a third. It had seen no catch-up,
no client ids, no sealed batch, no large segment, and six kinds of search. The JVM stores a profile only for methods that were hot.

## Options

| Option | Outcome |
|---|---|
| Restart both followers, then kill the leader | Not built. Either winner has caught up, but it costs another start of a recording JVM. |
| Restart one follower, and remove the other two voters | Chosen. The trained node is known in advance, so it can coordinate every request. It has no primary after its restart, so it gets that of the next index. |

It then receives 250,000 documents for one shard, every kind of search of `seqstore bench`, mixed bulks of log-normal sizes with dynamic mapping, and gzipped bulks with client ids.
Sealed batches are made by the primary, so the profile lacks their adoption by a replica.

## Cost and gain

On five busy cores both runs took 37 s; the new one used 80 s of CPU instead of 59, and its cache has 77 MB instead of 69. Only `DistributionIT` runs it, and the build does not.

**No gain was shown.** In one run each of a return at 80,000 documents/s on a busy machine, before sealing existed, the copies were in sync after 1.5 s with either cache, and bulk p99 was 787 ms with the new one and 519 ms with the old.
The runs' steady latencies differed by more than that ratio.
