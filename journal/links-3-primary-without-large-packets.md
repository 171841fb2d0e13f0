# A primary that received no large packets removed its only replica

Found by the independent test of broken links. When one node's incoming packets above 1,500 bytes were dropped, bulks through the other nodes failed for an index with one replica. Release 0.4.0 moved those primaries.

## Cause

Since [a replica answers on its own connection](failover-1-unreachable-primary-stays-green.md), its answers wait behind a dropped write. Keep-alives are small, so the primary's node did not count as isolated.
It removed the replica, and no other copy could then be promoted.

## Fix

A node whose copies on two live nodes are silent, while none advances, is isolated too, so its primaries resign to their sole replicas. It costs one comparison in each tick of a session.

## Health and readiness

As in 0.4.0, a shard without replicas on such a node stayed green, and a node that could send no large packet or open no connection stayed ready. The search for a relay knew both, but told nobody.

A peer that no relay reaches for 3 s is now unreachable. The search also pings a third node directly. If that fails too, the node is not ready. Otherwise it reports the peer, and the controllers set
`cutOffFromPeers`, which makes the peer's primaries red. Both count as impaired links for allocation.

| Option | Outcome |
|---|---|
| Every node with an unreachable peer is unready | Rejected: one broken node would make all others unready. |
| Only the controllers decide which end is at fault | Rejected: they need two reports from each end, so one node without egress would first turn every shard red. |
| Health and readiness alone | Failed in dozens of the simulated faults with replicas. A copy was admitted whenever a new connection carried its small answers, and stalled writes again at the next lost packet. No copy now catches up across a link to an unreachable node. |
| Leave a replica that alone knows of the fault to the limit of 10 s without progress | Failed in 7 faults of an index that needs every copy, because each new connection let its answers through. Its keep-alives, which are small, now tell the primary. If it can open no connection, the controllers' mark of its links does. |

## Cost

One flag in the node's record, from feature level 4; before that, such a shard stays green. An idle link is not tested, so the 10 s begin with the first request that is held up.

## Tests

`BlockedDataLaneScenarioTest`, `LinkMatrixScenarioTest`, and `ImpairedLinkIT#healthOrReadinessShowsANodeWithoutLargePackets`.
