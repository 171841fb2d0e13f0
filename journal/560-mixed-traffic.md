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
