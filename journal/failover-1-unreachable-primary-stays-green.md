# A primary that no node could connect to kept its role

Found by the independent test of failover. A firewall dropped the connections that others opened to the primary's node. Writes through them got 503 for 75 s under green
health, while release 0.3.0 failed over in 4 s.

## Cause

Since [711](711-small-shard-requests.md), a replica answered on its primary's connection. Replication then proved only that the primary reaches the replica, but writes need the other direction.
Journal 171 had rejected the same idea for that reason. Neither the simulator nor `ProxyNetwork` could show it: both blocked directions of bytes, which breaks every connection of a link.

## Fix

`Transport.sendReply` is gone. A replica answers on its own connection, so a copy stays in sync only while both nodes can send requests to each other, and the existing
removals and resignations apply. The simulator's blocked direction is again an exact model. A node still accepts the replies of 0.4.0.

Keeping the shared connection while a ping proves the other one was rejected. It adds a second failure detector and its delay, for a gain that 711 could not measure.

A sweep of all 63 combinations of blocked directions among three nodes found one more delay. With no working link, health turned red only after 12 s. A replica
that has sent nothing for 1.8 s over an impaired link is now removed even below `index.min_in_sync_copies`. A first version asked only for pings unanswered for 1 s, and moved
primaries when all links had a round trip of 1.2 s.

## Cost

More bare TCP acknowledgments. Journal 711 measured 1,615 packets a second without this and three other changes, 1,387 with them, and no difference in CPU. It was not measured again.
Replicas on 0.4.0 keep the bug during an upgrade.

## Tests

`ImpairedLinkIT#nodeThatOnlyOpensOrOnlyAcceptsConnectionsLeavesEveryInSyncSet`, with the new `ProxyNetwork.blockConnections`. `BrokenLinkScenarioTest.ThreeNodes`
requires writes or red health within 10 s, with and without load.
