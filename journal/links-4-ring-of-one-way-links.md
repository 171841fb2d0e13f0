# A ring of one-way links stopped every shard

Found by the independent test of broken links. Each of three nodes could not connect to the next. All shards stayed red, where release 0.4.0 took writes.

## Cause

Since [failover-1](failover-1-unreachable-primary-stays-green.md), a replica answers on its own connection, and no two nodes of the ring could both open one. Requests had a relay, but replication did not.

## Fix

Replication frames take the same relay as requests, as `RELAYED_REPLICATION`, which names their sender. So do sealed batches and segments. A connection that carries only one-way messages
now also starts the search for a relay, once its ping has been unanswered for a second. That search is the state machine `RouteSearch`, which the simulator runs too.

Answering on the primary's connection again was rejected: it keeps a primary that no node can reach. A relay does not, because it needs a connection to that primary too.

## Cost

A copy behind a broken link still leaves its in-sync set after 1.8 s. It now catches up through the relay, which forwards its whole stream, and rejoins unless its primary finds the link impaired
and can write without it. Working links gain one lookup in an empty map for each frame, which was not measured. A node before 0.5.0 gets no relayed frame.

## What remains

A cut-off primary whose eligible copies have all restarted keeps its role, and its shard is red (links-6). Those copies report their files only while the shard has no primary. [It has its own entry](links-6-restarted-copies-behind-a-cut-off-primary.md).

## Tests

`ImpairedLinkIT#takesWritesWhileEachNodeCannotConnectToTheNext`, which was the expected failure, and `#keepsItsPromisesWhileReplicationIsRelayed`. `LinkMatrixScenarioTest`.
`SilenceMonitorTest` required that replication is not relayed, and now requires the opposite.
