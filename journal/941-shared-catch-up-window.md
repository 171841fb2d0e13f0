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

