# One catch-up window for each pair of nodes

## Problem

A returning node divides 16 MiB among its copies, so with 900 each got 18 KB. A request's batch has about 150 KB, and a stream always sends at least one, so about 100 MB were in flight.
A sealed batch was cut to 16 shares, which decodes and encodes it again. Each waiting copy was also probed every 60 ms. On 20 overloaded machines the rack's copies were in sync after 20 to 64 s.

## Options

| Option | Outcome |
|---|---|
| The receiver grants a window to 16 copies at a time | Not built. Older primaries send a batch even to a window of 0, and a copy that waits would lose its retention as if it had stalled. |
| The primary's node adds up the shares of its replays to one node, and serves them to the end, in order | Not built. A replay that never catches up would starve the others. |
| The same, one chunk per turn | Chosen. No message changed, so it also works toward older nodes. Shards that refuse writes, and copies that only lack the last slots before the live stream, go first. |

`SharedWindowScenarioTest` holds the chunks to a node with 48 copies, and fails without the change.

**A wrong guess:** that a running read could count as its byte limit. The first shares are tiny, so six reads started on each node, and each returned a whole batch. A read now counts as a whole chunk.

## Result

With generated ids alone on 20 machines (commit e3197b45), each of the rack's nodes replayed 2.3 GB and was in sync 11 and 14 s after it listened. Bulk p99 was 393 ms during the return and 394 before it.
0.4.0 took up to 23 s on other machines, so that is no controlled comparison; [940](940-twenty-machines.md) has one.

## The deferral

Of the 1,368 copies, 965 were admitted in the second in which the [deferral](240-latency-during-catch-up.md) of 10 s ended. One node then replayed for four more seconds, and latency did not rise: a write now queues behind at most the budget.
So the deferral is 3 s. That still covers the whole replay of the small clusters in which it was found to help. The time of the last copy does not depend on it.

## What stands in the way of 5 s

The node took 160 to 210 MB/s, and wrote each byte twice, to the log and to segments. `pwrite` was 38% of its samples, and writing the log alone about half of the elapsed time on one thread, which also waits for each fsync.
Five seconds need 450 MB/s. Stable batches would have to bypass the log, which changes the recovery of the storage and was not attempted.
