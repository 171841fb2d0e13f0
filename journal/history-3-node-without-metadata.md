# history-3: a node that received no metadata kept its primaries

**Found by** the independent test of the core. A node lost packets above 1,500 bytes from the controllers, and another one was then stopped. Three of 12 indices took no write for the 60 s observed, under yellow health. Release 0.4.0 does the same.

**Cause.** The leader judged a node only by its heartbeats, which are small. That node never saw the commit that removed a dead replica, or its own promotion.

**Fix.** Each heartbeat already has the node's metadata version. A node whose version is behind and has not changed for 6 s is absent until it changes. A loaded node gets 24 s, time of silence does not count, and nothing happens if most nodes are behind.
Having the node withhold its heartbeats was rejected: it cannot tell its own link from a slow controller, so all nodes could go absent together.

**Cost.** Writes to its shards can wait for those 6 s.

**Test.** Four tests of `FailureDetectorTest`, of which `nodeThatReceivesNoMetadataIsAbsentUntilItDoes` failed before.
