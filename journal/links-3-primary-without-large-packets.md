# A primary that received no large packets removed its only replica

Found by the independent test of broken links. When one node's incoming packets above 1,500 bytes were dropped, bulks through the other nodes failed for an index with one replica. Release 0.4.0 moved those primaries.

## Cause

Since [a replica answers on its own connection](failover-1-unreachable-primary-stays-green.md), its answers wait behind a dropped write. Keep-alives are small, so the primary's node did not count as isolated.
It removed the replica, and no other copy could then be promoted.

## Fix

A node whose copies on two live nodes are silent, while none advances, is isolated too, so its primaries resign to their sole replicas. It costs one comparison in each tick of a session.

## What remains

As in 0.4.0, a shard without replicas on such a node stays green and takes no large write through other nodes, and a node that can send no large packet or open no connection stays ready.
Health and readiness would need padded pings, and a state in the metadata for a primary that nobody reaches.

## Test

`BlockedDataLaneScenarioTest`.
