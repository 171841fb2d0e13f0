# Slow and broken links between data nodes

Nodes ping lagging peers on the control connection; a replica behind a slow link now leaves the in-sync set, and a node with broken links gets no new copies.

## Problem

Since entry 140, a replica behind a link of 200 to 1,000 ms stayed in sync and delayed every write of its shards. In entry 131, a
machine that reached the controllers but not its peers kept receiving copies that never started.

## Measuring the link

| Option | Assessment |
|---|---|
| Replication lag, or its minimum | Not built. It includes the queue in front of a busy replica, which entry 140 had to stop counting. |
| The round trip of the protocol's probes | Not built. They queue behind batches. |
| Pings between all peers | Not built. An idle cluster would send them too. |
| Ping a peer on the control lane, from its first lag until one fast answer | Chosen |

A link has two ends. A primary removes a replica only if its link to another is fast. If all its links are impaired, it resigns
but stays in the set, and the successor decides. On a uniformly slow network that would rotate primaries for ever, so a node
does it once per shard in 5 minutes. A shard with two copies cannot tell which end is at fault, and keeps both.

## Allocation

Replacing every copy that is out of sync for long would need no new message, but the controller cannot tell it from a large
rebuild, and would double the traffic of one. Nodes instead list their impaired links in their usage reports. The leader
marks the nodes that cover those links, greedily, and none if they are half of the cluster. A marked node's existing copies
wait for the delayed timeout, because replay after a repair is cheaper than a rebuild. Indices that are created before the first
write has exposed the links can still get copies there.

`ImpairedLinkIT` runs both cases on real processes, with a delay of 250 ms and with blocked links. We did not measure latency.
