# Mixed traffic, unreachable nodes and traces

The load generator now produces the traffic under which 400 nodes were slow, and every search and bulk says where it spent its time.

## Problem

The published runs sent equal bulks of equal documents, and no client used the failing rack. With mixed traffic, six of 24 generators gave up on a request
to a machine without power and were not counted, and nobody knew where the requests of 20 s had waited.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Bulks of 1 to 25,000 | Log-uniform: the mean is 2,470, and the slowest percent is 13 MB or more, which takes 80 ms on the wire alone. Log-normal. | Log-normal with a median of 400 and a sigma of 1.3, so p99 is 8,200. No distribution was given, so this is an assumption, and 0.1.0 has to be measured with it too. |
| A request to a machine without power | A short request timeout would also hide slow requests to running nodes. | A health check per node, as a load balancer has. After 2 s without an answer, that node's requests are aborted and reported by rack. |
| Writers and nodes | With round-robin, every writer reaches the dead node within ten requests, and all others then queue in the client. | A writer stays with one node while that is ready. |
| Percentiles | One per generator | Merged from all request logs, with the range by generator. The report fails if a generator did not finish. |
| Where traces go | Sampling, or a ring buffer with an endpoint, need a second request to the right node. | The header `Server-Timing`, which the slow log and `_tasks` repeat. A data node adds four numbers to its response. |

## Wrong guess

The first health check aborted requests only when it timed out itself. A machine without power can also answer new connections with resets, while requests that were already sent get nothing.
It now aborts them after 2 s without an answer, whatever the error.

## What the traces showed first

On 40 nodes the slow searches were not waiting for the network or the coordinator, but for `indexing`, and a quarter of their requests were hedges. See [hedging](561-hedged-searches.md).

A bulk's trace does not divide the time on its primary into flow control, replication and fsync, and does not name the slowest replica.

## Failed searches while no node was ready

`rolling-restart` reported 7, 4 and 1 failed searches, and none with the servers of 0.3.0. The suspects were the copy selection, the relay and the handoffs.
A reproduction had 10 failures within 0.45 s. Each was a `ConnectException` from the node that had just stopped, so no server saw those searches.

The scenario stops the next node at green, while the restarted ones still fail `/_health/ready` ([entry 570](570-search-ready-copies-and-new-nodes.md)). So no node is ready when the third stops.
Each selection then advanced the round-robin index by the node count, and all three attempts of a search went to one node.

| Option | Outcome |
|---|---|
| Advance the index by one more | Rejected: writers share the index, so a retry can still select the node that refused. |
| Select among the ready nodes, or else all, and exclude those that the search has tried | Chosen. `LoadBalancerTest` failed with the same exception before. |

These are single runs, with three nodes of two cores on a busy machine. Each run measures its own peak, so the rates differ.

| Servers | Load generator | Documents/s | Failed searches | Unreachable | Disturbed search p99 | Disturbed bulk p99 |
|---|---|---|---|---|---|---|
| 0.4.0 | Before | 119,401 | 10 (connection refused) | 221 | 16.2 s | 9.9 s |
| 0.3.0 | Before | 99,199 | 418 (timeouts of 60 s) | 88 | 60.1 s | 2.1 s |
| 0.4.0 | After | 96,954 | 0 | 7 | 19.5 s | 6.2 s |
| 0.4.0, waiting for `safe_to_stop` too | After | 106,845 | 0 | 13 | 26.0 s | 6.9 s |

In both of the last two runs, one readiness sample (taken every 0.3 s) found no ready node. `safe_to_stop` requires a search-ready copy of each shard, not a ready node.
