# A restart left shards red on a node that could not connect to its peers

Found by the independent test of failover. One of four data nodes could not open connections. After the restart of another, which `safe_to_stop` had allowed, it held three or
four primaries without replicas for 75 s. Release 0.3.0 passed.

## Causes and fixes

1. Its replicas stayed in sync by answering on their primaries' connections, so they were promoted. [failover-1](failover-1-unreachable-primary-stays-green.md) ends that.
2. The simulator still showed the result if the peer was killed before those replicas had been removed. The new primary never resigns to a single replica that has not answered,
   so that two copies do not exchange the role for ever. It removed the replica instead, and nothing moved the role afterwards. The primary cannot tell which end is broken,
   but the controllers attribute the links to its node. They now promote an eligible copy of such a primary. That copy must not have restarted, because no report has shown its files.
3. The choice among in-sync copies ignored `linksImpaired`. Such a node now comes last.

## Cost

None without a fault. A shard whose eligible copies have all restarted stays red until the links are repaired or the primary's node is stopped.

## Tests

`BrokenLinkScenarioTest.FourNodes`: each direction, a stop or a kill, and four delays. One case fails without fix 2. `ImpairedLinkIT#nodeThatOnlyOpensOrOnlyAcceptsConnectionsLeavesEveryInSyncSet` covers fix 1.
