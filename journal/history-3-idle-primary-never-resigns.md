# history-3: An idle primary that is cut off never resigns

**Found by** the independent check of recorded histories. A primary's node lost its links to the other data nodes while the shard was
idle. Requests through them got 503 for as long as that lasted, under green health.

**Cause.** A settled session sends nothing, so no replica became overdue, and no request could arrive to change that. The fault tests
keep clients on every side of a partition.

**Fix.** Each node sends a keep-alive every second to the nodes of its replicas' primaries (`KeepAliveMonitor`). When one stops, the
primary starts a round of term confirmations, and the existing rules remove the replica or resign. A node of 0.2.0 sends no keep-alives,
answers the rounds, and stays in sync.

**Rejected.** A ping from the primary succeeds if only its inbound connections are blocked. A periodic message per shard grows with the
number of shards, and wakes every shard thread.

**Cost.** One small message per second and pair of nodes that share a shard, and three per data node.

**With one replica.** The first fix left this case: the primary removed its replica and stayed unreachable, because two copies cannot tell which of
them is cut off. Other nodes can. Each data node now also sends keep-alives to the next three by name, and a primary that misses those of
most senders, and of at least two, resigns instead. Only nodes that have sent one count, so nodes of 0.2.0 never make it look isolated.

**Test.** `UnresponsivePrimaryIT#failsOverIfNoReplicaReachesAnIdlePrimary`, `#failsOverToTheOnlyReplica*`, `SingleReplicaScenarioTest`.
