# relay-1: A coordinator that was cut off from one primary failed its writes

**Symptom.** With one broken link, a node's writes to the shards of one primary got 503 after 30 s. The cluster was green and the node ready, because both nodes reached the controllers and the
primary reached its replicas. Gets and searches first waited for their timeouts.

**Cause.** Only the controllers judged whether a node is reachable, and `WriteRetry` had one route to the primary.

## When to send a request again

| Option | Assessment |
|---|---|
| Relay each attempt that has no answer after 1 s | Rejected: a slow primary would get every write twice, just when it is overloaded. |
| Relay once a ping on the DATA lane has no answer | Rejected: that lane's thread is a shard thread, which load and disks stall. |
| Relay once a ping on the CONTROL lane has no answer | Not enough: a garbage collection pause would still repeat all pending writes. |
| Also require that the peer answers a ping through the relay, and stays silent for another 300 ms | Chosen. A paused peer answers neither. |
| Have the controller move the primary | Rejected: the next primary can be cut off from another coordinator, and a shard may have one copy. |

A second attempt is an ordinary retry under the same request id after an unknown outcome, so `RetryGuard` and the simulator's late and repeated attempts cover it. The relay never retries.
The first attempt is failed without closing its connection, since a closed DATA connection removes replicas at once.

## What is relayed

The first design relayed writes only, through an in-sync replica. But a write with `refresh=true` or a new field also needs requests on the SEARCH lane, and a shard without replicas has no other copy to
read. So `Peers` relays every request of the two lanes, through one node per silent peer. Replication peers of that peer are tried first, one at a time: they already have connections to it, and
400 nodes that probe random nodes after a rack's power loss would open thousands. Replication, recovery and link measurements stay direct.

The message goes only to nodes that know it, and the receiver sees an ordinary request, so no feature level is needed.

**Cost.** An idle or busy cluster sends nothing new. A request that draws no bytes for 0.5 to 1.5 s causes one ping. A long request, such as a shard's snapshot, now fails after about 2 s
of a broken link instead of 8 s. Credential announcements and snapshot tasks do not use the node's `Peers`, and are not relayed.

**Tests.** `SilenceMonitorTest`, `SilentPrimarySelectionTest`, `CutOffCoordinatorIT`. The effect under overload follows from the unit tests of a slow and a paused peer, and was not measured.
